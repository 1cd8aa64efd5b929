package org.treeplan.protocol.token;

import java.util.BitSet;

/**
 * Tokens of one iteration.
 *
 * @param agents indexes into a {@link TokenTable}
 * @param ciphertexts one per agent, in index order
 * @param digests one per agent for a join; empty for moves, which keep their digests
 */
public record TokenUpdate(long iteration, BitSet agents, byte[] ciphertexts, long[] digests) {
  public TokenUpdate {
    int count = agents.cardinality();
    if (ciphertexts.length != count || (digests.length != 0 && digests.length != count)) {
      throw new IllegalArgumentException(
          count
              + " agents have "
              + ciphertexts.length
              + " ciphertexts and "
              + digests.length
              + " digests");
    }
  }
}
