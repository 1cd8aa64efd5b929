package org.treeplan.node.plans;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.Timeline;

/**
 * The power of one plan over its whole period, which includes the delivery day from {@code
 * firstSlot} on.
 *
 * @param rowCount the submitted rows, including those that {@code timeline} omits
 * @param startsInCurrentStep whether the first step has one elapsed slot and the current one
 */
record PlanSeries(
    DeliveryDay day,
    Timeline timeline,
    Timeline.ValueReader wattsReader,
    int firstSlot,
    int rowCount,
    boolean startsInCurrentStep) {
  /**
   * Refuses rows that do not cover the day, except at a start that {@code followed} can fill.
   * Outside it, a gap or a row without a value ends the plan.
   */
  static PlanSeries create(
      FollowedPlan followed,
      Timeline rows,
      IntPredicate hasValue,
      Timeline.ValueReader wattsReader) {
    DeliveryDay day = followed.day();
    int firstSlot =
        (int)
            Math.ceil(
                (double) Duration.between(day.getStart(), rows.getStart()).toSeconds()
                    / day.slotSeconds());
    Timeline padded =
        firstSlot > 0 && followed.canFillSlots(firstSlot) ? rows.padSteps(day.getStart()) : rows;
    Timeline.ValueReader reader =
        (row, stepSeconds) -> row < 0 ? 0 : wattsReader.readValue(row, stepSeconds);
    padded.resampleValues(day, Resampling.MEAN, reader);
    int elapsedCount = followed.elapsedSlotCount().orElse(0);
    Instant currentSlotStart = day.getStart().plusSeconds((long) elapsedCount * day.slotSeconds());
    return new PlanSeries(
        day,
        padded.selectContiguousSteps(day, hasValue),
        reader,
        Math.max(0, firstSlot),
        rows.getStepCount(),
        firstSlot == elapsedCount - 1 && rows.getFirstStepEnd().isAfter(currentSlotStart));
  }

  /**
   * Resamples the plan from the start of the day to at most the end of the next, and only then
   * rounds it.
   */
  int[] alignWatts() {
    return Arrays.stream(resampleValues(wattsReader))
        .mapToInt(watts -> PlanValues.roundWatts(watts, PlanSet.MAX_WATTS))
        .toArray();
  }

  double[] resampleValues(Timeline.ValueReader reader) {
    long lookaheadSeconds =
        Math.min(
            Duration.between(new Horizon(day, 0).getEnd(), timeline.getEnd()).toSeconds(),
            DeliveryDay.computeDaySeconds(day.date().plusDays(1), day.timeZone()));
    return timeline.resampleValues(
        Horizon.ofSeconds(day, lookaheadSeconds), Resampling.MEAN, reader);
  }

  double computeWattHours(Instant from, Instant to) {
    return timeline.integrateValues(from, to, wattsReader);
  }
}
