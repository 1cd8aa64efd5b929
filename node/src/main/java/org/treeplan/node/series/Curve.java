package org.treeplan.node.series;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Prices, a target or a limit from a file, for any day that the file applies to. A file with dates
 * applies to those dates only. A file without dates follows the wall clock on every day.
 */
public final class Curve {
  private static final long SECONDS_PER_DAY = 86_400;

  /** The steps that a count of values may imply. Any other count indicates missing values. */
  private static final Set<Long> STEP_SECONDS = Set.of(300L, 600L, 900L, 1800L, 3600L);

  private final SeriesTable table;
  private final CurveSelection selection;
  private final CurveColumn column;
  private final UnreadColumns unreadColumns;
  private final Resampling resampling;

  /** Set for a load, whose intervals may omit periods. */
  private final Optional<GapPolicy> gapPolicy;

  /** How a period that no interval of a load covers is read. */
  public enum GapPolicy {
    REFUSE,
    ZERO
  }

  private Curve(
      SeriesTable table, CurveSelection selection, CurveColumn column, Resampling resampling) {
    this.table = table;
    this.selection = selection;
    this.column = column;
    this.resampling = resampling;
    gapPolicy = Optional.empty();
    unreadColumns = UnreadColumns.find(table, column.column(), selection);
    if (resampling.isLimit() && !table.notation().appliesAllRows()) {
      unreadColumns.refuseRowLabels(column);
    }
  }

  private Curve(Curve load, GapPolicy gapPolicy) {
    table = load.table;
    selection = load.selection;
    column = load.column;
    unreadColumns = load.unreadColumns;
    resampling = load.resampling;
    this.gapPolicy = Optional.of(gapPolicy);
  }

  /** Parses prices, which keep the file's unit. */
  public static Curve parsePrices(String text, Notation notation, CurveSelection selection) {
    SeriesTable table = selection.filterRows(parseTable(text, notation));
    return new Curve(table, selection, CurveColumn.selectPrices(table, selection), Resampling.MEAN);
  }

  /**
   * Parses power or energy as watts. A unit in the header must equal {@code requestedUnit}, and
   * overrides {@code defaultUnit}.
   */
  public static Curve parseWatts(
      String text,
      Notation notation,
      CurveSelection selection,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      Resampling resampling) {
    SeriesTable table = selection.filterRows(parseTable(text, notation));
    return new Curve(
        table,
        selection,
        CurveColumn.selectPower(table, selection, requestedUnit, defaultUnit, resampling),
        resampling);
  }

  /**
   * Returns this curve as the load of a node. Refuses a register, and labels that may name
   * production or restrict its rows.
   */
  public Curve toLoad(GapPolicy policy, String nodeId) {
    Optional<String> label = new LoadLabels(table, column.column()).findOtherFlowLabel();
    if (label.isPresent()) {
      throw InputErrors.createError(
          "the column is labelled %s and may hold production, but is read as load; replace that label by load, and write production as negative values, or for a title set --ignore-title"
              .formatted(InputErrors.quoteText(label.get())));
    }
    if (table.hasIntervals() && !table.notation().appliesAllRows()) {
      unreadColumns.refuseRowLabels(column);
    }
    boolean isEnergy = column.unit().orElseThrow().isEnergy();
    if (isEnergy) {
      MeterRegisters.refuseRegisterHeader(column.column());
    }
    refuseUnlessSelected(
        readHeaderWords(nodeId).findNonLoadWord().isPresent(), "may not be a load; name it load");
    refuseUnlessSelected(
        isEnergy && MeterRegisters.mayBeOneWayRegister(column.listNumbers(table.rows())),
        "may be cumulative meter readings; use their differences");
    return new Curve(this, policy);
  }

  /**
   * Returns this, unless it is a limit whose header has no unit and may name another quantity, such
   * as a current. {@code nodeId} is empty for the total.
   */
  public Curve requirePowerLimit(String nodeId) {
    refuseUnlessSelected(
        resampling.isLimit()
            && column.column().findHeaderUnit().isEmpty()
            && readHeaderWords(nodeId).findNonPowerLimitWord().isPresent(),
        "may not be a power; add a unit such as (kW) to its header");
    refuseUnlessSelected(
        resampling.isLimit() && readHeaderWords(nodeId).namesDifference(),
        "may be relative to the load, but a limit is absolute; convert it, use 'treeplan run --reduce'");
    return this;
  }

  private HeaderWords readHeaderWords(String nodeId) {
    return HeaderWords.parse(column.column().header()).omitWordsOf(nodeId);
  }

  private void refuseUnlessSelected(boolean isAmbiguous, String causeAndRemedy) {
    if (isAmbiguous && selection.columnName().isEmpty()) {
      throw InputErrors.createError(
          "the column %s %s, or confirm it with the file's --*-column option"
              .formatted(InputErrors.quoteText(column.column().header()), causeAndRemedy));
    }
  }

  /** Returns this, unless its header, title or labels assign it to a node outside {@code scope}. */
  public Curve requireNode(NodeScope scope) {
    scope.checkCurve(table, column.column(), unreadColumns.columns(), selection);
    return this;
  }

  /** Names the columns that have content but are not applied, if there are any. */
  public Optional<String> describeUnreadColumns() {
    return unreadColumns.describeColumns();
  }

  /** Names the blank cells of a limit, unless they only fill the steps between its values. */
  public Optional<String> describeBlankLimits() {
    List<String> lines =
        table.rows().stream().filter(column::isBlank).map(CsvRow::describeLine).toList();
    return resampling.isLimit()
            && !lines.isEmpty()
            && (table.hasIntervals() || lines.size() == table.rows().size())
        ? Optional.of("a blank sets no limit in " + InputErrors.quoteItems(lines))
        : Optional.empty();
  }

  /**
   * Returns the dates in the zone of {@code expectedDay} from the first row to the last, or an
   * empty list for a file without dates.
   */
  public List<LocalDate> listDates(DeliveryDay expectedDay) {
    ZoneId zone = expectedDay.timeZone();
    return table.hasDates()
        ? table.createTimeline(expectedDay.date(), zone).listDates(zone)
        : List.of();
  }

  /**
   * Returns the result of {@link #alignToDay}, unless dated rows continue past midnight. Then it
   * has one value per slot of the day's longest horizon, where prices and targets repeat by local
   * time after their last row; a node's load ends with that row. So has a wall-clock curve on a day
   * that skips an hour.
   */
  public double[] alignToHorizon(DeliveryDay day) {
    StatedDates.checkDate(table, column.column(), day.date());
    if (followsWallClock(day)) {
      return selectWallClockValues(day, Horizon.streamWallClockSlots(day));
    }
    double[] dayValues = alignToDay(day);
    if (!table.hasDates()) {
      return dayValues;
    }
    Timeline timeline = fillGaps(table.createTimeline(day), day);
    if (!resampling.isLimit()) {
      timeline =
          timeline.selectContiguousSteps(
              day, row -> row < 0 || column.column().hasNumber(table.rows().subList(row, row + 1)));
    }
    long lookaheadSeconds =
        Duration.between(new Horizon(day, 0).getEnd(), timeline.getEnd()).toSeconds();
    if (lookaheadSeconds < (resampling.isLimit() ? 1 : day.slotSeconds())) {
      return dayValues;
    }
    Horizon longest = Horizon.ofHours(day, Horizon.MAX_LOOKAHEAD_HOURS);
    Horizon stated =
        resampling.isLimit()
            ? longest
            : Horizon.ofSeconds(day, Math.min(lookaheadSeconds, SECONDS_PER_DAY));
    double[] values = timeline.resampleValues(stated, resampling, createReader(table.rows()));
    if (gapPolicy.isPresent()) {
      // The ledger continues a node's load with that of the next date.
      return values;
    }
    int[] daySlots = longest.mapToDaySlots();
    return IntStream.range(0, daySlots.length)
        .mapToDouble(slot -> values[slot < values.length ? slot : daySlots[slot]])
        .toArray();
  }

  /** Returns one value per slot of {@code day}. */
  public double[] alignToDay(DeliveryDay day) {
    return followsWallClock(day)
        ? selectWallClockValues(
            day, IntStream.range(0, day.getSlotCount()).map(day::getWallClockSlot))
        : resampleValues(day);
  }

  /** Returns whether the rows span 24 hours although {@code day} has a DST transition. */
  private boolean followsWallClock(DeliveryDay day) {
    return day.hasTransition()
        && !describesTransitionDay(day, DeliveryDay.computeDaySeconds(day.date(), day.timeZone()));
  }

  private double[] selectWallClockValues(DeliveryDay day, IntStream wallClockSlots) {
    double[] values = alignToWallClock(day);
    return wallClockSlots.mapToDouble(slot -> values[slot]).toArray();
  }

  /**
   * Returns one value per slot of 24 wall-clock hours, with the zone and slot length of {@code
   * day}. Refuses a file that does not apply to every day.
   */
  public double[] alignToWallClock(DeliveryDay day) {
    if (table.hasDates()) {
      List<LocalDate> dates = listDates(day);
      throw InputErrors.createError(
          "the rows are dated %s to %s, expected a file without dates, which applies to every day; 'treeplan inputs set' takes a dated file"
              .formatted(dates.get(0), dates.get(dates.size() - 1)));
    }
    table.checkMentionedZones(day);
    if (!isLocalTime(day)) {
      throw InputErrors.createError(
          "the times have their own zone or offset, expected local times in " + day.timeZone());
    }
    return resampleValues(
        new DeliveryDay(day.date(), ZoneOffset.UTC, day.slotSeconds()),
        () -> PeriodResolver.createTimeline(table, day.date(), ZoneOffset.UTC, ZoneOffset.UTC));
  }

  /** Returns {@code slotCount} values for plans without a calendar, which span one day. */
  public double[] alignToSlots(int slotCount) {
    if (table.periods().isEmpty()) {
      List<CsvRow> rows = selectRows(SECONDS_PER_DAY, slotCount);
      if (rows.size() == slotCount) {
        double slotSeconds = (double) SECONDS_PER_DAY / slotCount;
        return rows.stream().mapToDouble(row -> readValue(row, slotSeconds)).toArray();
      }
    }
    ZoneId zone =
        table
            .notation()
            .timeZone()
            .or(table::findStatedZone)
            .or(() -> table.listTimestamps().findFirst().flatMap(Timestamp::offset))
            .orElse(ZoneOffset.UTC);
    LocalDate date = table.hasDates() ? getOnlyDate(zone) : LocalDate.EPOCH;
    long daySeconds = DeliveryDay.computeDaySeconds(date, zone);
    if (daySeconds % slotCount != 0
        || (!impliesStep(daySeconds, slotCount) && table.rows().size() != slotCount)) {
      throw InputErrors.createError(
          "cannot resample a day of %s in %s to %s slots; expected one value per slot, without times"
              .formatted(Duration.ofSeconds(daySeconds), zone, slotCount));
    }
    // Without a calendar, the file's zone is the day's, whatever its name.
    return resampleValues(
        new DeliveryDay(date, zone, (int) (daySeconds / slotCount)),
        () -> table.createTimeline(date, zone));
  }

  private static SeriesTable parseTable(String text, Notation notation) {
    List<SeriesTable> tables = TimedTableParser.parseTables(text, notation);
    if (tables.size() > 1) {
      throw InputErrors.createError("found " + tables.size() + " header rows, expected one");
    }
    return tables.isEmpty() ? UntimedTableParser.parseTable(text, notation) : tables.get(0);
  }

  private LocalDate getOnlyDate(ZoneId zone) {
    List<LocalDate> dates = table.createTimeline(LocalDate.EPOCH, zone).listDates(zone);
    if (dates.size() > 1) {
      throw InputErrors.createError(
          "the rows are dated %s to %s in the zone %s, expected one day; remove the other rows, or set --curve-time-zone"
              .formatted(dates.get(0), dates.get(dates.size() - 1), zone));
    }
    return dates.get(0);
  }

  /** Compares the offsets in both seasons, since CET and Europe/Amsterdam differ only in name. */
  private boolean isLocalTime(DeliveryDay day) {
    ZoneId zone = table.findStatedZone().orElse(day.timeZone());
    return table.listTimestamps().allMatch(timestamp -> timestamp.offset().isEmpty())
        && IntStream.of(0, 6)
            .mapToObj(day.date()::plusMonths)
            .allMatch(date -> date.atStartOfDay(zone).isEqual(date.atStartOfDay(day.timeZone())));
  }

  /** Returns whether the rows are those of the DST day itself, and not of 24 wall-clock hours. */
  private boolean describesTransitionDay(DeliveryDay day, long daySeconds) {
    if (table.periods().isEmpty()) {
      int wallClockSlotCount = (int) (SECONDS_PER_DAY / day.slotSeconds());
      boolean fitsWallClock = findRows(SECONDS_PER_DAY, wallClockSlotCount).isPresent();
      if (fitsWallClock && findRows(daySeconds, day.getSlotCount()).isPresent()) {
        throw InputErrors.createError(
            "the blank rows leave it ambiguous whether the values span PT24H or the %s of %s; add a time column"
                .formatted(Duration.ofSeconds(daySeconds), day.date()));
      }
      return !fitsWallClock;
    }
    return table.hasDates() || !isLocalTime(day) || impliesStep(daySeconds, table.rows().size());
  }

  private double[] resampleValues(DeliveryDay day) {
    if (table.periods().isEmpty()) {
      table.checkMentionedZones(day);
    }
    return resampleValues(day, () -> table.createTimeline(day));
  }

  private double[] resampleValues(DeliveryDay day, Supplier<Timeline> timestamps) {
    long daySeconds = DeliveryDay.computeDaySeconds(day.date(), day.timeZone());
    boolean isTimed = !table.periods().isEmpty();
    List<CsvRow> rows = isTimed ? table.rows() : selectRows(daySeconds, day.getSlotCount());
    if (!isTimed) {
      checkIndexStep(rows, daySeconds, day.getSlotCount());
    }
    try {
      Timeline timeline =
          isTimed
              ? fillGaps(timestamps.get(), day)
              : Timeline.divideEvenly(day.getStart(), Duration.ofSeconds(daySeconds), rows.size());
      return timeline.resampleValues(day, resampling, createReader(rows));
    } catch (RefusedException e) {
      throw unreadColumns.explainDuplicates(e);
    }
  }

  /**
   * Applies {@link #gapPolicy}, unless all of {@code day} is a gap, which indicates another date.
   */
  private Timeline fillGaps(Timeline timeline, DeliveryDay day) {
    if (gapPolicy.isEmpty() || !table.hasIntervals()) {
      return timeline;
    }
    Instant dayEnd = new Horizon(day, 0).getEnd();
    List<Timeline.Step> gaps = timeline.listGaps(day.getStart(), dayEnd);
    if (gaps.isEmpty() || gaps.get(0).equals(new Timeline.Step(-1, day.getStart(), dayEnd))) {
      return timeline;
    }
    if (gapPolicy.get() == GapPolicy.REFUSE) {
      throw InputErrors.createError(
          "no row covers %s to %s; add one, or set --other-load-zero-gaps if the load is 0 W outside the rows"
              .formatted(
                  LocalTime.ofInstant(gaps.get(0).start(), day.timeZone()),
                  LocalTime.ofInstant(gaps.get(0).end(), day.timeZone())));
    }
    return Timeline.fromSteps(Stream.concat(timeline.listSteps().stream(), gaps.stream()).toList());
  }

  private Timeline.ValueReader createReader(List<CsvRow> rows) {
    return (row, stepSeconds) -> row < 0 ? 0 : readValue(rows.get(row), stepSeconds);
  }

  /**
   * Refuses to compress {@code rows} into one day if their index may count hours or slots past it.
   */
  private void checkIndexStep(List<CsvRow> rows, long daySeconds, int slotCount) {
    for (Column index : table.columns()) {
      if (index.equals(column.column())
          || index.header().isEmpty()
          || index.findIndexViolation(rows).isPresent()) {
        continue;
      }
      long expectedCount =
          index.countsHours() ? Duration.ofSeconds(daySeconds).toHours() : slotCount;
      boolean mayIncludeLookahead = rows.size() > slotCount && rows.size() <= 2 * slotCount;
      if (index.countsHours() ? rows.size() != expectedCount : mayIncludeLookahead) {
        throw InputErrors.createError(
            "the column %s counts %s rows, expected %s for one day; for another step or a longer period, replace it by timestamps"
                .formatted(InputErrors.quoteText(index.header()), rows.size(), expectedCount));
      }
    }
  }

  private double readValue(CsvRow row, double stepSeconds) {
    return resampling.isLimit() && column.isBlank(row)
        ? resampling.getIdentity()
        : column.readValue(row, stepSeconds);
  }

  private List<CsvRow> selectRows(long daySeconds, int slotCount) {
    long valueCount = table.rows().stream().filter(CsvRow::hasContent).count();
    return findRows(daySeconds, slotCount)
        .orElseThrow(
            () ->
                InputErrors.createError(
                    "found %s values and %s blanks, expected %s in all%s"
                        .formatted(
                            valueCount,
                            table.rows().size() - valueCount,
                            slotCount,
                            impliesStep(daySeconds, slotCount)
                                ? ", or one per 5, 10, 15, 30 or 60 minutes of the day"
                                : "")));
  }

  /**
   * Returns the rows of a table without timestamps if they divide the day. Blank rows count as
   * steps, and are dropped only where that cannot move a value to another time.
   */
  private Optional<List<CsvRow>> findRows(long daySeconds, int slotCount) {
    List<CsvRow> rows = table.rows();
    List<CsvRow> filledRows = rows.stream().filter(CsvRow::hasContent).toList();
    boolean hasOnlyTrailingBlanks = rows.subList(0, filledRows.size()).equals(filledRows);
    boolean canDropBlanks =
        filledRows.size() == slotCount
            || filledRows.size() == rows.size() - 1
            || (hasOnlyTrailingBlanks && !resampling.isLimit());
    return Stream.of(rows, canDropBlanks ? filledRows : rows)
        .filter(
            candidate ->
                candidate.size() == slotCount
                    || (impliesStep(daySeconds, candidate.size())
                        && impliesStep(daySeconds, slotCount)))
        .findFirst();
  }

  private static boolean impliesStep(long daySeconds, int count) {
    return daySeconds % count == 0 && STEP_SECONDS.contains(daySeconds / count);
  }
}
