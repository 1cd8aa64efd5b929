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

  /** Returns how long a collector may take to poll its members and open their sum. */
  public long getCohortTimeoutNanos() {
    return memberTimeoutNanos + 3 * hopTimeoutNanos;
  }

  /**
   * Returns how long a collector at {@code height} waits for its children. Each level adds a round
   * trip to the child and one to open a pool, and with {@code sequential} its own cohort.
   */
  public long getChildTimeoutNanos(int height, boolean sequential) {
    return getCohortTimeoutNanos() * (sequential ? height : 1)
        + (2L * height - 1) * hopTimeoutNanos;
  }
}
