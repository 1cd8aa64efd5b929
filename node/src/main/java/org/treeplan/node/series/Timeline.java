package org.treeplan.node.series;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.protocol.runtime.RefusedException;

/** When each row of a time series applies. Every input format is aligned to a day's slots here. */
public final class Timeline {
  private static final int SECONDS_PER_HOUR = 3600;

  /** Keeps every step within the range of {@link Instant}. */
  private static final long MAX_YEAR_COUNT = 100;

  /** So many equal spacings in a row are taken for a step length; at either end, one fewer. */
  private static final int REGULAR_SPACING_COUNT = 3;

  /** Supplies a row's value. It is called only for rows that overlap the requested period. */
  public interface ValueReader {
    double readValue(int rowIndex, double stepSeconds);
  }

  /** A {@code rowIndex} of -1 marks a step without a row. */
  public record Step(int rowIndex, Instant start, Instant end) {
    Duration getLength() {
      return Duration.between(start, end);
    }
  }

  /** By ascending start. Only steps with explicit ends can overlap, and only limits accept that. */
  private final List<Step> steps;

  /** If false, the steps have one length, which was inferred. */
  private final boolean hasExplicitEnds;

  private Timeline(List<Step> steps, boolean hasExplicitEnds) {
    this.steps = steps;
    this.hasExplicitEnds = hasExplicitEnds;
  }

  /** Divides {@code duration} from {@code start} into {@code rowCount} equal steps. */
  public static Timeline divideEvenly(Instant start, Duration duration, int rowCount) {
    if (Math.abs(duration.toDays()) > MAX_YEAR_COUNT * 366) {
      throw InputErrors.createError(
          "duration is %s, expected at most %s years".formatted(duration, MAX_YEAR_COUNT));
    }
    Duration length = duration.dividedBy(rowCount);
    return new Timeline(
        IntStream.range(0, rowCount)
            .mapToObj(row -> createStep(row, start.plus(length.multipliedBy(row)), length))
            .toList(),
        false);
  }

  /** Takes the start of each row, in any order, and refuses gaps and duplicates. */
  public static Timeline fromStarts(List<Instant> starts) {
    return inferSteps(
        IntStream.range(0, starts.size())
            .mapToObj(row -> createStep(row, starts.get(row), Duration.ZERO))
            .toList(),
        /* allowsGaps= */ false);
  }

  /** Extends each of {@code points} to the next. They must be equidistant, or lack whole steps. */
  static Timeline inferSteps(List<Step> points, boolean allowsGaps) {
    if (points.size() < 2) {
      throw InputErrors.createError(
          "found " + points.size() + " rows, expected one per step of the day");
    }
    Timeline timeline = fromSteps(points);
    timeline.checkDisjoint();
    List<Step> sorted = timeline.steps;
    Duration length =
        IntStream.range(1, sorted.size())
            .mapToObj(row -> Duration.between(sorted.get(row - 1).start, sorted.get(row).start))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    List<Step> steps =
        sorted.stream().map(point -> createStep(point.rowIndex, point.start, length)).toList();
    for (int index = 1; index < steps.size(); index++) {
      long gapMillis =
          Duration.between(steps.get(index - 1).end, steps.get(index).start).toMillis();
      if (!steps.get(index - 1).end.equals(steps.get(index).start)
          && !(allowsGaps && gapMillis % Math.max(1, length.toMillis()) == 0)) {
        throw InputErrors.createError(
            "gap in the timestamps, expected a row at " + steps.get(index - 1).end);
      }
    }
    refuseSecondStepLength(steps);
    return new Timeline(steps, false);
  }

  /** Rows that keep a longer spacing may have longer steps, and need not have gaps. */
  private static void refuseSecondStepLength(List<Step> steps) {
    Duration previous = Duration.ZERO;
    int count = 0;
    for (int index = 1; index < steps.size(); index++) {
      Step step = steps.get(index - 1);
      Duration spacing = Duration.between(step.start, steps.get(index).start);
      count = spacing.equals(previous) ? count + 1 : 1;
      previous = spacing;
      boolean isAtEdge = index == count || index == steps.size() - 1;
      if (count >= REGULAR_SPACING_COUNT - (isAtEdge ? 1 : 0)
          && !spacing.equals(step.getLength())) {
        throw InputErrors.createError(
            "the rows are %s apart around %s, and %s elsewhere; send each step length by itself, or add a column of end times"
                .formatted(spacing, step.start, step.getLength()));
      }
    }
  }

  /**
   * Like {@link #fromSteps}, but extends ends such as 00:59 or 00:14:59 by their last minute or
   * second, if all ends are of that kind.
   */
  static Timeline fromIntervals(List<Step> steps) {
    Duration extension =
        steps.stream().allMatch(step -> step.end.getEpochSecond() % 60 == 59)
            ? Duration.ofSeconds(1)
            : Duration.ofMinutes(steps.stream().allMatch(Timeline::endsInLastMinute) ? 1 : 0);
    return fromSteps(
        steps.stream()
            .map(step -> new Step(step.rowIndex, step.start, step.end.plus(extension)))
            .toList());
  }

  private static boolean endsInLastMinute(Step step) {
    return step.start.getEpochSecond() % 300 == 0 && step.end.getEpochSecond() % 300 == 240;
  }

  /** Such a gap is no missing row, and would void a whole slot. */
  private void refuseShortGaps() {
    for (int index = 1; index < steps.size(); index++) {
      Step step = steps.get(index - 1);
      long gapSeconds = Duration.between(step.end, steps.get(index).start).toSeconds();
      if (gapSeconds > 0 && gapSeconds <= 60 && gapSeconds < step.getLength().toSeconds()) {
        throw InputErrors.createError(
            "the row that ends at %s leaves a gap of %s s; end each row at the start of the next"
                .formatted(step.end, gapSeconds));
      }
    }
  }

  /** Takes steps of any length, in any order. */
  static Timeline fromSteps(List<Step> steps) {
    if (steps.isEmpty()) {
      throw InputErrors.createError("found no rows with values");
    }
    return new Timeline(steps.stream().sorted(Comparator.comparing(Step::start)).toList(), true);
  }

  private void checkDisjoint() {
    for (int index = 1; index < steps.size(); index++) {
      Instant start = steps.get(index).start;
      if (start.equals(steps.get(index - 1).start)) {
        throw InputErrors.createError("duplicate timestamp " + start);
      }
      if (start.isBefore(steps.get(index - 1).end)) {
        throw InputErrors.createError("two rows overlap at " + start);
      }
    }
  }

  /** For timestamps that mark the end of their step. */
  Timeline shiftBackOneStep() {
    return new Timeline(
        steps.stream()
            .map(step -> new Step(step.rowIndex, step.start.minus(step.getLength()), step.start))
            .toList(),
        hasExplicitEnds);
  }

  /** Adds steps with row index -1 before the first, back to {@code start} or earlier. */
  public Timeline padSteps(Instant start) {
    Duration length =
        hasExplicitEnds ? Duration.between(start, getStart()) : steps.get(0).getLength();
    Deque<Step> padded = new ArrayDeque<>(steps);
    while (padded.getFirst().start.isAfter(start) && length.toSeconds() > 0) {
      padded.addFirst(createStep(-1, padded.getFirst().start.minus(length), length));
    }
    return new Timeline(List.copyOf(padded), hasExplicitEnds);
  }

  /** Adds steps with row index -1 after the last, until {@code end} or later. */
  public Timeline padStepsUntil(Instant end) {
    Duration length = steps.get(steps.size() - 1).getLength();
    Deque<Step> padded = new ArrayDeque<>(steps);
    while (padded.getLast().end.isBefore(end) && length.toSeconds() > 0) {
      padded.addLast(createStep(-1, padded.getLast().end, length));
    }
    return new Timeline(List.copyOf(padded), hasExplicitEnds);
  }

  /** Returns the periods from {@code start} to {@code end} that no step covers. */
  List<Step> listGaps(Instant start, Instant end) {
    List<Step> gaps = new ArrayList<>();
    Instant coveredUntil = start;
    for (Step step : steps) {
      if (step.start.isBefore(end) && step.end.isAfter(coveredUntil)) {
        if (step.start.isAfter(coveredUntil)) {
          gaps.add(new Step(-1, coveredUntil, step.start));
        }
        coveredUntil = step.end;
      }
    }
    if (coveredUntil.isBefore(end)) {
      gaps.add(new Step(-1, coveredUntil, end));
    }
    return gaps;
  }

  /** Returns the dates in {@code zone} from the first step to the last. */
  List<LocalDate> listDates(ZoneId zone) {
    return LocalDate.ofInstant(getStart(), zone)
        .datesUntil(LocalDate.ofInstant(getEnd().minusSeconds(1), zone).plusDays(1))
        .toList();
  }

  /** Returns whether the steps would span {@code day} if they were {@code shiftSeconds} later. */
  boolean spansDay(DeliveryDay day, int shiftSeconds) {
    Instant dayStart = day.getStart().minusSeconds(shiftSeconds);
    return !getStart().isAfter(dayStart)
        && !getEnd().isBefore(dayStart.plusSeconds(computeDaySeconds(day)));
  }

  /** Returns a value for each slot of {@code day}. Rows outside the day are dropped. */
  public double[] resampleValues(DeliveryDay day, Resampling resampling, ValueReader reader) {
    return resampleValues(new Horizon(day, 0), resampling, reader);
  }

  /** Returns a value for each slot of {@code horizon}. */
  public double[] resampleValues(Horizon horizon, Resampling resampling, ValueReader reader) {
    DeliveryDay day = horizon.day();
    if (!hasExplicitEnds) {
      checkInferredSteps(day, /* mustSpanDay= */ true);
    } else if (!resampling.isLimit()) {
      checkDisjoint();
    }
    long dayStart = day.getStart().getEpochSecond();
    long slotSeconds = day.slotSeconds();
    long horizonSeconds = horizon.getSlotCount() * slotSeconds;
    double[] values = new double[horizon.getSlotCount()];
    Arrays.fill(values, resampling.getIdentity());
    long coveredUntil = 0;
    for (Step step : steps) {
      long start = Math.max(step.start.getEpochSecond() - dayStart, 0);
      long end = Math.min(step.end.getEpochSecond() - dayStart, horizonSeconds);
      if (start >= end) {
        continue;
      }
      if (start > coveredUntil && !resampling.isLimit()) {
        break;
      }
      double value = reader.readValue(step.rowIndex, (double) step.getLength().toSeconds());
      for (int slot = (int) (start / slotSeconds); slot * slotSeconds < end; slot++) {
        long overlap =
            Math.min(end, (slot + 1) * slotSeconds) - Math.max(start, slot * slotSeconds);
        values[slot] = resampling.addValue(values[slot], value, (double) overlap / slotSeconds);
      }
      coveredUntil = end;
    }
    if (resampling.isLimit() ? coveredUntil == 0 : coveredUntil < horizonSeconds) {
      Instant gap = day.getStart().plusSeconds(coveredUntil);
      throw createMismatchError(
          "leave a gap at " + OffsetDateTime.ofInstant(gap, day.timeZone()), day);
    }
    return values;
  }

  /**
   * Returns the mean of each slot of {@code day}. It is NaN if the steps do not cover the whole
   * slot, or if {@code reader} returns NaN for one of them.
   */
  public double[] resampleCoveredSlots(DeliveryDay day, ValueReader reader) {
    if (hasExplicitEnds) {
      checkDisjoint();
      refuseShortGaps();
    } else {
      checkInferredSteps(day, /* mustSpanDay= */ false);
    }
    double[] means = new double[day.getSlotCount()];
    for (int slot = 0; slot < means.length; slot++) {
      Instant start = day.getStart().plusSeconds((long) slot * day.slotSeconds());
      Instant end = start.plusSeconds(day.slotSeconds());
      means[slot] =
          integrateSeconds(start, end, (row, stepSeconds) -> 1) < day.slotSeconds()
              ? Double.NaN
              : integrateSeconds(start, end, reader) / day.slotSeconds();
    }
    return means;
  }

  /**
   * Returns the steps that cover {@code day}, and those before and after it up to the first gap or
   * row without a value.
   */
  public Timeline selectContiguousSteps(DeliveryDay day, IntPredicate hasValue) {
    Instant dayEnd = new Horizon(day, 0).getEnd();
    Instant dayStart = day.getStart();
    int from = (int) steps.stream().takeWhile(step -> !step.end.isAfter(dayStart)).count();
    int to = (int) steps.stream().takeWhile(step -> step.start.isBefore(dayEnd)).count();

    while (from > 0 && isAdjacent(from) && hasValue.test(steps.get(from - 1).rowIndex)) {
      from--;
    }
    while (to < steps.size() && isAdjacent(to) && hasValue.test(steps.get(to).rowIndex)) {
      to++;
    }
    return new Timeline(steps.subList(from, to), hasExplicitEnds);
  }

  /**
   * Returns the sum of each value times the hours that it applies between {@code from} and {@code
   * to}.
   */
  public double integrateValues(Instant from, Instant to, ValueReader reader) {
    return integrateSeconds(from, to, reader) / SECONDS_PER_HOUR;
  }

  private double integrateSeconds(Instant from, Instant to, ValueReader reader) {
    double sum = 0;
    for (Step step : steps) {
      long seconds =
          Math.min(step.end.getEpochSecond(), to.getEpochSecond())
              - Math.max(step.start.getEpochSecond(), from.getEpochSecond());
      if (seconds > 0) {
        sum +=
            reader.readValue(step.rowIndex, (double) step.getLength().toSeconds())
                * (double) seconds;
      }
    }
    return sum;
  }

  private boolean isAdjacent(int index) {
    return steps.get(index - 1).end.equals(steps.get(index).start);
  }

  public RefusedException createMismatchError(String cause, DeliveryDay day) {
    List<Step> rows = steps.stream().filter(step -> step.rowIndex >= 0).toList();
    return InputErrors.createError(
        "%s values of %s from %s %s; they end at %s, and %s in %s has %s slots of %s from %s"
            .formatted(
                rows.size(),
                rows.get(0).getLength(),
                OffsetDateTime.ofInstant(rows.get(0).start, day.timeZone()),
                cause,
                OffsetDateTime.ofInstant(getEnd(), day.timeZone()),
                day.date(),
                day.timeZone(),
                day.getSlotCount(),
                Duration.ofSeconds(day.slotSeconds()),
                OffsetDateTime.ofInstant(day.getStart(), day.timeZone())));
  }

  /** An unusual length or phase indicates missing values or a wrong start. */
  private void checkInferredSteps(DeliveryDay day, boolean mustSpanDay) {
    Duration length = steps.get(0).getLength();
    long stepSeconds = length.toSeconds();
    if (stepSeconds <= 0
        || length.toNanosPart() != 0
        || (SECONDS_PER_HOUR % stepSeconds != 0 && stepSeconds != day.slotSeconds())) {
      throw createMismatchError(
          "do not have a supported step, such as 10, 15, 30 or 60 minutes", day);
    }
    if (mustSpanDay && !spansDay(day, 0)) {
      throw createMismatchError("leave a gap in the day", day);
    }
    long offsetSeconds = Duration.between(getStart(), day.getStart()).toSeconds();
    if (offsetSeconds % Math.min(stepSeconds, day.slotSeconds()) != 0) {
      throw createMismatchError("do not start on a slot boundary", day);
    }
  }

  public Instant getStart() {
    return steps.get(0).start;
  }

  public int getStepCount() {
    return steps.size();
  }

  public List<Step> listSteps() {
    return steps;
  }

  public Instant getEnd() {
    return steps.stream().map(Step::end).max(Comparator.naturalOrder()).orElseThrow();
  }

  private static long computeDaySeconds(DeliveryDay day) {
    return DeliveryDay.computeDaySeconds(day.date(), day.timeZone());
  }

  private static Step createStep(int rowIndex, Instant start, Duration length) {
    return new Step(rowIndex, start, start.plus(length));
  }
}
