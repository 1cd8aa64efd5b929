package org.treeplan.node.devices;

import org.treeplan.core.validation.Arguments;

/** The load that no setpoint controls. It has the standard profile on days without a forecast. */
public record BaseLoad(Double dailyKwh) implements DeviceDescription {
  /** Applies to a home that has described none. */
  static final BaseLoad DEFAULT = new BaseLoad(8.0);

  private static final int MAX_DAILY_KWH = 100_000;

  public BaseLoad {
    Arguments.requirePresent("daily_kwh", dailyKwh);
    if (!(dailyKwh >= 0 && dailyKwh <= MAX_DAILY_KWH)) {
      throw new IllegalArgumentException(
          "daily_kwh is %s, expected 0 to %s".formatted(dailyKwh, MAX_DAILY_KWH));
    }
  }

  @Override
  public int computeMaxWatts() {
    return 0;
  }
}
