package org.treeplan.node.ocpp;

import java.time.Duration;
import java.time.Instant;
import org.treeplan.node.devices.TimeRange;

/** Doubles the delay between attempts. A clock that steps back ends the current delay. */
final class Backoff {
  private static final Duration MIN_DELAY = Duration.ofSeconds(10);
  private static final Duration MAX_DELAY = MIN_DELAY.multipliedBy(16);

  private Instant attemptTime = Instant.EPOCH;
  private Duration delay = Duration.ZERO;

  boolean isDue(Instant now) {
    return !TimeRange.of(attemptTime, delay).contains(now);
  }

  /** An attempt long after the previous one starts a new series. */
  void recordAttempt(Instant now) {
    if (!TimeRange.of(attemptTime, MAX_DELAY.multipliedBy(2)).contains(now)) {
      delay = MIN_DELAY;
    } else if (delay.compareTo(MAX_DELAY) < 0) {
      delay = delay.multipliedBy(2);
    }
    attemptTime = now;
  }

  void resetDelay() {
    attemptTime = Instant.EPOCH;
  }
}
