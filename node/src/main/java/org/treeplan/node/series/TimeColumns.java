package org.treeplan.node.series;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The columns that say when a row applies. Their cells identify them, in any language; the headers
 * only tell a start from an end, and may name a time zone.
 */
final class TimeColumns {
  /** A row's timestamps, of which at least one is present, and the zone in their header. */
  record Period(
      CsvRow row, Optional<ZoneId> zone, Optional<Timestamp> start, Optional<Timestamp> end) {}

  private static final Pattern END_HEADER =
      Pattern.compile(
          "(?i)(?<!\\p{L})(end(e|ing|time|date|zeit|datum)?|eind\\p{L}*|to|till|until|stop|bis|tot|fin)(?!\\p{L})"
              + "|(?-i:\\p{Ll}(End|To)(?!\\p{Ll}))");
  private static final Pattern START_HEADER =
      Pattern.compile("(?iu)start|begin|début|(?<!\\p{L})(from|von|van)(?!\\p{L})|^time(stamp)?$");
  private static final Pattern DATE_HEADER = Pattern.compile("(?i)date|datum");
  private static final Pattern TIME_HEADER = Pattern.compile("(?i)time|date|datum|zeit|tijd|mtu");
  private static final Pattern ZONE =
      Pattern.compile("(?i)(UTC|GMT)([+-]\\d\\d?(:\\d\\d)?)?|(?<!\\p{L})(CES?T|MES?Z)(?!\\p{L})");
  private static final Pattern RANGE_SEPARATOR = Pattern.compile(" ?[-\u2013/] ?");
  private static final int MAX_RANGE_LENGTH = 80;

  private final List<Column> columns;
  private final Optional<Column> startTime;
  private final Optional<Column> endTime;
  private final Optional<Column> startDate;
  private final Optional<Column> endDate;
  private final Optional<ZoneId> timeZone;

  /** Finds the time columns among {@code allColumns} by the cells of {@code firstRow}. */
  TimeColumns(List<Column> allColumns, CsvRow firstRow) {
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
    startTime = selectColumn(isTime.and(isEnd.negate()));
    endTime = selectColumn(isTime.and(isEnd));
    startDate = selectColumn(isTime.negate().and(isEnd.negate()));
    endDate = selectColumn(isTime.negate().and(isEnd));
    timeZone = findTimeZone(startTime.or(() -> endTime).orElseThrow().header());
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

  /** Returns the time zone that the header names. Markets write CET for summer time too. */
  private static Optional<ZoneId> findTimeZone(String header) {
    Matcher zone = ZONE.matcher(header);
    if (!zone.find()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          ZoneId.of(zone.group(1) == null ? "CET" : zone.group().toUpperCase(Locale.ROOT)));
    } catch (DateTimeException e) {
      throw InputErrors.createError("the header's time zone " + zone.group() + " is invalid");
    }
  }

  Period parsePeriod(CsvRow row) {
    if (startTime.isEmpty()) {
      return new Period(
          row, timeZone, Optional.empty(), parseEnd(row, endDate.or(() -> startDate)));
    }
    List<String> range = splitRange(row.getCell(startTime.get().index()));
    return new Period(
        row,
        timeZone,
        Optional.of(parseTimestamp(range.get(0), row, startDate)),
        range.size() > 1
            ? Optional.of(parseTimestamp(range.get(1), row, endDate))
            : parseEnd(row, endDate));
  }

  private Optional<Timestamp> parseEnd(CsvRow row, Optional<Column> dateColumn) {
    return endTime.map(column -> parseTimestamp(row.getCell(column.index()), row, dateColumn));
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

  /** Of several columns with one role, prefers one named as the start, then one with a zone. */
  private Optional<Column> selectColumn(Predicate<Column> hasRole) {
    List<Column> candidates = columns.stream().filter(hasRole).toList();
    for (Pattern preference : List.of(START_HEADER, ZONE)) {
      candidates =
          Column.preferColumns(candidates, column -> preference.matcher(column.header()).find());
    }
    if (candidates.size() > 1) {
      throw InputErrors.createError(
          "columns %s and %s both hold times or dates; name them start and end, or remove one"
              .formatted(candidates.get(0).index() + 1, candidates.get(1).index() + 1));
    }
    return candidates.stream().findFirst();
  }
}
