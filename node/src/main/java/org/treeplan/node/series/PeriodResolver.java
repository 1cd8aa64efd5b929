package org.treeplan.node.series;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.treeplan.node.series.TimeColumns.Period;

/** Converts the timestamps of a table to instants, from top to bottom. */
final class PeriodResolver {
  private final LocalDate date;
  private final ZoneId zone;
  private final DateOrder order;
  private final Set<LocalDateTime> seenLocalTimes = new HashSet<>();

  /** Rows that are known to be in the second of two equal hours. */
  private final BitSet repeatedRows = new BitSet();

  private PeriodResolver(LocalDate date, ZoneId zone, DateOrder order) {
    this.date = date;
    this.zone = zone;
    this.order = order;
  }

  /**
   * {@code date} and {@code zone} apply to timestamps that state none. The delivery day is {@code
   * date} in {@code dayZone}.
   */
  static Timeline createTimeline(SeriesTable table, LocalDate date, ZoneId zone, ZoneId dayZone) {
    List<Period> periods = table.periods();
    List<String> dates =
        periods.stream()
            .flatMap(period -> Stream.concat(period.start().stream(), period.end().stream()))
            .flatMap(timestamp -> timestamp.date().stream())
            .distinct()
            .toList();
    DateOrder order = DateOrder.resolve(dates, table.notation().dateOrder());
    var ambiguities = new TimeAmbiguities(periods, date, order);
    ambiguities.checkPeriods(zone);
    boolean allowsGaps = table.notation().allowsGaps();
    var resolver = new PeriodResolver(date, zone, order);
    if (allowsGaps) {
      resolver.repeatedRows.or(ambiguities.findRowsOfSecondPass(zone, date, dayZone));
    }
    List<Optional<ZoneOffset>> offsets =
        periods.stream().map(period -> period.getFirstTimestamp().offset()).distinct().toList();
    ZoneId recurrenceZone =
        offsets.size() == 1 && offsets.get(0).isPresent() ? offsets.get(0).get() : zone;
    var steps = new ArrayList<Timeline.Step>();
    for (int index = 0; index < periods.size(); index++) {
      int rowIndex = index;
      Period period = periods.get(index);
      steps.addAll(
          InputErrors.parseAt(
              period.row().describeLine(),
              () -> resolver.resolveSteps(rowIndex, period, recurrenceZone, dayZone)));
    }
    Period first = periods.get(0);
    if (first.start().isEmpty()) {
      return Timeline.inferSteps(steps, allowsGaps).shiftBackOneStep();
    }
    return first.end().isEmpty()
        ? Timeline.inferSteps(steps, allowsGaps)
        : Timeline.fromIntervals(steps);
  }

  /** A row with one timestamp yields a step of length zero. */
  private Optional<Timeline.Step> resolveStep(int rowIndex, Period period) {
    Timestamp timestamp = period.getFirstTimestamp();
    boolean endsAtMidnight = period.start().isEmpty() && timestamp.time().isZero();
    LocalDateTime local = timestamp.toLocalDateTime(order, date.plusDays(endsAtMidnight ? 1 : 0));
    if (timestamp.offset().isEmpty() && listOffsets(local).isEmpty() && !period.row().hasNumber()) {
      // Some exports keep empty rows for the hour that a DST transition skips.
      return Optional.empty();
    }
    ZoneOffset offset = timestamp.offset().orElseGet(() -> selectOffset(rowIndex, local));
    Instant start = local.toInstant(offset);
    Instant end =
        period.start().isPresent() && period.end().isPresent()
            ? resolveEnd(period.end().get(), local, offset)
            : start;
    if (period.hasDateRange() && end.isAfter(start.atZone(zone).plusDays(1).toInstant())) {
      requireWholeDays(timestamp.time(), period.end().orElseThrow().time());
    }
    return Optional.of(new Timeline.Step(rowIndex, start, end));
  }

  /** Other times beside a range of dates are as often a daily window as the ends of one period. */
  private static void requireWholeDays(Duration startTime, Duration endTime) {
    boolean endsAtMidnight = endTime.isZero() || endTime.plusMinutes(1).toDays() > 0;
    if (!startTime.isZero() || !endsAtMidnight) {
      throw InputErrors.createError(
          "the dates and times may mean one window on each day, or one period of several days; remove the date columns for the first, or put each date into its time's cell for the second");
    }
  }

  /**
   * An undated period recurs daily in {@code recurrenceZone}, so that of an adjacent date may
   * overlap the delivery day, as 22:00 to 06:00 does, or 23:00 to 24:00 UTC.
   */
  private List<Timeline.Step> resolveSteps(
      int rowIndex, Period period, ZoneId recurrenceZone, ZoneId dayZone) {
    var steps = new ArrayList<Timeline.Step>();
    resolveStep(rowIndex, period).ifPresent(steps::add);
    if (steps.isEmpty()
        || period.end().isEmpty()
        || period.start().filter(start -> start.date().isEmpty()).isEmpty()) {
      return steps;
    }
    Timeline.Step step = steps.get(0);
    for (int dayOffset : List.of(-1, 1)) {
      if (step.end().atZone(recurrenceZone).plusDays(dayOffset).isAfter(date.atStartOfDay(dayZone))
          && step.start()
              .atZone(recurrenceZone)
              .plusDays(dayOffset)
              .isBefore(date.plusDays(1).atStartOfDay(dayZone))) {
        new PeriodResolver(date.plusDays(dayOffset), zone, order)
            .resolveStep(rowIndex, period)
            .ifPresent(steps::add);
      }
    }
    return steps;
  }

  /** In the hour that a DST transition repeats, the first row with a local time is the earlier. */
  private ZoneOffset selectOffset(int rowIndex, LocalDateTime local) {
    List<ZoneOffset> offsets = listOffsets(local);
    if (offsets.isEmpty()) {
      throw InputErrors.createError(
          local + " does not exist in " + zone + ", where daylight saving time skips it");
    }
    if (offsets.size() > 1 && seenLocalTimes.contains(local.plusHours(2))) {
      throw TimeAmbiguities.createRepeatedHourError(local, zone);
    }
    return offsets.get(
        seenLocalTimes.add(local) && !repeatedRows.get(rowIndex) ? 0 : offsets.size() - 1);
  }

  /**
   * Returns the first instant after the start that {@code end} can denote. Exports write the
   * instant of a DST transition with either of its two local times.
   */
  private Instant resolveEnd(Timestamp end, LocalDateTime start, ZoneOffset startOffset) {
    var candidates = new ArrayList<Instant>();
    for (int dayCount = 0; dayCount <= 1; dayCount++) {
      LocalDateTime local = end.toLocalDateTime(order, start.toLocalDate().plusDays(dayCount));
      if (end.offset().isPresent() || !listOffsets(start).contains(startOffset)) {
        candidates.add(local.toInstant(end.offset().orElse(startOffset)));
        continue;
      }
      candidates.add(local.atZone(zone).toInstant());
      candidates.add(local.atZone(zone).withLaterOffsetAtOverlap().toInstant());
      if (listOffsets(start).size() > 1 && listOffsets(local.minusSeconds(1)).size() > 1) {
        candidates.add(local.toInstant(startOffset));
      }
    }
    return candidates.stream()
        .filter(start.toInstant(startOffset)::isBefore)
        .min(Comparator.naturalOrder())
        .orElseThrow(() -> InputErrors.createError("the end is not after the start " + start));
  }

  private List<ZoneOffset> listOffsets(LocalDateTime local) {
    return zone.getRules().getValidOffsets(local);
  }
}
