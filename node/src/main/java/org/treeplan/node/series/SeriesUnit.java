package org.treeplan.node.series;

import java.util.Arrays;
import java.util.Optional;

/** The unit of a time series: {@code watts} of mean power, or as many watt-hours per step. */
public record SeriesUnit(double watts, boolean isEnergy) {
  private static final double SECONDS_PER_HOUR = 3600;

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

  public double convertToWatts(double value, double stepSeconds) {
    return value * watts * (isEnergy ? SECONDS_PER_HOUR / stepSeconds : 1);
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
