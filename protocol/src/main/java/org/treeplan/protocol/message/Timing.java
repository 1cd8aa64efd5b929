package org.treeplan.protocol.message;

/**
 * When the steps of an iteration close.
 *
 * @param memberTimeoutNanos how long a relay waits for its members
 * @param hopTimeoutNanos the allowance for one round trip between two roles
 * @param closeFraction the share of replies after which a step waits only for a grace period
 */
public record Timing(long memberTimeoutNanos, long hopTimeoutNanos, double closeFraction) {
  /**
   * A step that can close early, with its grace period in hop timeouts. A reply that is higher in
   * the tree has passed more machines that can stall, so it gets more time.
   */
  public enum Step {
    MEMBERS(0.2),
    RELAYS(0.3),
    SUSPECTED_HOLDER(0.25),
    MINORITY_REPORT(0.3),
    PARTIAL_REPORT(0.1),
    POOLS(0.15),
    TREE(0.35);

    private final double graceHops;

    Step(double graceHops) {
      this.graceHops = graceHops;
    }
  }

  public boolean closesEarly() {
    return closeFraction < 1;
  }

  /**
   * Returns whether reply number {@code replyCount} is the one that reaches {@code closeFraction}.
   */
  public boolean reachesFraction(int replyCount, int expectedCount) {
    return replyCount == (int) Math.ceil(closeFraction * expectedCount);
  }

  /** Returns how long a step stays open after {@code closeFraction} of its replies have arrived. */
  public long getGraceNanos(Step step) {
    return (long) (step.graceHops * hopTimeoutNanos);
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
