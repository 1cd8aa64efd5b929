package org.treeplan.node.plans;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.RefusedException;

/** Mean power over consecutive steps of equal length, not yet rounded. */
record PowerSeries(Instant start, Duration step, double[] watts) {
  private static final int SECONDS_PER_HOUR = 3600;

  /** Creates a series from timestamped rows in any order, refusing gaps and duplicates. */
  static PowerSeries fromRows(List<Instant> starts, double[] watts) {
    var rows = new TreeMap<Instant, Double>();
    for (int row = 0; row < watts.length; row++) {
      if (rows.put(starts.get(row), watts[row]) != null) {
        throw InputErrors.createError("slot " + row + ": duplicate timestamp " + starts.get(row));
      }
    }
    if (rows.size() < 2) {
      throw InputErrors.createError(
          "found " + rows.size() + " rows, expected one per step of the day");
    }
    List<Instant> sorted = List.copyOf(rows.keySet());
    List<Duration> steps =
        IntStream.range(1, sorted.size())
            .mapToObj(row -> Duration.between(sorted.get(row - 1), sorted.get(row)))
            .toList();
    Duration step = Collections.min(steps);
    for (int row = 0; row < steps.size(); row++) {
      if (!steps.get(row).equals(step)) {
        throw InputErrors.createError(
            "slot "
                + (row + 1)
                + ": gap in the timestamps, expected a row at "
                + sorted.get(row).plus(step));
      }
    }
    return new PowerSeries(
        sorted.get(0), step, rows.values().stream().mapToDouble(Double::doubleValue).toArray());
  }

  /**
   * Returns whole watts for each slot of {@code day}, aligned by instant. Longer steps are
   * repeated, shorter steps are averaged, and values outside the day are dropped.
   */
  int[] alignTo(DeliveryDay day) {
    long stepSeconds = step.toSeconds();
    int sampleSeconds = (int) Math.min(stepSeconds, day.slotSeconds());
    if (stepSeconds <= 0
        || step.toNanosPart() != 0
        || Math.max(stepSeconds, day.slotSeconds()) % sampleSeconds != 0
        || (SECONDS_PER_HOUR % stepSeconds != 0 && stepSeconds != day.slotSeconds())) {
      throw createMismatchError("do not have a supported step, such as 15, 30 or 60 minutes", day);
    }
    Duration offset = Duration.between(start, day.getStart());
    Duration dayLength = Duration.ofSeconds((long) day.getSlotCount() * day.slotSeconds());
    if (offset.isNegative()
        || offset.plus(dayLength).compareTo(step.multipliedBy(watts.length)) > 0) {
      throw createMismatchError("leave a gap in the day", day);
    }
    if (offset.toNanosPart() != 0 || offset.toSeconds() % sampleSeconds != 0) {
      throw createMismatchError("do not start on a slot boundary", day);
    }
    int sampleCount = day.slotSeconds() / sampleSeconds;
    int[] aligned = new int[day.getSlotCount()];
    long second = offset.toSeconds();
    for (int slot = 0; slot < aligned.length; slot++) {
      double sum = 0;
      for (int sample = 0; sample < sampleCount; sample++, second += sampleSeconds) {
        sum += watts[(int) (second / stepSeconds)];
      }
      aligned[slot] = PlanValues.roundWatts(sum / sampleCount, PlanSet.MAX_WATTS);
    }
    return aligned;
  }

  RefusedException createMismatchError(String cause, DeliveryDay day) {
    return InputErrors.createError(
        "%s values of %s from %s %s; %s in %s has %s slots of %s from %s"
            .formatted(
                watts.length,
                step,
                OffsetDateTime.ofInstant(start, day.timeZone()),
                cause,
                day.date(),
                day.timeZone(),
                day.getSlotCount(),
                Duration.ofSeconds(day.slotSeconds()),
                OffsetDateTime.ofInstant(day.getStart(), day.timeZone())));
  }
}
