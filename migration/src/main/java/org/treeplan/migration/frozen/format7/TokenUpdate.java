package org.treeplan.migration.frozen.format7;

import java.util.BitSet;

/**
 * Tokens that share a nonce.
 *
 * @param agents indexes into a {@link TokenTable}
 * @param ciphertexts one per agent, in index order
 * @param tags one per agent, or empty where only the selections matter
 */
public record TokenUpdate(long nonce, BitSet agents, long[] ciphertexts, long[] tags) {
  public TokenUpdate {
    int count = agents.cardinality();
    if (ciphertexts.length != count || (tags.length != 0 && tags.length != count)) {
      throw new IllegalArgumentException(
          "%s agents have %s ciphertexts and %s tags"
              .formatted(count, ciphertexts.length, tags.length));
    }
  }
}
