package org.treeplan.node.series;

import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.treeplan.node.series.Notation.StepBoundary;

/**
 * The columns that say when a row applies. Their cells identify them, in any language; the headers
 * only tell a start from an end, and may name a time zone.
 */
final class TimeColumns {
  /**
   * A row's timestamps, of which at least one is present, and the zone in their header.
   *
   * @param hasDateRange whether the start's and the end's date are in columns of their own
   */
  record Period(
      CsvRow row,
      Optional<ZoneId> zone,
      Optional<Timestamp> start,
      Optional<Timestamp> end,
      boolean hasDateRange) {
    Timestamp getFirstTimestamp() {
      return start.or(() -> end).orElseThrow();
    }
  }

  /**
   * A word ends at a character other than a letter, or where camel case starts the next. A lone
   * capital, as in "ToU", starts none.
   */
  private static final String WORD_BOUNDARY =
      "(?:(?<!\\p{L})|(?!\\p{L})|(?-i:(?<=\\p{Ll})(?=\\p{Lu}{2})|(?=\\p{Lu}\\p{Ll})))";

  private static final Pattern END_HEADER =
      Pattern.compile(
          "(?i)"
              + WORD_BOUNDARY
              + "(end(e|ing|time|date|zeit|datum){0,2}|eind\\p{L}*|to|till|until|stop|bis|tot|fin)"
              + WORD_BOUNDARY);
  private static final Pattern START_WORD =
      Pattern.compile("(?iu)start|begin|début|(?<!\\p{L})(from|von|van)(?!\\p{L})");
  private static final Pattern START_HEADER = Pattern.compile(START_WORD + "|^time(stamp)?$");

  /** A header of only these words, and of a zone, is that of the steps' starts. */
  private static final Pattern NEUTRAL_HEADER =
      Pattern.compile(
          "(?i)(?:\\P{L}|date|time|stamp|datum|uhr|zeit|punkt|stempel|tijd|stip|hour|uur|stunde|of|day"
              + "|lo[ck]a+le?|mtu|ts|slot|period|interval|unnamed|utc|gmt|ces?t|(?:africa|america|asia|australia|europe)/\\w++)*+");

  private static final Pattern DATE_HEADER = Pattern.compile("(?i)date|datum");
  private static final Pattern TIME_HEADER = Pattern.compile("(?i)time|date|datum|zeit|tijd|mtu");
  private static final Pattern RANGE_SEPARATOR = Pattern.compile(" ?[-\u2013/] ?");
  private static final int MAX_RANGE_LENGTH = 80;

  private final List<Column> columns;
  private final Optional<Column> startTime;
  private final Optional<Column> endTime;
  private final Optional<Column> startDate;
  private final Optional<Column> endDate;
  private final List<String> headers;
  private final Optional<String> unknownHeader;
  private final Optional<ZoneId> timeZone;

  /** Finds the time columns among {@code allColumns} by the cells of {@code firstRow}. */
  TimeColumns(List<Column> allColumns, CsvRow firstRow, Optional<StepBoundary> boundary) {
    Predicate<Column> isTime = column -> isTime(firstRow.getCell(column.index()));
    Predicate<Column> isDate =
        column ->
            isDate(firstRow.getCell(column.index()))
                || DATE_HEADER.matcher(column.header()).matches();
    Predicate<Column> isEnd =
        column ->
            END_HEADER.matcher(column.header()).find()
                && !START_HEADER.matcher(column.header()).find();
    columns = allColumns.stream().filter(isTime.or(isDate)).toList();
    Optional<Column> start = selectColumn(isTime.and(isEnd.negate()));
    Optional<Column> end = selectColumn(isTime.and(isEnd));
    Optional<Column> unmarked =
        start.filter(
            column ->
                end.isEmpty()
                    && !START_WORD.matcher(column.header()).find()
                    && splitRange(firstRow.getCell(column.index())).size() == 1);
    boolean marksEnds = unmarked.isPresent() && boundary.equals(Optional.of(StepBoundary.END));
    startTime = marksEnds ? Optional.empty() : start;
    endTime = marksEnds ? start : end;
    unknownHeader =
        unmarked
            .map(Column::header)
            .filter(header -> boundary.isEmpty() && !NEUTRAL_HEADER.matcher(header).matches());
    startDate = selectColumn(isTime.negate().and(isEnd.negate()));
    endDate = selectColumn(isTime.negate().and(isEnd));
    String firstTime = firstRow.getCell(startTime.or(() -> endTime).orElseThrow().index());
    headers =
        (Timestamp.DATE.matcher(firstTime).lookingAt()
                    || startTime
                        .filter(column -> column.header().matches("(?i).*lo[ck]a+l.*"))
                        .isPresent()
                ? Stream.of(startTime, endTime)
                : Stream.of(startTime, endTime, startDate, endDate))
            .flatMap(Optional::stream)
            .map(Column::header)
            .toList();
    timeZone = findTimeZone(headers);
  }

  /** Returns whether {@code cell} is a timestamp or a range of two. */
  static boolean isTime(String cell) {
    return cell.contains(":") && Timestamp.isTimestamp(splitRange(cell).get(0));
  }

  static boolean isDate(String cell) {
    return Timestamp.DATE.matcher(cell).matches();
  }

  static boolean isTimeHeader(String header) {
    return Stream.of(TIME_HEADER, START_HEADER, END_HEADER)
        .anyMatch(name -> name.matcher(header).find());
  }

  boolean containsColumn(Column column) {
    return columns.contains(column);
  }

  /** Returns the headers of the columns from which times and dates are read. */
  String joinHeaders() {
    return String.join(" ; ", headers);
  }

  private static Optional<ZoneId> findTimeZone(List<String> headers) {
    List<ZoneId> zones =
        headers.stream().map(ZoneNames::findZone).flatMap(Optional::stream).distinct().toList();
    if (zones.size() > 1) {
      throw InputErrors.createError(
          "the headers %s name the time zones %s, expected one; put the UTC offsets in the cells instead"
              .formatted(InputErrors.quoteItems(headers), zones));
    }
    return zones.stream().findFirst();
  }

  /** An unknown header may name the end, unless the rows ascend from 00:00 to the last step. */
  List<Period> parsePeriods(List<CsvRow> rows) {
    List<Period> periods =
        rows.stream()
            .map(row -> InputErrors.parseAt(row.describeLine(), () -> parsePeriod(row)))
            .toList();
    List<Duration> times =
        periods.stream().map(period -> period.getFirstTimestamp().time()).toList();
    boolean spansWholeDays =
        times.size() > 1
            && times.get(0).isZero()
            && times.get(1).plus(times.get(times.size() - 1)).equals(Duration.ofDays(1))
            && times.get(1).toHours() <= 1;
    if (unknownHeader.isPresent() && !spansWholeDays) {
      throw InputErrors.createError(
          "the column %s may hold the starts or the ends of the steps; set the parameter timestamps or the option --timestamps to start or end"
              .formatted(InputErrors.quoteText(unknownHeader.get())));
    }
    return periods;
  }

  private Period parsePeriod(CsvRow row) {
    Optional<String> endCell = endTime.map(column -> row.getCell(column.index()));
    if (startTime.isEmpty()) {
      return new Period(
          row,
          timeZone,
          Optional.empty(),
          endCell.map(cell -> parseTimestamp(cell, row, endDate.or(() -> startDate))),
          false);
    }
    List<String> range = splitRange(row.getCell(startTime.get().index()));
    Timestamp start = parseTimestamp(range.get(0), row, startDate);
    Optional<String> endText = range.size() > 1 ? Optional.of(range.get(1)) : endCell;
    if (endText.isEmpty()) {
      return new Period(row, timeZone, Optional.of(start), Optional.empty(), false);
    }
    Timestamp end = parseTimestamp(endText.get(), row, endDate);
    if (Timestamp.hasAmPm(range.get(0)) != Timestamp.hasAmPm(endText.get())) {
      checkOmittedAmPm(start, end, Timestamp.hasAmPm(range.get(0)) ? end : start);
    }
    // A zone after the end, as in "17:00 - 20:00 UTC", applies to the whole period.
    return new Period(
        row,
        timeZone,
        Optional.of(new Timestamp(start.date(), start.time(), start.offset().or(end::offset))),
        Optional.of(end),
        endDate.isPresent() && !Timestamp.DATE.matcher(endText.get()).lookingAt());
  }

  /** Refuses a period that would be 12 hours shorter with another reading of {@code unmarked}. */
  private static void checkOmittedAmPm(Timestamp start, Timestamp end, Timestamp unmarked) {
    long hour = unmarked.time().toHours();
    if (hour >= 1
        && hour <= 12
        && LocalTime.MIDNIGHT.plus(end.time()).minus(start.time()).isAfter(LocalTime.NOON)) {
      throw InputErrors.createError(
          "only one of the start and the end has AM or PM; add it to both, or write 24-hour times");
    }
  }

  private static Timestamp parseTimestamp(String text, CsvRow row, Optional<Column> dateColumn) {
    Timestamp timestamp = Timestamp.parse(text);
    return new Timestamp(
        timestamp.date().or(() -> dateColumn.map(column -> row.getCell(column.index()))),
        timestamp.time(),
        timestamp.offset());
  }

  /** {@code 00:00-01:00} is a range, but after a date {@code -01:00} is a UTC offset. */
  private static List<String> splitRange(String cell) {
    boolean isDatedTimestamp =
        Timestamp.DATE.matcher(cell).lookingAt() && Timestamp.isTimestamp(cell);
    Matcher separator = RANGE_SEPARATOR.matcher(cell);
    while (!isDatedTimestamp && cell.length() <= MAX_RANGE_LENGTH && separator.find()) {
      List<String> range =
          List.of(cell.substring(0, separator.start()), cell.substring(separator.end()));
      if (range.stream().allMatch(Timestamp::isTimestamp)) {
        return range;
      }
    }
    return List.of(cell);
  }

  /**
   * Of several columns with one role, prefers one named as the start, then one with a zone, then
   * UTC to a region.
   */
  private Optional<Column> selectColumn(Predicate<Column> hasRole) {
    List<Column> candidates = columns.stream().filter(hasRole).toList();
    candidates =
        Column.preferColumns(candidates, column -> START_HEADER.matcher(column.header()).find());
    candidates =
        Column.preferColumns(candidates, column -> ZoneNames.findZone(column.header()).isPresent());
    candidates =
        Column.preferColumns(candidates, column -> ZoneNames.findRegion(column.header()).isEmpty());
    if (candidates.size() > 1) {
      throw InputErrors.createError(
          "columns %s and %s both hold times or dates; name them start and end, or remove one"
              .formatted(candidates.get(0).index() + 1, candidates.get(1).index() + 1));
    }
    return candidates.stream().findFirst();
  }
}
