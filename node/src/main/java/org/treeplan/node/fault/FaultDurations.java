package org.treeplan.node.fault;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.runtime.RefusedException;

/** Validates the durations in fault requests. */
final class FaultDurations {
  /** Delayed events are held in memory, so the delay bounds their number. */
  private static final int MAX_MILLIS = 600_000;

  private FaultDurations() {}

  static long convertToNanos(String name, @Nullable Integer millis) {
    if (millis == null || millis < 0 || millis > MAX_MILLIS) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          name + " is " + millis + ", expected 0 to " + MAX_MILLIS);
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
