package org.treeplan.node.plans;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.Timeline;

/**
 * The power of one plan over its whole period.
 *
 * @param timeline has steps with row index -1 where the plan omits the start or the end of {@code
 *     day}
 * @param rows the submitted steps, including those that {@code timeline} omits
 * @param startSecond the plan omits the time before it
 */
record PlanSeries(
    DeliveryDay day,
    Timeline timeline,
    Timeline.ValueReader wattsReader,
    Timeline rows,
    int startSecond) {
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
    long rowsSecond = Duration.between(day.getStart(), rows.getStart()).toSeconds();
    Timeline padded =
        rowsSecond > 0 && followed.canStartAt(rowsSecond) ? rows.padSteps(day.getStart()) : rows;
    if (followed.acceptsRollingDay()
        && !rows.getEnd().isBefore(day.getStart().plus(Duration.ofDays(1)))) {
      padded = padded.padStepsUntil(new Horizon(day, 0).getEnd());
    }
    Timeline.ValueReader reader =
        (row, stepSeconds) -> row < 0 ? 0 : wattsReader.readValue(row, stepSeconds);
    padded.resampleValues(day, Resampling.MEAN, reader);
    return new PlanSeries(
        day,
        padded.selectContiguousSteps(day, row -> row < 0 || hasValue.test(row)),
        reader,
        rows,
        findStartSecond(followed, rows));
  }

  /** A plan cannot omit the elapsed slots of a first step that is still in progress. */
  private static int findStartSecond(FollowedPlan followed, Timeline rows) {
    DeliveryDay day = followed.day();
    int slotStart = followed.nowSecond() / day.slotSeconds() * day.slotSeconds();
    Instant now = day.getStart().plusSeconds(followed.nowSecond());
    boolean isInProgress =
        rows.listSteps().get(0).end().isAfter(now) && slotStart <= followed.curve().getEndSecond();
    long second = Duration.between(day.getStart(), rows.getStart()).toSeconds();
    return (int) Math.max(second, isInProgress ? slotStart : 0);
  }

  /** Returns a plan of 0 W in {@code slotCount} slots from the start of {@code day}. */
  static PlanSeries ofSlots(DeliveryDay day, int slotCount) {
    Timeline slots =
        Timeline.divideEvenly(
            day.getStart(), Duration.ofSeconds((long) slotCount * day.slotSeconds()), slotCount);
    return new PlanSeries(day, slots, (row, stepSeconds) -> 0, slots, 0);
  }

  /**
   * Resamples the plan from the start of the day to at most the end of the next, and only then
   * rounds it.
   */
  int[] alignWatts() {
    return Arrays.stream(timeline.resampleValues(getHorizon(), Resampling.MEAN, wattsReader))
        .mapToInt(watts -> PlanValues.roundWatts(watts, PlanSet.MAX_WATTS))
        .toArray();
  }

  /** Returns the longest step that divides a slot and each step of the plan. */
  int computeStepSeconds() {
    return timeline.listSteps().stream()
        .mapToInt(step -> toSecond(step.start()))
        .reduce(day.slotSeconds(), PlanCurve::computeGcd);
  }

  /** Returns the values of {@code reader} in the plan's own steps. */
  StepSeries readSteps(Timeline.ValueReader reader) {
    var builder = new StepSeries.Builder();
    int planEnd = getEndSecond();
    for (Timeline.Step step : timeline.listSteps()) {
      int start = toSecond(step.start());
      int end = Math.min(toSecond(step.end()), planEnd);
      if (start < end && step.rowIndex() >= 0) {
        double stepSeconds = (double) Duration.between(step.start(), step.end()).toSeconds();
        builder.addStep(start, reader.readValue(step.rowIndex(), stepSeconds));
        builder.addStep(end, Double.NaN);
      }
    }
    return builder.build();
  }

  /**
   * Reads an array of the payload as a setpoint if it has one value per slot, from the plan's start
   * through the day. A power setpoint may have one per step instead. In a plan that is shorter than
   * a day, any other array can have such a length by chance.
   */
  Optional<StepSeries> readSetpoint(String name, int length, IntToDoubleFunction getValue) {
    boolean isPower = Setpoint.isPower(name);
    if (isPower && length == rows.getStepCount()) {
      return Optional.of(readSteps((row, stepSeconds) -> getValue.applyAsDouble(row)));
    }
    Instant dayEnd = Collections.min(List.of(new Horizon(day, 0).getEnd(), rows.getEnd()));
    Instant end = rows.getStart().plusSeconds((long) length * day.slotSeconds());
    long planSeconds = Duration.between(rows.getStart(), rows.getEnd()).toSeconds();
    long rowsSecond = Duration.between(day.getStart(), rows.getStart()).toSeconds();
    if (end.isBefore(dayEnd)
        || end.isAfter(rows.getEnd())
        || (!isPower
            && planSeconds
                < Math.min(FollowedPlan.getDaySeconds(day), Duration.ofDays(1).toSeconds()))) {
      return Optional.empty();
    }
    if (length == rows.getStepCount() && !end.equals(rows.getEnd())) {
      throw InputErrors.createError(
          "the %s values of the payload's %s may be one per step or one per slot; start its name with P_ for steps, or send one per slot of the whole plan"
              .formatted(length, InputErrors.quoteText(name)));
    }
    return Optional.of(
        StepSeries.ofSteps(Math.toIntExact(rowsSecond), day.slotSeconds(), length, getValue)
            .crop(0, getEndSecond()));
  }

  double computeWattHours(Instant from, Instant to) {
    return timeline.integrateValues(from, to, wattsReader);
  }

  private Horizon getHorizon() {
    long lookaheadSeconds =
        Math.min(
            Duration.between(new Horizon(day, 0).getEnd(), timeline.getEnd()).toSeconds(),
            DeliveryDay.computeDaySeconds(day.date().plusDays(1), day.timeZone()));
    return Horizon.ofSeconds(day, lookaheadSeconds);
  }

  private int getEndSecond() {
    return getHorizon().getSlotCount() * day.slotSeconds();
  }

  private int toSecond(Instant instant) {
    long second = Duration.between(day.getStart(), instant).toSeconds();
    return (int) Math.max(0, Math.min(second, Integer.MAX_VALUE));
  }
}
