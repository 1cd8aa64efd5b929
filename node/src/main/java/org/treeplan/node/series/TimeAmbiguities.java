package org.treeplan.node.series;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.node.series.TimeColumns.Period;
import org.treeplan.protocol.runtime.RefusedException;

/** Refuses a table whose timestamps are each valid, but together have a second reading. */
final class TimeAmbiguities {
  private static final Duration DAY = Duration.ofDays(1);

  private final List<Period> periods;

  /** The first timestamp of each period. */
  private final List<LocalDateTime> times;

  TimeAmbiguities(List<Period> periods, LocalDate date, DateOrder order) {
    this.periods = periods;
    times =
        periods.stream()
            .map(period -> period.getFirstTimestamp().toLocalDateTime(order, date))
            .toList();
  }

  void checkPeriods(ZoneId zone) {
    if (periods.stream().anyMatch(period -> period.start().isEmpty() || period.end().isEmpty())) {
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
    for (RowRange rows : listRepeatedHours(zone)) {
      if (isDescending(rows) && rows.countTimes(times) < rows.end() - rows.first()) {
        throw createRepeatedHourError(times.get(rows.first()), zone);
      }
    }
  }

  /**
   * Returns the rows after the clock has gone back on {@code date}, in a table that may lack rows.
   * Refuses a repeated hour in which the order of the rows does not show that.
   */
  BitSet findRowsOfSecondPass(ZoneId zone, LocalDate date, ZoneId dayZone) {
    BitSet repeated = new BitSet();
    for (RowRange rows : listRepeatedHours(zone)) {
      if (!times
          .get(rows.first())
          .atZone(zone)
          .withZoneSameInstant(dayZone)
          .toLocalDate()
          .equals(date)) {
        continue;
      }
      int[] returns =
          IntStream.range(rows.first() + 1, rows.end())
              .filter(row -> times.get(row).isBefore(times.get(row - 1)))
              .toArray();
      int rowCount = rows.end() - rows.first();
      boolean hasBothOfEach = 2 * rows.countTimes(times) == rowCount;
      boolean endsInFirstPass =
          rows.first() > 0 && rows.end() == times.size() && rows.countTimes(times) == rowCount;
      if (returns.length == 1 && !isDescending(rows)) {
        repeated.set(returns[0], rows.end());
      } else if (isDescending(rows) || returns.length > 1 || !(hasBothOfEach || endsInFirstPass)) {
        throw InputErrors.createError(
            "%s occurs twice in %s, and the rows do not show which is meant; add the missing rows, or UTC offsets"
                .formatted(times.get(rows.first()), zone));
      }
    }
    return repeated;
  }

  private boolean isDescending(RowRange rows) {
    LocalDateTime first = times.get(rows.first());
    return rows.first() > 0
        ? times.get(rows.first() - 1).isAfter(first)
        : rows.end() < times.size() && times.get(rows.end()).isBefore(first);
  }

  /** Returns each sequence of rows without offsets in an hour that a DST transition repeats. */
  private List<RowRange> listRepeatedHours(ZoneId zone) {
    List<RowRange> ranges = new ArrayList<>();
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
        ranges.add(new RowRange(first, end));
      }
      first = end;
    }
    return ranges;
  }

  private record RowRange(int first, int end) {
    long countTimes(List<LocalDateTime> times) {
      return times.subList(first, end).stream().distinct().count();
    }
  }
}
