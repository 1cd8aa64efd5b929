package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.node.plans.StepSeries;

/** A period in which a device has one setpoint other than 0. */
public record Dispatch(Instant start, Instant end, int watts) {
  /** Returns the periods of {@code series}, whose seconds count from {@code origin}. */
  public static List<Dispatch> listPeriods(StepSeries series, Instant origin) {
    int[] starts = series.startSeconds();
    return IntStream.range(0, starts.length - 1)
        .filter(index -> series.values()[index] > 0)
        .mapToObj(
            index ->
                new Dispatch(
                    origin.plusSeconds(starts[index]),
                    origin.plusSeconds(starts[index + 1]),
                    (int) series.values()[index]))
        .toList();
  }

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
