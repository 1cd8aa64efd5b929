package org.treeplan.node.series;

import java.time.LocalDate;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The dates that a table states outside its timestamps: in its title, as a header, or with a
 * month's name.
 */
public final class StatedDates {
  private static final Pattern DATE_HEADER = Pattern.compile("(?i)(delivery ?)?(date|day)|dag|tag");

  private static final Pattern NAMED_MONTH_DATE =
      Pattern.compile(
          "(?<before>\\d\\d?)?[-. ]*(?<month>\\p{L}{3,})[-. ]*(?:(?<after>\\d\\d?),? )?(?<year>\\d{4})");

  private static final Pattern TITLE_DATE =
      Pattern.compile(
          "(?<![\\d.])(?:\\d{4}[-./]\\d\\d?[-./]\\d\\d?|\\d\\d?[-./]\\d\\d?[-./]\\d{4}|\\d\\d?[-. ]+\\p{L}{3,9}[-. ]+\\d{4}"
              + "|\\p{L}{3,9}\\.? \\d\\d?,? \\d{4})(?!\\d)");
  private static final List<Locale> LANGUAGES =
      Stream.of("en", "nl", "de").map(Locale::forLanguageTag).toList();

  private StatedDates() {}

  /** Refuses undated rows if the title, {@code valueColumn} or a date column names another date. */
  public static void checkDate(SeriesTable table, Column valueColumn, LocalDate expectedDate) {
    if (table.hasDates()) {
      return;
    }
    Stream<String> cells =
        table.columns().stream()
            .filter(column -> DATE_HEADER.matcher(column.header()).matches())
            .flatMap(column -> column.listValues(table.rows()).stream());
    for (String text : Stream.concat(Stream.of(valueColumn.getName()), cells).toList()) {
      List<LocalDate> readings = listReadings(text);
      if (!readings.isEmpty() && !readings.contains(expectedDate)) {
        throw InputErrors.createError(
            "the file names the date %s, expected %s; remove that date to apply the rows anyway"
                .formatted(InputErrors.quoteText(text), expectedDate));
      }
    }
    List<String> titleDates =
        TITLE_DATE
            .matcher(table.title())
            .results()
            .map(MatchResult::group)
            .filter(text -> !listReadings(text).isEmpty())
            .toList();
    if (!titleDates.isEmpty()
        && titleDates.stream().noneMatch(text -> listReadings(text).contains(expectedDate))) {
      throw InputErrors.createError(
          "the title names the date %s, expected %s; to apply the rows anyway, set the parameter title=ignore or the option --ignore-title"
              .formatted(InputErrors.quoteItems(titleDates), expectedDate));
    }
  }

  private static List<LocalDate> listReadings(String text) {
    String numericDate = findNumericDate(text).orElse(text);
    return TimeColumns.isDate(numericDate)
        ? Stream.of(DateOrder.values())
            .flatMap(order -> order.parseDate(numericDate).stream())
            .toList()
        : List.of();
  }

  /** Rewrites "12 Jan 2027" or "January 12, 2027" as 2027-1-12. */
  private static Optional<String> findNumericDate(String text) {
    Matcher date = NAMED_MONTH_DATE.matcher(text);
    if (!date.matches()) {
      return Optional.empty();
    }
    return Optional.ofNullable(date.group("before"))
        .or(() -> Optional.ofNullable(date.group("after")))
        .flatMap(
            day ->
                findMonth(date.group("month"))
                    .map(month -> date.group("year") + "-" + month.getValue() + "-" + day));
  }

  private static Optional<Month> findMonth(String name) {
    return Stream.of(Month.values())
        .filter(
            month ->
                LANGUAGES.stream()
                    .flatMap(
                        language ->
                            Stream.of(TextStyle.SHORT, TextStyle.FULL)
                                .map(style -> month.getDisplayName(style, language)))
                    .anyMatch(known -> known.replace(".", "").equalsIgnoreCase(name)))
        .findFirst();
  }
}
