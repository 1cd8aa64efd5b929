package org.treeplan.node.series;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/** The order of day and month in dates that end with the year. */
enum DateOrder {
  DAY_FIRST,
  MONTH_FIRST;

  /**
   * Returns the only order in which all {@code dates} are valid; else the one in which they are
   * closer together; else the one in which they include {@code expectedDate}.
   */
  static DateOrder inferFrom(List<String> dates, LocalDate expectedDate) {
    List<LocalDate> dayFirst = DAY_FIRST.parseValidDates(dates);
    List<LocalDate> monthFirst = MONTH_FIRST.parseValidDates(dates);
    if (Math.min(dayFirst.size(), monthFirst.size()) < dates.size()) {
      DateOrder order = dayFirst.size() >= monthFirst.size() ? DAY_FIRST : MONTH_FIRST;
      for (String date : dates) {
        if (order.parseDate(date).isEmpty()) {
          throw InputErrors.createError(
              InputErrors.quoteText(date) + " is not a date, such as 2027-01-12");
        }
      }
      return order;
    }
    if (computeSpanDays(dayFirst) != computeSpanDays(monthFirst)) {
      return computeSpanDays(dayFirst) < computeSpanDays(monthFirst) ? DAY_FIRST : MONTH_FIRST;
    }
    if (dayFirst.equals(monthFirst) || dayFirst.contains(expectedDate)) {
      return DAY_FIRST;
    }
    if (monthFirst.contains(expectedDate)) {
      return MONTH_FIRST;
    }
    throw InputErrors.createError(
        "%s is either %s or %s, and is not on %s; write dates as YYYY-MM-DD"
            .formatted(
                InputErrors.quoteText(dates.get(0)),
                dayFirst.get(0),
                monthFirst.get(0),
                expectedDate));
  }

  /** Returns the other order, if all {@code dates} are valid in it. */
  Optional<DateOrder> findAlternative(List<String> dates) {
    return Optional.of(this == DAY_FIRST ? MONTH_FIRST : DAY_FIRST)
        .filter(other -> other.parseValidDates(dates).size() == dates.size());
  }

  static boolean isYearFirst(String date) {
    return date.chars().limit(4).allMatch(Character::isDigit);
  }

  /** Returns empty for an invalid date. No locale writes the month first with dots. */
  Optional<LocalDate> parseDate(String text) {
    if (!Timestamp.DATE.matcher(text).matches()) {
      return Optional.empty();
    }
    int[] fields = Arrays.stream(text.split("[-./]")).mapToInt(Integer::parseInt).toArray();
    int year = fields[2] < 100 ? 2000 + fields[2] : fields[2];
    try {
      if (isYearFirst(text)) {
        return Optional.of(LocalDate.of(fields[0], fields[1], fields[2]));
      }
      return Optional.of(
          this == DAY_FIRST || text.contains(".")
              ? LocalDate.of(year, fields[1], fields[0])
              : LocalDate.of(year, fields[0], fields[1]));
    } catch (DateTimeException e) {
      return Optional.empty();
    }
  }

  private List<LocalDate> parseValidDates(List<String> dates) {
    return dates.stream().map(this::parseDate).flatMap(Optional::stream).toList();
  }

  private static long computeSpanDays(List<LocalDate> dates) {
    LongSummaryStatistics days =
        dates.stream().mapToLong(LocalDate::toEpochDay).summaryStatistics();
    return dates.isEmpty() ? 0 : days.getMax() - days.getMin();
  }
}
