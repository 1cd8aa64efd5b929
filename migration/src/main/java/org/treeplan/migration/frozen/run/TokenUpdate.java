package org.treeplan.migration.frozen.run;

import java.util.BitSet;

/**
 * Tokens of one iteration.
 *
 * @param agents indexes into a {@link TokenTable}
 * @param ciphertexts one per agent, in index order
 * @param digests one per agent, or empty if they keep their digests
 * @param tags one per agent, or empty where only the selections matter
 * @param anchors one per agent, or empty if all are 0
 */
public record TokenUpdate(
    long iteration,
    BitSet agents,
    byte[] ciphertexts,
    long[] digests,
    long[] tags,
    long[] anchors) {
  public TokenUpdate {
    int count = agents.cardinality();
    if (ciphertexts.length != count
        || (digests.length != 0 && digests.length != count)
        || (tags.length != 0 && tags.length != count)
        || (anchors.length != 0 && anchors.length != count)) {
      throw new IllegalArgumentException(
          "%s agents have %s ciphertexts, %s digests, %s tags and %s anchors"
              .formatted(count, ciphertexts.length, digests.length, tags.length, anchors.length));
    }
  }

  public TokenUpdate withoutTags() {
    return new TokenUpdate(iteration, agents, ciphertexts, digests, new long[0], anchors);
  }
}
