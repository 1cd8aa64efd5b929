package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Energy that a device needs between two whole minutes.
 *
 * @param event that has created it; null for a regular session of the description
 * @param followsDescribedEnergy whether a plug-in has left the energy to the description
 * @param followsDescribedEnd the same for the departure
 */
public record Session(
    Instant start,
    Instant end,
    long wattMinutes,
    DeviceEvent.@Nullable Type event,
    boolean followsDescribedEnergy,
    boolean followsDescribedEnd) {

  private static final double WATT_MINUTES_PER_KWH = 60_000;
  private static final int MAX_KWH = 100_000;

  Session(Instant start, Instant end, long wattMinutes, DeviceEvent.@Nullable Type event) {
    this(start, end, wattMinutes, event, event == null, event == null);
  }

  static long toWattMinutes(double energyKwh) {
    if (!(energyKwh > 0 && energyKwh <= MAX_KWH)) {
      throw new IllegalArgumentException(
          "energy_kwh is %s, expected more than 0 and at most %s".formatted(energyKwh, MAX_KWH));
    }
    return Math.max(1, Math.round(energyKwh * WATT_MINUTES_PER_KWH));
  }

  /** Rounds to watt-hours. */
  public static double toKwh(long wattMinutes) {
    return Math.rint(wattMinutes / 60.0) / 1000;
  }

  static void requireCapacity(double energyKwh, int watts, long minutes) {
    if (toWattMinutes(energyKwh) > watts * minutes) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "energy_kwh is %s, but %s W deliver at most %s kWh in the %s minutes of the window",
              energyKwh,
              watts,
              toKwh(watts * minutes),
              minutes));
    }
  }

  boolean overlaps(Session other) {
    return start.isBefore(other.end) && other.start.isBefore(end);
  }

  boolean contains(Instant time) {
    return !time.isBefore(start) && time.isBefore(end);
  }

  Session withEnd(Instant other) {
    return new Session(
        start, other, wattMinutes, event, followsDescribedEnergy, followsDescribedEnd);
  }

  Session withEarliestStart(Instant earliest) {
    return new Session(
        Collections.max(List.of(start, earliest)),
        Collections.max(List.of(end, earliest)),
        wattMinutes,
        event,
        followsDescribedEnergy,
        followsDescribedEnd);
  }

  /** Returns this plug-in with the values of {@code regular} that its event has not stated. */
  Session withRegularSession(Session regular, Instant now) {
    return new Session(
        followsDescribedEnd && start.isAfter(now)
            ? Collections.max(List.of(now, regular.start))
            : start,
        followsDescribedEnd ? regular.end : end,
        followsDescribedEnergy ? regular.wattMinutes : wattMinutes,
        event,
        followsDescribedEnergy,
        followsDescribedEnd);
  }

  /**
   * Returns this session, extended until {@code watts} from the start have delivered its energy.
   */
  Session withTimeFor(int watts) {
    Instant earliestEnd = start.plus(Duration.ofMinutes((wattMinutes + watts - 1) / watts));
    return end.isBefore(earliestEnd) ? withEnd(earliestEnd) : this;
  }
}
