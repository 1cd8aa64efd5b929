package org.treeplan.protocol.message;

import java.util.Arrays;

/**
 * An agent and its public key in one run.
 *
 * @param agent a roster index
 */
public record Party(int agent, byte[] publicKey) {
  /** Returns a short, nonzero name of {@code publicKey}, which tells whether a key has changed. */
  public static int computeKeyId(byte[] publicKey) {
    return 2 * Arrays.hashCode(publicKey) + 1;
  }
}
