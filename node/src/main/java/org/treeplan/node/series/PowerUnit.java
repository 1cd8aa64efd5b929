package org.treeplan.node.series;

import java.util.Arrays;
import java.util.Optional;

/** The units of power. */
public enum PowerUnit {
  WATT("W", 1),
  KILOWATT("kW", 1e3),
  MEGAWATT("MW", 1e6);

  private final String symbol;
  private final double watts;

  PowerUnit(String symbol, double watts) {
    this.symbol = symbol;
    this.watts = watts;
  }

  /** Parses a unit symbol. Case is ignored, except that {@code mW} is not megawatts. */
  public static PowerUnit parse(String symbol) {
    return findUnit(symbol)
        .orElseThrow(
            () ->
                InputErrors.createError(
                    "unit is " + InputErrors.quoteText(symbol) + ", expected W, kW or MW"));
  }

  static Optional<PowerUnit> findUnit(String symbol) {
    return Arrays.stream(values())
        .filter(
            unit ->
                unit == MEGAWATT
                    ? unit.symbol.equals(symbol)
                    : unit.symbol.equalsIgnoreCase(symbol))
        .findFirst();
  }

  String getSymbol() {
    return symbol;
  }

  public double getWatts() {
    return watts;
  }
}
