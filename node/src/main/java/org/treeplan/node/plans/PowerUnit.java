package org.treeplan.node.plans;

/** The units in which plans are submitted. */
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
    for (PowerUnit unit : values()) {
      if (unit == MEGAWATT ? unit.symbol.equals(symbol) : unit.symbol.equalsIgnoreCase(symbol)) {
        return unit;
      }
    }
    throw InputErrors.createError(
        "unit is " + InputErrors.quoteText(symbol) + ", expected W, kW or MW");
  }

  public double getWatts() {
    return watts;
  }
}
