package org.treeplan.node.series;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.series.TimeColumns.Period;

/**
 * A CSV table of time series: plans, prices, targets or limits.
 *
 * @param title the text above the header
 * @param footnotes the skipped text below the header, which may state a zone or a unit
 * @param timeHeaders the headers of the time columns, or of the index
 * @param columns all but the time columns
 * @param rows one per step
 * @param periods one per row, or empty if the table has no timestamps
 * @param costRow the row labelled {@code cost}
 */
public record SeriesTable(
    char delimiter,
    Notation notation,
    String title,
    String footnotes,
    String timeHeaders,
    List<Column> columns,
    List<CsvRow> rows,
    List<Period> periods,
    Optional<CsvRow> costRow) {

  /** Excludes the zone of a time, as in "exported at 10:00 UTC". */
  private static final Pattern UTC_MENTION = Pattern.compile("(?<!\\d )\\b(UTC|GMT)\\b");

  /** Elsewhere in a title, a word such as WEST is more likely a name than a zone. */
  private static final Pattern ZONE_STATEMENT = Pattern.compile("(?i)\\b(time|zeit|tijd).{0,30}");

  /** Only below such a header is a cell such as NT a zone, and not a tariff. */
  private static final Pattern ZONE_HEADER = Pattern.compile("(?i)zone");

  /** The unit in "battery 10 kWh" or "EUR/kWh" is not that of the columns. */
  private static final Pattern RATING_OR_RATE =
      Pattern.compile(
          "(?i)(?<![^ (])\\d\\d?([.,]\\d+)? ?k(wh?|va)\\b|((\\p{Sc}|\\b\\p{L}{2,3})/|per )[km]wh\\b");

  /** Other notes, such as "billed in kWh", are not about the columns. */
  private static final Pattern UNIT_STATEMENT =
      Pattern.compile(
          "(?i)\\b(values?|figures?|power|limits?|units?|waarden?|eenheid|werte?|angaben|einheit)\\b[^;\\n]*");

  /** A period changes the values without a refusal, so its note must say nothing else. */
  private static final Pattern PERIOD_STATEMENT =
      Pattern.compile(
          "(?im)(?:^|; )(?:# ?)?(?:all )?(?:values|figures|consumption|waarden|verbruik|werte|verbrauch|angaben)"
              + "(?: are)? in [km]?wh p(?:er|ro) [\\w -]{1,20}\\.?(?=$| ;)");

  /** When the file was written, which names neither the date of its rows nor a direction. */
  private static final Pattern CREATION_DATE =
      Pattern.compile("(?i)\\b(exported|generated|created)( on| at)?\\W+\\d+[-./]\\d+[-./]\\d+");

  public SeriesTable {
    title = notation.ignoresTitle() ? "" : CREATION_DATE.matcher(title).replaceAll("");
  }

  /** Returns the stated decimal separator, or infers it from the cells of {@code valueColumns}. */
  public DecimalSeparator resolveDecimalSeparator(List<Column> valueColumns) {
    return notation
        .decimal()
        .orElseGet(
            () ->
                DecimalSeparator.inferFrom(
                    Stream.concat(costRow.stream(), rows.stream())
                        .flatMap(row -> row.streamCells(valueColumns))
                        .toList(),
                    delimiter));
  }

  /**
   * Returns the unit in the header, else {@code requested}, else {@code defaultUnit}. Refuses a
   * unit that the file contradicts.
   */
  public Optional<SeriesUnit> resolveUnit(
      Column column, Optional<SeriesUnit> requested, Optional<SeriesUnit> defaultUnit) {
    Optional<SeriesUnit> stated = column.findHeaderUnit();
    SeriesUnit.refuseOtherUnit(column.header(), stated.isPresent(), joinNotes());
    if (stated.isPresent()) {
      stated.get().checkAgreement("the header", requested);
      return stated.map(
          unit ->
              unit.applyStatedPeriod(
                  column.header() + "\n" + joinMatches(PERIOD_STATEMENT, joinNotes())));
    }
    Optional<SeriesUnit> unit = requested.or(() -> defaultUnit);
    checkMentionedUnit("the title", title, requested, unit);
    checkMentionedUnit("a footnote", joinMatches(UNIT_STATEMENT, footnotes), requested, unit);
    return unit.map(
        resolved -> resolved.applyStatedPeriod(joinMatches(PERIOD_STATEMENT, joinNotes())));
  }

  private static String joinMatches(Pattern statement, String text) {
    return statement
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.joining("\n"));
  }

  private static void checkMentionedUnit(
      String source, String text, Optional<SeriesUnit> requested, Optional<SeriesUnit> unit) {
    Optional<SeriesUnit> mentioned = Column.findUnit(RATING_OR_RATE.matcher(text).replaceAll(""));
    if (mentioned.isPresent()
        && requested.isEmpty()
        && unit.isPresent()
        && !mentioned.equals(unit)) {
      throw InputErrors.createError(
          "the unit %s in %s contradicts the default unit %s; state the unit with the parameter unit or the option --cost-unit"
              .formatted(mentioned.get(), source, unit.get()));
    }
    mentioned.ifPresent(found -> found.checkAgreement(source, requested));
  }

  /**
   * Timestamps without a zone are local time. That is refused as ambiguous if the file mentions
   * UTC, or if they would also span {@code day} as UTC.
   */
  public Timeline createTimeline(DeliveryDay day) {
    checkMentionedZones(day);
    Supplier<Timeline> parser = () -> createTimeline(day.date(), day.timeZone());
    Timeline timeline =
        day.hasTransition()
            ? InputErrors.parseAt(day.date() + " has " + day.getSlotCount() + " slots", parser)
            : parser.get();
    int offsetSeconds = day.timeZone().getRules().getOffset(day.getStart()).getTotalSeconds();
    if (offsetSeconds != 0
        && findStatedZone().isEmpty()
        && listTimestamps().anyMatch(timestamp -> timestamp.offset().isEmpty())
        && (mentionsUtc() || timeline.spansDay(day, offsetSeconds))) {
      throw InputErrors.createError(
          "the timestamps have no UTC offset and may be in UTC or in "
              + day.timeZone()
              + "; state the zone with the parameter time_zone or the option --curve-time-zone");
    }
    return timeline;
  }

  /**
   * Refuses times that would be read as local although the file names a zone with another offset.
   */
  void checkMentionedZones(DeliveryDay day) {
    if (!periods.isEmpty()
        && (findStatedZone().isPresent()
            || listTimestamps().allMatch(timestamp -> timestamp.offset().isPresent()))) {
      return;
    }
    Stream<String> labels =
        columns.stream()
            .map(
                column ->
                    column.header()
                        + (ZONE_HEADER.matcher(column.header()).find() ? " " : "\n")
                        + rows.get(0).getCell(column.index()));
    String context =
        periods.isEmpty()
            ? ""
            : Stream.concat(Stream.of(joinNotes()), labels).collect(Collectors.joining("\n"));
    String statements =
        ZONE_STATEMENT
            .matcher(context)
            .results()
            .map(MatchResult::group)
            .filter(text -> !text.matches(".*\\d:\\d\\d.*"))
            .collect(Collectors.joining(" ; ", timeHeaders + " ; ", ""));

    Optional<String> foreignZone =
        ZoneNames.findZone(timeHeaders)
            .or(() -> ZoneNames.findRegion(context))
            .filter(zone -> ZoneNames.isForeignZone(zone, day))
            .map(ZoneId::getId)
            .or(() -> ZoneNames.findForeignAbbreviation(statements, day));
    if (foreignZone.isPresent()) {
      throw InputErrors.createError(
          "the file names the time zone %s, which differs from %s; %s"
              .formatted(
                  foreignZone.get(),
                  day.timeZone(),
                  periods.isEmpty()
                      ? "replace the index by times, such as 17:00"
                      : "state its IANA zone with the parameter time_zone or the option --curve-time-zone"));
    }
  }

  public SeriesTable withTitle(String newTitle) {
    return new SeriesTable(
        delimiter, notation, newTitle, footnotes, timeHeaders, columns, rows, periods, costRow);
  }

  SeriesTable filterRows(Predicate<CsvRow> isSelected) {
    return new SeriesTable(
        delimiter,
        notation,
        title,
        footnotes,
        timeHeaders,
        columns,
        rows.stream().filter(isSelected).toList(),
        periods.stream().filter(period -> isSelected.test(period.row())).toList(),
        costRow);
  }

  boolean hasIntervals() {
    return periods.stream()
        .anyMatch(period -> period.start().isPresent() && period.end().isPresent());
  }

  boolean hasDates() {
    return listTimestamps().anyMatch(timestamp -> timestamp.date().isPresent());
  }

  /** Returns whether two rows with the same timestamps differ in {@code column}. */
  boolean separatesDuplicates(Column column) {
    return periods.stream()
        .collect(
            Collectors.groupingBy(
                period -> List.of(period.start(), period.end()),
                Collectors.mapping(Period::row, Collectors.toList())))
        .values()
        .stream()
        .anyMatch(duplicates -> column.listValues(duplicates).size() > 1);
  }

  Timeline createTimeline(LocalDate date, ZoneId defaultZone) {
    return PeriodResolver.createTimeline(
        this, date, findStatedZone().orElse(defaultZone), defaultZone);
  }

  Optional<ZoneId> findStatedZone() {
    return periods.stream().findFirst().flatMap(Period::zone).or(notation::timeZone);
  }

  /** Returns the first timestamp of each row. */
  Stream<Timestamp> listTimestamps() {
    return periods.stream().map(Period::getFirstTimestamp);
  }

  private String joinNotes() {
    return footnotes.isEmpty() ? title : title + "\n" + footnotes;
  }

  private boolean mentionsUtc() {
    return Stream.concat(Stream.of(joinNotes()), rows.get(0).cells().stream())
        .anyMatch(UTC_MENTION.asPredicate());
  }
}
