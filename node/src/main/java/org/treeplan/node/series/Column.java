package org.treeplan.node.series;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A column of values, and what its header says about them.
 *
 * @param hasSharedUnit whether the unit in {@code header} is from a column of units
 */
public record Column(int index, String header, boolean hasSharedUnit) {
  /** What a header names. */
  public enum Quantity {
    /** It has a unit of power or energy. */
    POWER,
    PRICE,
    /** Another measurement, an index or an annotation. */
    OTHER,
    UNSPECIFIED
  }

  /** The placeholder in a row of units. */
  static final String NO_UNIT = "-";

  /**
   * Includes units that {@link SeriesUnit} refuses, so that they are not taken for a name, and
   * spellings such as "k Wh" and "kW h", so that no part of them is taken for the unit.
   */
  private static final String UNIT =
      "((?:[kmg][ _]?)?w(?:[ _·-]?h)?(?:/\\w+)?|[km]va|watts?|amps|amp[eè]res?|(?-i:(?<=in |limit[ _]|current[ _])k?A))";

  private static final String WORD_START = "(?<![\\p{L}\\d])";
  private static final String WORD_END = "(?![\\p{L}\\d])";
  private static final String CURRENCY = "(?:eur|euro|ct|cents?|chf|gbp|usd|[dns][eko]k|pln|czk)";
  private static final String PRICE_NAME = "\\p{L}*(?:prices?|preise?|prijs|prix|tarie?ff?)";
  private static final String OTHER_NAME = "temperatu+re?|soc|co2|voltage|irradiance";

  /** By precedence: in brackets, at the end, or anywhere but in a rating such as "11 kW". */
  private static final List<Pattern> UNIT_POSITIONS =
      List.of(
          Pattern.compile("(?i)[(\\[] ?(?:in )?" + UNIT + " ?[)\\]]"),
          Pattern.compile("(?i)(?:^|_| in |(?<!/) | / )" + UNIT + "$"),
          Pattern.compile(
              "(?i)(?<!\\d )" + WORD_START + "(?!w" + WORD_END + ")" + UNIT + WORD_END));

  /** Excludes a plan's name with an amount or a unit of power, as in "save €2" or "ct_kw". */
  private static final Pattern PRICE_UNIT =
      Pattern.compile(
          "(?i)(?<!\\d ?)(?:\\p{Sc}|%s%s%s)(?! ?\\d|.*[ _][km]?w$)"
              .formatted(WORD_START, CURRENCY, WORD_END));

  /** Any amount per energy is a price, whatever its currency, unless it is an emission. */
  private static final Pattern PER_ENERGY =
      Pattern.compile(
          "(?i)(?:[(\\[][^)\\]]*/ ?|\\b(?:k?g|co2\\w{0,2}|[cp]) ?/ ?|(?:per|pro)[ _])[km] ?wh");

  private static final Pattern EMISSION =
      Pattern.compile("(?i)co2|carbon|emissi|(?<!\\p{L})(?:k?g|t|lbs?)(?: ?/|[ _]p)");
  private static final Pattern OTHER_UNIT =
      Pattern.compile("(?i)[(\\[](?:%|°[cf]?|hz|m3|w/m2|[km]?varh?)[)\\]]");
  private static final Pattern PRICE_HEADER =
      Pattern.compile(
          "(?i)" + PRICE_NAME + "(?:" + CURRENCY + "|(?: ?/ ?|[ _]p(?:er|ro)[ _])[km]wh)?");
  private static final Pattern HOUR_HEADER = Pattern.compile("(?i)hour|uur|stunde");
  private static final Pattern HOUR_WORD =
      Pattern.compile("(?i)(?:(?!.*(?:hal[fbv]|quarter|\\d)).*[ _])?(?:" + HOUR_HEADER + ")");
  private static final Pattern INDEX_HEADER =
      Pattern.compile(HOUR_HEADER + "|slot|index|#|nr\\.?|period|position|isp|ptu");
  private static final Pattern PERIOD_WORD =
      Pattern.compile(
          "(?i)(?<!\\p{L})(hours?|slots?|(week)?days?|months?|seasons?|summer|winter|period)(?!\\p{L})");
  private static final Pattern NOTE_HEADER =
      Pattern.compile(
          "(?i)notes?|comments?|remarks?|reasons?|descriptions?|opmerking(en)?|bemerkung(en)?");
  private static final Pattern OTHER_HEADER =
      Pattern.compile(NOTE_HEADER + "|quality|status|ean(.?code)?|meter.?(id|nr)|" + OTHER_NAME);
  private static final Pattern OTHER_WORD =
      Pattern.compile(
          "(?i)%s(?:%s|%s|temp|costs?|kosten)%s"
              .formatted(WORD_START, PRICE_NAME, OTHER_NAME, WORD_END));
  private static final Pattern UNIT_CELL =
      Pattern.compile("(?i)[(\\[]?(?:(?:\\p{Sc}|" + CURRENCY + ") ?/ ?)?" + UNIT + "[)\\]]?");

  private static final Pattern CURRENCY_CELL =
      Pattern.compile("(?i)[(\\[]?(?:\\p{Sc}|" + CURRENCY + ")[)\\]]?");

  /** The last word of a camel-case header, as in "CapacityMW". */
  private static final Pattern UNIT_SUFFIX = Pattern.compile("(?<=\\p{Ll})[kKM][wW][hH]?$");

  /** A cell that stands for a missing or invalid number. */
  static final Pattern INVALID_VALUE =
      Pattern.compile("(?i)[-+]?(nan|inf(inity)?|null|n/[ae]|#\\S+|[^\\p{L}]+)");

  /** Bounds the time that the patterns take. */
  private static final int MAX_HEADER_LENGTH = 1000;

  /** Bounds the work per row: a submission's 256 plans, and as many other columns. */
  private static final int MAX_COLUMN_COUNT = 512;

  public Column {
    if (header.length() > MAX_HEADER_LENGTH) {
      throw InputErrors.createError(
          "the header of column %s has %s characters, expected at most %s"
              .formatted(index + 1, header.length(), MAX_HEADER_LENGTH));
    }
  }

  public Column(int index, String header) {
    this(index, header, false);
  }

  /** Returns the columns of {@code header}, or without one, unnamed columns for {@code rows}. */
  static List<Column> listColumns(Optional<CsvRow> header, List<CsvRow> rows) {
    int columnCount =
        header.map(List::of).orElse(rows).stream()
            .mapToInt(row -> row.cells().size())
            .max()
            .orElse(0);
    if (columnCount > MAX_COLUMN_COUNT) {
      throw InputErrors.createError(
          "found " + columnCount + " columns, expected at most " + MAX_COLUMN_COUNT);
    }
    return IntStream.range(0, columnCount)
        .mapToObj(index -> new Column(index, header.map(row -> row.getCell(index)).orElse("")))
        .toList();
  }

  /** Returns the {@code columns} that match {@code isPreferred}, or all if none does. */
  static List<Column> preferColumns(List<Column> columns, Predicate<Column> isPreferred) {
    List<Column> preferred = columns.stream().filter(isPreferred).toList();
    return preferred.isEmpty() ? columns : preferred;
  }

  public Quantity getQuantity() {
    String text = normalizeText(header);
    if (UNIT_POSITIONS.get(0).matcher(text).find()) {
      return Quantity.POWER;
    }
    if (PRICE_UNIT.matcher(text).find() || PRICE_HEADER.matcher(text).matches()) {
      return Quantity.PRICE;
    }
    if (PER_ENERGY.matcher(text).find()) {
      return EMISSION.matcher(text).find() ? Quantity.OTHER : Quantity.PRICE;
    }
    if (OTHER_UNIT.matcher(text).find() || OTHER_HEADER.matcher(text).matches() || isIndex()) {
      return Quantity.OTHER;
    }
    return matchUnit(text).isPresent() ? Quantity.POWER : Quantity.UNSPECIFIED;
  }

  /** Returns whether the header contains a word such as "price", as a plan's name also may. */
  public boolean mentionsOtherQuantity() {
    if (!UNIT_SUFFIX.matcher(header).find()) {
      return OTHER_WORD.matcher(header).find();
    }
    // The unit at the end of "pricePerKWh" is not that of the values.
    String words = header.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})", " ");
    return OTHER_WORD.matcher(words).find() || PER_ENERGY.matcher(words).find();
  }

  /** Returns whether the header or a cell in {@code rows} names a time, a date or a season. */
  public boolean statesPeriod(List<CsvRow> rows) {
    return PERIOD_WORD.matcher(header).find()
        || TimeColumns.isTimeHeader(header)
        || listValues(rows).stream()
            .anyMatch(cell -> TimeColumns.isTime(cell) || TimeColumns.isDate(cell));
  }

  boolean hasOwnUnit() {
    return !hasSharedUnit
        && (List.of(Quantity.POWER, Quantity.PRICE).contains(getQuantity())
            || OTHER_UNIT.matcher(header).find());
  }

  public boolean hasContent(List<CsvRow> rows) {
    return rows.stream().anyMatch(row -> !row.getCell(index).isEmpty());
  }

  /** Returns whether each cell in {@code rows} is empty or a placeholder such as "n/a". */
  boolean isBlank(List<CsvRow> rows) {
    return listValues(rows).stream()
        .allMatch(
            cell ->
                cell.isEmpty()
                    || (INVALID_VALUE.matcher(cell).matches()
                        && cell.chars().noneMatch(Character::isDigit)));
  }

  boolean isNote() {
    return NOTE_HEADER.matcher(header).matches();
  }

  boolean mentionsNote() {
    return NOTE_HEADER.matcher(header).find();
  }

  /** Excludes "half hour" and "quarter hour". */
  boolean countsHours() {
    return HOUR_WORD.matcher(header).lookingAt();
  }

  boolean isIndex() {
    return INDEX_HEADER.matcher(header).matches();
  }

  /** Returns whether this is the index column of a data frame. */
  boolean isUnnamedIndex(List<CsvRow> rows) {
    return index == 0 && header.isEmpty() && findIndexViolation(rows).isEmpty();
  }

  /** Returns the first of {@code rows} at which this column does not count up from 0 or 1. */
  Optional<CsvRow> findIndexViolation(List<CsvRow> rows) {
    int firstIndex = rows.get(0).getCell(index).matches("0*1(\\.0+)?") ? 1 : 0;
    return IntStream.range(0, rows.size())
        .filter(
            row -> !rows.get(row).getCell(index).matches("0*" + (firstIndex + row) + "(\\.0+)?"))
        .mapToObj(rows::get)
        .findFirst();
  }

  public boolean hasNumber(List<CsvRow> rows) {
    return rows.stream()
        .anyMatch(row -> DecimalSeparator.isNumberInAnyNotation(row.getCell(index)));
  }

  /** Returns the distinct cells of this column in {@code rows}. */
  List<String> listValues(List<CsvRow> rows) {
    return rows.stream().map(row -> row.getCell(index)).distinct().toList();
  }

  public static String quoteHeaders(List<Column> columns) {
    return InputErrors.quoteItems(columns.stream().map(Column::header).toList());
  }

  /** Returns the header without its unit. */
  public String getName() {
    return matchUnit(header)
        .map(unit -> header.substring(0, unit.start()).strip() + header.substring(unit.end()))
        .orElse(header)
        .strip();
  }

  /** Returns the unit of power or energy that a header or a title names. */
  static Optional<SeriesUnit> findUnit(String text) {
    return matchUnit(normalizeText(text))
        .map(
            unit ->
                SeriesUnit.parse(
                    unit.group(1).replaceAll("[ _·-]", "").replaceFirst("(?i)watts?", "W")));
  }

  /** Returns the unit in the header of a column that is known to hold power or energy. */
  Optional<SeriesUnit> findHeaderUnit() {
    return findUnit(header)
        .or(
            () ->
                UNIT_SUFFIX
                    .matcher(header)
                    .results()
                    .findFirst()
                    .map(unit -> SeriesUnit.parse(unit.group().toUpperCase(Locale.ROOT))));
  }

  /** Returns whether {@code cell} holds nothing but a unit of power, energy or price. */
  static boolean isUnit(String cell) {
    return UNIT_CELL.matcher(cell).matches();
  }

  static boolean isCurrency(String cell) {
    return CURRENCY_CELL.matcher(cell).matches();
  }

  /** Appends {@code unit}, from a row or a column of units, to the header. */
  Column withUnit(String unit) {
    String symbol = unit.replaceAll("[()\\[\\]]", "");
    if (getQuantity() == Quantity.POWER) {
      if (isUnit(symbol) && !findUnit(symbol).equals(findUnit(header))) {
        throw InputErrors.createError(
            "the unit %s contradicts the header %s"
                .formatted(symbol, InputErrors.quoteText(header)));
      }
      return this;
    }
    return symbol.isEmpty() || symbol.equals(NO_UNIT)
        ? this
        : new Column(index, header + " (" + symbol + ")");
  }

  private static Optional<Matcher> matchUnit(String text) {
    return UNIT_POSITIONS.stream()
        .map(position -> position.matcher(text))
        .filter(Matcher::find)
        .findFirst();
  }

  private static String normalizeText(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC);
  }
}
