package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Energy that a device needs, once. All times are whole minutes.
 *
 * @param origin the start before any event or edit postponed it
 * @param countedFrom what the device has drawn since then counts toward {@code wattMinutes}
 * @param start the first minute that may be planned; its date owns the session
 * @param event the state: null while no event concerns the session; see {@link EventRules}
 * @param windowStart identifies the description's window that the next two fields refer to
 * @param followsDescribedEnergy whether an edit of that window changes {@code wattMinutes}
 * @param followsDescribedEnd the same for {@code end}
 */
public record Session(
    Instant origin,
    Instant countedFrom,
    Instant start,
    Instant end,
    long wattMinutes,
    DeviceEvent.@Nullable Type event,
    Instant windowStart,
    boolean followsDescribedEnergy,
    boolean followsDescribedEnd) {

  private static final double WATT_MINUTES_PER_KWH = 60_000;
  private static final int MAX_KWH = 100_000;

  /** Returns the regular session of a description's window. */
  static Session ofWindow(Instant start, Instant end, long wattMinutes) {
    return new Session(start, start, start, end, wattMinutes, null, start, true, true);
  }

  static long toWattMinutes(double energyKwh) {
    if (!(energyKwh > 0 && energyKwh <= MAX_KWH)) {
      throw new IllegalArgumentException(
          "energy_kwh is %s, expected more than 0 and at most %s".formatted(energyKwh, MAX_KWH));
    }
    return Math.max(1, Math.round(energyKwh * WATT_MINUTES_PER_KWH));
  }

  /** Rounds to watt-hours. */
  static double toKwh(long wattMinutes) {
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

  static Duration computeDuration(long wattMinutes, int watts) {
    return Duration.ofMinutes((wattMinutes + watts - 1) / watts);
  }

  /** Returns whether energy is due: the session is not interrupted, finished or skipped. */
  boolean expectsEnergy() {
    return event == null
        || event == DeviceEvent.Type.PLUGGED_IN
        || event == DeviceEvent.Type.CHARGE_NOW;
  }

  TimeRange toRange() {
    return new TimeRange(start, end);
  }

  Session withTimes(Instant otherStart, Instant otherEnd) {
    return new Session(
        TimeRange.findEarlier(origin, otherStart),
        TimeRange.findEarlier(countedFrom, otherStart),
        otherStart,
        otherEnd,
        wattMinutes,
        event,
        windowStart,
        followsDescribedEnergy,
        followsDescribedEnd);
  }

  Session withEarliestEnd(Instant earliest) {
    return withTimes(start, TimeRange.findLater(end, earliest));
  }

  /** Returns this session in the state {@code other}, with no start before {@code now}. */
  Session withEvent(DeviceEvent.Type other, Instant now) {
    return new Session(
        origin,
        countedFrom,
        TimeRange.findLater(start, now),
        end,
        wattMinutes,
        other,
        windowStart,
        followsDescribedEnergy,
        followsDescribedEnd);
  }

  /** Returns this session with the whole of {@code otherWattMinutes} due from {@code time} on. */
  Session withEnergy(Instant time, long otherWattMinutes, boolean isDescribed) {
    return new Session(
        origin,
        time,
        start,
        end,
        otherWattMinutes,
        event,
        windowStart,
        isDescribed,
        followsDescribedEnd);
  }

  Session withRestartedCount(Instant time) {
    return withEnergy(time, wattMinutes, followsDescribedEnergy);
  }

  Session withDeparture(Instant now, Instant departure) {
    return withTimes(now, departure).withWindow(windowStart, followsDescribedEnergy, false);
  }

  Session withWindow(Instant otherStart, boolean followsEnergy, boolean followsEnd) {
    return new Session(
        origin, countedFrom, start, end, wattMinutes, event, otherStart, followsEnergy, followsEnd);
  }
}
