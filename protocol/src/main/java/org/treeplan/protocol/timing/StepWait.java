package org.treeplan.protocol.timing;

/**
 * How long a step awaits the roles that have missed its {@link ReplyWindow}.
 *
 * @param maxNanos the wait from the start of the step, while many answers are missing
 * @param investedNanos the duration of the iteration before this step, which a lost answer wastes
 *     in part
 */
public record StepWait(Completeness completeness, long maxNanos, long investedNanos) {
  /** At most this share of the holders belongs to about a tenth of the cohorts. */
  private static final double MINOR_SHARE = 0.035;

  /** Which answers an iteration needs. */
  public enum Completeness {
    /** The next iteration makes up for any loss. */
    ANY,
    /** It outwaits a stall of many roles. */
    MOST,
    /** It outwaits every stall, but not the loss of a few roles. */
    ALL_AVAILABLE,
    ALL
  }

  /**
   * Returns how long the {@code lostShare} of the iteration is worth waiting for in any case. A
   * process that hosts many roles may pause for longer than a short step's grace period.
   */
  public long computeGraceNanos(double lostShare) {
    return Math.min(AdaptiveTimeout.MIN_NANOS, (long) (Math.min(1, lostShare) * investedNanos));
  }

  /**
   * Returns whether to go on waiting for the {@code missingShare} of the answers, {@code
   * elapsedNanos} after the start of the step and {@code silenceNanos} after its last answer.
   */
  public boolean shouldContinue(double missingShare, long elapsedNanos, long silenceNanos) {
    boolean isMajor = missingShare > MINOR_SHARE;
    boolean mayBeStalled = silenceNanos < Timeouts.MAX_STALL_NANOS + Timeouts.RESEND_NANOS;
    return switch (completeness) {
      case ANY -> false;
      case MOST -> isMajor && mayBeStalled;
      case ALL_AVAILABLE -> mayBeStalled || (isMajor && elapsedNanos < maxNanos);
      case ALL -> mayBeStalled || elapsedNanos < maxNanos;
    };
  }

  /** Returns whether the iteration is useful without the {@code missingShare} of the answers. */
  public boolean canSkip(double missingShare) {
    return missingShare <= MINOR_SHARE
        && (completeness == Completeness.ANY || completeness == Completeness.MOST);
  }
}
