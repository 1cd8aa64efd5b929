package org.treeplan.protocol.message;

/**
 * When the steps of an iteration close.
 *
 * @param memberTimeoutNanos how long a relay waits for its members
 * @param hopTimeoutNanos the allowance for one round trip between two roles
 * @param closeFraction the share of replies that closes a step before its timeout
 */
public record Timing(long memberTimeoutNanos, long hopTimeoutNanos, double closeFraction) {
  /**
   * Returns whether a step can close with {@code missingCount} of {@code expectedCount} replies
   * missing.
   */
  public boolean canClose(int missingCount, int expectedCount) {
    return expectedCount - missingCount >= closeFraction * expectedCount;
  }
}
