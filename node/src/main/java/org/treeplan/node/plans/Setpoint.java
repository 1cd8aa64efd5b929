package org.treeplan.node.plans;

import java.util.regex.Pattern;

/** The values that one device gets. A <em>named load</em> is a deferrable load or a battery. */
public record Setpoint(String name, StepSeries series) {
  private static final Pattern DEFERRABLE = Pattern.compile("(?i)P_deferrable\\d+");

  /** A suffix is the index of a battery or an inverter. The series without one is their sum. */
  private static final Pattern BATTERY = Pattern.compile("(?i)P_batt(_\\d+)?");

  private static final Pattern CURTAILMENT = Pattern.compile("(?i)P_PV_curtailment(_\\d+)?");

  static boolean isPower(String name) {
    return name.regionMatches(/* ignoreCase= */ true, 0, "P_", 0, 2);
  }

  public static boolean isDeferrable(String name) {
    return DEFERRABLE.matcher(name).matches();
  }

  static boolean isNamedLoad(String name) {
    return isDeferrable(name) || BATTERY.matcher(name).matches();
  }

  /** Returns the watts that one unit of the setpoint {@code name} adds at the grid connection. */
  static int getGridFactor(String name) {
    if (BATTERY.matcher(name).matches()) {
      return -1;
    }
    return isDeferrable(name) || CURTAILMENT.matcher(name).matches() ? 1 : 0;
  }
}
