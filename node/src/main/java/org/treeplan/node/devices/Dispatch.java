package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** A period in which a device has one setpoint other than 0. */
public record Dispatch(Instant start, Instant end, int watts) {
  /** Returns the energy of {@code dispatches} within a period. */
  public static long sumWattMinutes(List<Dispatch> dispatches, Instant from, Instant to) {
    long wattSeconds = 0;
    for (Dispatch dispatch : dispatches) {
      Duration overlap =
          Duration.between(
              Collections.max(List.of(from, dispatch.start)),
              Collections.min(List.of(to, dispatch.end)));
      wattSeconds += dispatch.watts * Math.max(0, overlap.toSeconds());
    }
    return wattSeconds / 60;
  }
}
