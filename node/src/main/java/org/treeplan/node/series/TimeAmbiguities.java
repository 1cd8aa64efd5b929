package org.treeplan.node.series;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Optional;
import org.treeplan.node.series.TimeColumns.Period;
import org.treeplan.protocol.runtime.RefusedException;

/** Refuses a table whose timestamps are each valid, but together have a second reading. */
final class TimeAmbiguities {
  private static final Duration DAY = Duration.ofDays(1);

  private final List<Period> periods;
  private final LocalDate date;
  private final DateOrder order;

  /** The first timestamp of each period. */
  private final List<LocalDateTime> times;

  TimeAmbiguities(List<Period> periods, LocalDate date, DateOrder order) {
    this.periods = periods;
    this.date = date;
    this.order = order;
    times =
        periods.stream()
            .map(period -> period.getFirstTimestamp().toLocalDateTime(order, date))
            .toList();
  }

  /** {@code dates} are the distinct dates of the table, as it spells them. */
  void checkPeriods(List<String> dates, ZoneId zone) {
    if (periods.stream()
        .allMatch(period -> period.start().isPresent() && period.end().isPresent())) {
      order.findAlternative(dates).ifPresent(this::checkDateOrder);
    } else {
      checkUnnamedEnds();
      checkMidnightDates();
    }
    checkRepeatedHour(zone);
  }

  static RefusedException createRepeatedHourError(LocalDateTime local, ZoneId zone) {
    return InputErrors.createError(
        "%s occurs twice in %s; sort the rows by ascending time, or add UTC offsets"
            .formatted(local, zone));
  }

  /**
   * Adjacent dates identify the order for short steps, but a period of days may be one of months.
   */
  private void checkDateOrder(DateOrder alternative) {
    for (Period period : periods) {
      if (Duration.between(getStart(period, order), getEnd(period, order)).compareTo(DAY) >= 0
          && computeOverlapSeconds(period, order) != computeOverlapSeconds(period, alternative)
          && periods.stream().anyMatch(other -> computeOverlapSeconds(other, alternative) > 0)) {
        throw InputErrors.createError(
            "%s: the period is either %s to %s or %s to %s; write dates as YYYY-MM-DD"
                .formatted(
                    period.row().describeLine(),
                    getStart(period, order),
                    getEnd(period, order),
                    getStart(period, alternative),
                    getEnd(period, alternative)));
      }
    }
  }

  private long computeOverlapSeconds(Period period, DateOrder dateOrder) {
    long start = Duration.between(date.atStartOfDay(), getStart(period, dateOrder)).toSeconds();
    long end = Duration.between(date.atStartOfDay(), getEnd(period, dateOrder)).toSeconds();
    return Math.max(0, Math.min(end, DAY.toSeconds()) - Math.max(start, 0));
  }

  private LocalDateTime getStart(Period period, DateOrder dateOrder) {
    return period.getFirstTimestamp().toLocalDateTime(dateOrder, date);
  }

  private LocalDateTime getEnd(Period period, DateOrder dateOrder) {
    return period
        .end()
        .orElseThrow()
        .toLocalDateTime(dateOrder, getStart(period, dateOrder).toLocalDate());
  }

  /** Times that include 24:00 but not 00:00 are unlikely to be starts. */
  private void checkUnnamedEnds() {
    List<Duration> starts =
        periods.stream().map(Period::start).flatMap(Optional::stream).map(Timestamp::time).toList();
    if (starts.contains(DAY) && !starts.contains(Duration.ZERO)) {
      throw InputErrors.createError(
          "the times run up to 24:00, so they may be the ends of their steps; name the column end, or write a start at midnight as 00:00");
    }
  }

  /**
   * Refuses 00:00 that continues 22:00 and 23:00 of the same date, which sorting would move by a
   * day.
   */
  private void checkMidnightDates() {
    for (int middle = 1; middle + 1 < times.size(); middle++) {
      for (int direction : List.of(-1, 1)) {
        LocalDateTime midnight = times.get(middle + direction);
        Period period = periods.get(middle + direction);
        Duration step = Duration.between(times.get(middle - direction), times.get(middle));
        if (midnight.toLocalTime().equals(LocalTime.MIDNIGHT)
            && period.getFirstTimestamp().date().isPresent()
            && step.abs().compareTo(Duration.ofHours(1)) <= 0
            && times.get(middle).plus(step).equals(midnight.plusDays(1))) {
          throw InputErrors.createError(
              "%s: 00:00 is beside the last step of %s, so it may be the end of that date; write 24:00 or the next date, or sort the rows"
                  .formatted(period.row().describeLine(), midnight.toLocalDate()));
        }
      }
    }
  }

  /** The first of two equal local times is the earlier only if the rows around them ascend. */
  private void checkRepeatedHour(ZoneId zone) {
    int first = 0;
    while (first < times.size()) {
      ZoneOffsetTransition transition = zone.getRules().getTransition(times.get(first));
      int end = first + 1;
      if (transition != null
          && transition.isOverlap()
          && periods.get(first).getFirstTimestamp().offset().isEmpty()) {
        while (end < times.size()
            && transition.equals(zone.getRules().getTransition(times.get(end)))) {
          end++;
        }
        boolean isDescending =
            first > 0
                ? times.get(first - 1).isAfter(times.get(first))
                : end < times.size() && times.get(end).isBefore(times.get(first));
        if (isDescending && times.subList(first, end).stream().distinct().count() < end - first) {
          throw createRepeatedHourError(times.get(first), zone);
        }
      }
      first = end;
    }
  }
}
