package org.treeplan.node.series;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The order of day and month in dates that end with the year. */
public enum DateOrder {
  DMY,
  MDY;

  /** Returns {@code stated}, or else the only reading in which all {@code dates} are valid. */
  static DateOrder resolve(List<String> dates, Optional<DateOrder> stated) {
    List<LocalDate> dayFirst = DMY.parseValidDates(dates);
    List<LocalDate> monthFirst = MDY.parseValidDates(dates);
    DateOrder order = stated.orElse(dayFirst.size() >= monthFirst.size() ? DMY : MDY);
    for (String date : dates) {
      if (order.parseDate(date).isEmpty()) {
        throw InputErrors.createError(
            InputErrors.quoteText(date)
                + " is not a date"
                + stated.map(name -> " in the order " + name).orElse("")
                + ", such as 2027-01-12");
      }
    }
    if (stated.isEmpty() && dayFirst.size() == monthFirst.size()) {
      for (int index = 0; index < dates.size(); index++) {
        if (!dayFirst.get(index).equals(monthFirst.get(index))) {
          throw InputErrors.createError(
              "%s is either %s or %s; set the parameter date_order or the option --date-order to dmy or mdy"
                  .formatted(
                      InputErrors.quoteText(dates.get(index)),
                      dayFirst.get(index),
                      monthFirst.get(index)));
        }
      }
    }
    return order;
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
          this == DMY || text.contains(".")
              ? LocalDate.of(year, fields[1], fields[0])
              : LocalDate.of(year, fields[0], fields[1]));
    } catch (DateTimeException e) {
      return Optional.empty();
    }
  }

  private List<LocalDate> parseValidDates(List<String> dates) {
    return dates.stream().map(this::parseDate).flatMap(Optional::stream).toList();
  }
}
