package org.treeplan.protocol.token;

/**
 * An agent's selection, readable only by that agent.
 *
 * @param iteration the id of the iteration that produced it, or 0 at the standard profile
 * @param ciphertext the plan index XOR a pad that depends on the agent's key and {@code iteration}
 * @param digest a keyed digest of the plan set that the index refers to
 */
public record Token(long iteration, byte ciphertext, long digest) {
  public static final Token STANDARD_PROFILE = new Token(0, (byte) 0, 0);

  public boolean isJoined() {
    return iteration != 0;
  }
}
