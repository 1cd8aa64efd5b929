package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Energy that a device needs between two whole minutes.
 *
 * @param wattMinutes negative if an edit has lowered the need below what earlier parts delivered
 * @param event that has created it; null for a regular session of the description
 * @param followsDescribedEnergy whether a plug-in has left the energy to the description
 * @param followsDescribedEnd the same for the departure
 * @param replacedUntil regular sessions that start from then on wait for this one instead of being
 *     replaced by it; null for its end. For an unplugging, a car must return before then to resume
 * @param interrupted for an unplugging, the session that the car resumes if it returns in time
 */
public record Session(
    Instant start,
    Instant end,
    long wattMinutes,
    DeviceEvent.@Nullable Type event,
    boolean followsDescribedEnergy,
    boolean followsDescribedEnd,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant replacedUntil,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Session interrupted) {

  private static final double WATT_MINUTES_PER_KWH = 60_000;
  private static final int MAX_KWH = 100_000;

  Session(Instant start, Instant end, long wattMinutes, DeviceEvent.@Nullable Type event) {
    this(start, end, wattMinutes, event, event == null, event == null, null, null);
  }

  /**
   * Lasts one minute, so that later sessions stay.
   *
   * @param resumableUntil null unless {@code interrupted} has replaced a window that applies again
   */
  static Session createUnplugging(
      Instant now, @Nullable Session interrupted, @Nullable Instant resumableUntil) {
    return new Session(
        now,
        now.plusSeconds(60),
        0,
        DeviceEvent.Type.UNPLUGGED,
        false,
        false,
        resumableUntil,
        interrupted);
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
        start,
        other,
        wattMinutes,
        event,
        followsDescribedEnergy,
        followsDescribedEnd,
        replacedUntil,
        interrupted);
  }

  Session withEarliestStart(Instant earliest) {
    return new Session(
        Collections.max(List.of(start, earliest)),
        Collections.max(List.of(end, earliest)),
        wattMinutes,
        event,
        followsDescribedEnergy,
        followsDescribedEnd,
        replacedUntil,
        interrupted);
  }

  /**
   * Returns this session with the values of {@code regular} that its event has not stated.
   *
   * @param earlierWattMinutes the described energy before the edit, of which it may be a part
   */
  Session withRegularSession(Session regular, long earlierWattMinutes, Instant now) {
    return new Session(
        followsDescribedEnd && start.isAfter(now)
            ? Collections.max(List.of(now, regular.start))
            : start,
        followsDescribedEnd ? regular.end : end,
        followsDescribedEnergy
            ? wattMinutes + regular.wattMinutes - earlierWattMinutes
            : wattMinutes,
        event,
        followsDescribedEnergy,
        followsDescribedEnd,
        followsDescribedEnd ? regular.end : replacedUntil,
        interrupted);
  }

  /**
   * Returns the part of this session that a later event leaves, with its link to the description.
   */
  Session createPart(Instant from, Instant to, long partWattMinutes, DeviceEvent.Type type) {
    return new Session(
        from,
        to,
        partWattMinutes,
        type,
        followsDescribedEnergy,
        followsDescribedEnd,
        findReplacedUntil(),
        null);
  }

  /** Returns a session whose values no edit changes. */
  static Session createStated(
      Instant start,
      Instant end,
      long wattMinutes,
      DeviceEvent.@Nullable Type event,
      Instant replacedUntil) {
    return new Session(start, end, wattMinutes, event, false, false, replacedUntil, null);
  }

  Instant findReplacedUntil() {
    return replacedUntil == null ? end : replacedUntil;
  }

  /** A car that has left its window stays away if an edit postpones that window's start. */
  boolean replaces(Session regular) {
    return (overlaps(regular) && regular.start.isBefore(findReplacedUntil()))
        || (interrupted != null && replacedUntil == null && interrupted.replaces(regular));
  }

  /**
   * Returns this session, extended until {@code watts} from the start have delivered its energy.
   */
  Session withTimeFor(int watts) {
    return withEarliestEnd(start.plus(computeDuration(wattMinutes, watts)));
  }

  Session withEarliestEnd(Instant earliest) {
    return end.isBefore(earliest) ? withEnd(earliest) : this;
  }

  static Duration computeDuration(long wattMinutes, int watts) {
    return Duration.ofMinutes((wattMinutes + watts - 1) / watts);
  }

  long computeLackingWattMinutes(List<Dispatch> dispatches, Instant now) {
    return wattMinutes - Dispatch.sumWattMinutes(dispatches, start, now);
  }
}
