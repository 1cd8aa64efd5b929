package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.function.Consumer;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.topology.Team;

/** A masked sum that waits for the mask sums of both holders. */
final class Unmasking {
  private final Team team;
  private final BitSet parts;
  private final long[] words;
  private final Consumer<long[]> onOpened;
  private final BitSet answeredSides = new BitSet();

  /**
   * Creates the state for one request. {@code onOpened} is not called if the check word is wrong.
   */
  Unmasking(Team team, BitSet parts, long[] maskedWords, Consumer<long[]> onOpened) {
    this.team = team;
    this.parts = parts;
    this.words = maskedWords.clone();
    this.onOpened = onOpened;
  }

  boolean isAnswered() {
    return answeredSides.cardinality() == Team.SIDE_COUNT;
  }

  void receive(int from, AgentMessage.MaskSum masks) {
    int side = team.findSide(from);
    if (side < 0
        || answeredSides.get(side)
        || !masks.parts().equals(parts)
        || masks.words().length != words.length) {
      return;
    }
    answeredSides.set(side);
    for (int i = 0; i < words.length; i++) {
      words[i] -= masks.words()[i];
    }
    if (isAnswered() && ReplyLayout.isOpened(words)) {
      onOpened.accept(words);
    }
  }
}
