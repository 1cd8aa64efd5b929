package org.treeplan.node.plans;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.series.DateOrder;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.SeriesUnit;

/**
 * The query parameters that state what a CSV submission leaves ambiguous.
 *
 * @param unit for columns whose header names none
 * @param declaresPlans whether each column of power or energy is one plan, as a cost row says too
 */
public record CsvOptions(Optional<SeriesUnit> unit, Notation notation, boolean declaresPlans) {
  public static final List<String> PARAMETER_NAMES =
      List.of("unit", "time_zone", "decimal", "date_order", "timestamps", "title", "columns");
  public static final CsvOptions NONE = parse(name -> null);

  /** {@code parameters} returns the value for a name, or null. */
  public static CsvOptions parse(Function<String, @Nullable String> parameters) {
    return new CsvOptions(
        Optional.ofNullable(parameters.apply("unit")).map(SeriesUnit::parse),
        new Notation(
            Optional.ofNullable(parameters.apply("time_zone")).map(CsvOptions::parseTimeZone),
            Optional.ofNullable(parameters.apply("decimal")).map(DecimalSeparator::parse),
            parseChoice(parameters, "date_order", "dmy", "mdy").map(DateOrder::valueOf),
            parseChoice(parameters, "timestamps", "start", "end")
                .map(Notation.StepBoundary::valueOf),
            parseChoice(parameters, "title", "ignore").isPresent(),
            /* appliesAllRows= */ false),
        parseChoice(parameters, "columns", "plans").isPresent());
  }

  /** Returns the value in upper case. */
  private static Optional<String> parseChoice(
      Function<String, @Nullable String> parameters, String name, String... choices) {
    String value = parameters.apply(name);
    if (value != null && !List.of(choices).contains(value.toLowerCase(Locale.ROOT))) {
      throw InputErrors.createError(
          "%s is %s, expected %s"
              .formatted(name, InputErrors.quoteText(value), String.join(" or ", choices)));
    }
    return Optional.ofNullable(value).map(text -> text.toUpperCase(Locale.ROOT));
  }

  private static ZoneId parseTimeZone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw InputErrors.createError(
          "time_zone is "
              + InputErrors.quoteText(name)
              + ", expected an IANA time zone, such as Europe/Amsterdam");
    }
  }
}
