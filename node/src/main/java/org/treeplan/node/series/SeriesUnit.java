package org.treeplan.node.series;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The unit of a time series: {@code watts} of mean power, or as many watt-hours per step.
 *
 * @param periodSeconds replaces the step, if the file states a period for its energy
 */
public record SeriesUnit(double watts, boolean isEnergy, OptionalDouble periodSeconds) {
  private static final double SECONDS_PER_HOUR = 3600;
  private static final double SECONDS_PER_MINUTE = 60;

  /** Excludes a rating in a name, as in "7 kWh per hour". */
  private static final Pattern STATED_PERIOD =
      Pattern.compile(
          "(?i)(?<![\\p{L}\\d]|\\d )[km]?wh[)\\]]?[ _]p(?:er|ro)[ _](?:(?<minutes>[1-9]\\d?)[ _-]?min"
              + "|(?<quarter>quarter|kwartier|viertelstunde)|(?<half>half[ _-]?(?:hour|uur)|halbe stunde)"
              + "|(?:1 ?)?(?:h|hr|hour|uur|stunde)(?!\\p{L}))");

  /** Text in brackets, which is a unit unless the header has another. */
  private static final Pattern BRACKETS = Pattern.compile("[(\\[][^)\\]]+[)\\]]");

  private static final Pattern PER_PHASE =
      Pattern.compile("(?i)(?:(?<!\\p{L})(?:per|pro|je)|/)[ _-]?(?:ph|f)ase");

  /** A value per anything but a step is not the total. */
  private static final Pattern PER_ITEM =
      Pattern.compile(
          PER_PHASE
              + "|(?<!\\p{L})(?:per|pro|je)[ _-](?!(?:hr?|hour|uur|stunde|quarter|kwartier|viertelstunde"
              + "|half|halbe|step|slot|interval|period|ptu|isp|time)(?:hour|uur|step|slot)?(?!\\p{L}))\\p{L}+");

  public SeriesUnit(double watts, boolean isEnergy) {
    this(watts, isEnergy, OptionalDouble.empty());
  }

  public static SeriesUnit parse(String symbol) {
    boolean isEnergy = symbol.endsWith("h") || symbol.endsWith("H");
    return PowerUnit.findUnit(symbol.substring(0, symbol.length() - (isEnergy ? 1 : 0)))
        .map(power -> new SeriesUnit(power.getWatts(), isEnergy))
        .orElseThrow(
            () ->
                InputErrors.createError(
                    "unit is "
                        + InputErrors.quoteText(symbol)
                        + ", expected W, kW, MW, Wh, kWh or MWh"));
  }

  /** Refuses values that no requested or default unit converts to the total power. */
  static void refuseOtherUnit(String header, boolean hasKnownUnit, String notes) {
    Stream.of(
            PER_ITEM.matcher(header),
            PER_PHASE.matcher(notes),
            BRACKETS.matcher(hasKnownUnit ? "" : header))
        .filter(Matcher::find)
        .findFirst()
        .ifPresent(
            unit -> {
              throw InputErrors.createError(
                  "the file gives the values the unit %s; convert them to a total in W, kW, MW, Wh, kWh or MWh, and name only that unit, as in (kW)"
                      .formatted(InputErrors.quoteText(unit.group())));
            });
  }

  public double convertToWatts(double value, double stepSeconds) {
    return value * watts * (isEnergy ? SECONDS_PER_HOUR / periodSeconds.orElse(stepSeconds) : 1);
  }

  /** Returns this unit with the period that {@code text} states, as "kWh per hour" does. */
  SeriesUnit applyStatedPeriod(String text) {
    Matcher period = STATED_PERIOD.matcher(text);
    return isEnergy && period.find()
        ? new SeriesUnit(watts, true, OptionalDouble.of(getSeconds(period)))
        : this;
  }

  private static double getSeconds(Matcher period) {
    if (period.group("minutes") != null) {
      return SECONDS_PER_MINUTE * Integer.parseInt(period.group("minutes"));
    }
    if (period.group("quarter") != null) {
      return SECONDS_PER_HOUR / 4;
    }
    return period.group("half") != null ? SECONDS_PER_HOUR / 2 : SECONDS_PER_HOUR;
  }

  /** Refuses a {@code requested} unit that differs from this one, which {@code source} states. */
  void checkAgreement(String source, Optional<SeriesUnit> requested) {
    if (requested.isPresent() && !requested.get().equals(this)) {
      throw InputErrors.createError(
          "the unit %s in %s contradicts the requested unit %s"
              .formatted(this, source, requested.get()));
    }
  }

  @Override
  public String toString() {
    return Arrays.stream(PowerUnit.values())
            .filter(unit -> unit.getWatts() == watts)
            .map(PowerUnit::getSymbol)
            .findFirst()
            .orElse(watts + " W")
        + (isEnergy ? "h" : "");
  }
}
