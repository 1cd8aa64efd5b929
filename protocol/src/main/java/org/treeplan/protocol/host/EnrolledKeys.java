package org.treeplan.protocol.host;

import java.util.Arrays;

/**
 * What the ledger last reported about the keys of a host's agents.
 *
 * @param agents ascending agent numbers
 * @param keyPrefixes the first 8 bytes of each agent's enrolled public key
 */
public record EnrolledKeys(int[] agents, long[] keyPrefixes) {
  public static final EnrolledKeys NONE = new EnrolledKeys(new int[0], new long[0]);

  boolean hasContentOf(EnrolledKeys other) {
    return Arrays.equals(agents, other.agents) && Arrays.equals(keyPrefixes, other.keyPrefixes);
  }
}
