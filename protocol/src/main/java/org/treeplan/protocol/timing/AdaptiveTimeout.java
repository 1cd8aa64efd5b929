package org.treeplan.protocol.timing;

/** How long a repeated step may be silent. It follows the step's duration, and backs off. */
public final class AdaptiveTimeout {
  /** Shorter silences, such as garbage collections and TCP retransmissions, are no failure. */
  static final long MIN_NANOS = 300_000_000;

  private static final int DURATION_FACTOR = 4;

  private long timeoutNanos;

  public AdaptiveTimeout() {
    this(MIN_NANOS);
  }

  public AdaptiveTimeout(long initialNanos) {
    timeoutNanos = initialNanos;
  }

  public long getNanos() {
    return timeoutNanos;
  }

  /** Rises at once, but falls by at most a half. */
  public void recordDuration(long durationNanos) {
    setNanos(Math.max(DURATION_FACTOR * durationNanos, timeoutNanos / 2));
  }

  public void recordExpiry() {
    setNanos(2 * timeoutNanos);
  }

  private void setNanos(long nanos) {
    timeoutNanos = Math.max(MIN_NANOS, Math.min(nanos, Timeouts.MAX_LATENCY_NANOS));
  }
}
