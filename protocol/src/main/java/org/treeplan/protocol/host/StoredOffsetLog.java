package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.protocol.member.OffsetLog;
import org.treeplan.protocol.member.SentOffset;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.token.Token;

/**
 * The {@link OffsetLog} in a host's {@link KnownRounds}. See journal/0730-lost-batches.md.
 *
 * @param recordedRuns see {@link Reply.Spec#recordedRuns}
 */
record StoredOffsetLog(RoundStore store, String date, long[] recordedRuns) implements OffsetLog {
  @Override
  public void recordOffset(SentOffset offset) {
    if (!store.getRounds(date).sentOffsets().contains(offset)) {
      store.updateRounds(
          date,
          known -> known.withOffsets(listOffsets(known, offset)).withOffsets(List.of(offset)));
    }
  }

  @Override
  public boolean isLost(SentOffset next) {
    return listOffsets(store.getRounds(date), next).stream()
        .filter(offset -> offset.anchorDigest() == next.anchorDigest())
        .anyMatch(this::isInLostRun);
  }

  @Override
  public boolean isNewRevision(SentOffset next) {
    List<SentOffset> offsets = listOffsets(store.getRounds(date), next);
    int firstIndex = offsets.size();
    while (firstIndex > 0 && !isInLostRun(offsets.get(firstIndex - 1))) {
      firstIndex--;
    }
    long firstRun = firstIndex < offsets.size() ? offsets.get(firstIndex).run() : next.run();
    return firstRun != next.run()
        && offsets.stream()
            .filter(offset -> offset.run() == firstRun || isInLostRun(offset))
            .noneMatch(offset -> offset.energyHash() == next.energyHash());
  }

  private boolean isInLostRun(SentOffset offset) {
    return Arrays.stream(recordedRuns).noneMatch(run -> run == offset.run());
  }

  /**
   * A new disk, or one of an earlier release, has rounds without offsets. The agent is then assumed
   * to have sent {@code next} in each run that it has joined.
   */
  private static List<SentOffset> listOffsets(KnownRounds known, SentOffset next) {
    List<SentOffset> stored =
        known.sentOffsets().stream().filter(offset -> offset.agent() == next.agent()).toList();
    if (!stored.isEmpty()) {
      return stored;
    }
    return Stream.concat(known.rounds().stream(), known.lostRounds().stream())
        .filter(round -> round.findToken(next.agent()).filter(Token::isJoined).isPresent())
        .map(round -> next.withRun(round.run()))
        .toList();
  }
}
