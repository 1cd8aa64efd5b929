package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.core.ChargingProfile;
import eu.chargetime.ocpp.model.core.ChargingProfileKindType;
import eu.chargetime.ocpp.model.core.ChargingProfilePurposeType;
import eu.chargetime.ocpp.model.core.ChargingRateUnitType;
import eu.chargetime.ocpp.model.core.ChargingSchedule;
import eu.chargetime.ocpp.model.core.ChargingSchedulePeriod;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.TimeRange;

/**
 * The charges that a charger stores, so that it follows them without the host. Its profile expires
 * after the last one, so a dead host blocks no later charge.
 */
record ChargePlan(Instant start, List<Dispatch> dispatches) {
  static final int PROFILE_ID = 7411;
  static final int NO_LIMIT = Integer.MAX_VALUE;

  private static final Duration MIN_DURATION = Duration.ofHours(12);

  /** Covers a charger's clock that is behind, which would otherwise have no limit yet. */
  private static final Duration LEAD_TIME = Duration.ofMinutes(10);

  private static final int MIN_AMPERES = 6;

  static ChargePlan create(Instant now, List<Dispatch> dispatches) {
    return new ChargePlan(now.truncatedTo(ChronoUnit.SECONDS).minus(LEAD_TIME), dispatches);
  }

  /** Returns whether this plan still has the {@code current} charges, and is far from its end. */
  boolean isCurrent(Instant now, List<Dispatch> current) {
    return now.isAfter(start)
        && now.isBefore(start.plus(MIN_DURATION.dividedBy(2)))
        && clipDispatches(dispatches, now).equals(clipDispatches(current, now));
  }

  /** Returns the lowest limit other than 0 that {@code charger} can apply. */
  static int computeMinWatts(OcppConfig.Charger charger) {
    Integer phases = charger.phases();
    return phases == null ? 0 : MIN_AMPERES * phases * charger.volts();
  }

  /** Returns the watts from each change on. The last is {@link #NO_LIMIT}, at the expiry. */
  NavigableMap<Instant, Integer> toLimits() {
    var limits = new TreeMap<Instant, Integer>();
    limits.put(start, 0);
    for (Dispatch dispatch : clipDispatches(dispatches, start)) {
      limits.put(dispatch.start(), dispatch.watts());
      limits.put(dispatch.end(), 0);
    }
    limits.put(
        TimeRange.findLater(start.plus(MIN_DURATION), limits.lastKey().plusSeconds(1)), NO_LIMIT);
    return limits;
  }

  /** {@code isWhole} selects whole amperes instead of tenths. */
  ChargingProfile toProfile(OcppConfig.Charger charger, boolean isWhole) {
    NavigableMap<Instant, Integer> limits = toLimits();
    var schedule =
        new ChargingSchedule(
            charger.phases() == null ? ChargingRateUnitType.W : ChargingRateUnitType.A,
            limits.headMap(limits.lastKey()).entrySet().stream()
                .map(
                    entry ->
                        createPeriod(toSecond(entry.getKey()), entry.getValue(), charger, isWhole))
                .toArray(ChargingSchedulePeriod[]::new));
    schedule.setStartSchedule(start.atZone(ZoneOffset.UTC));
    schedule.setDuration(toSecond(limits.lastKey()));
    return new ChargingProfile(
        PROFILE_ID,
        0,
        ChargingProfilePurposeType.TxDefaultProfile,
        ChargingProfileKindType.Absolute,
        schedule);
  }

  /** A current is rounded up, so that rounding costs no energy. */
  private static ChargingSchedulePeriod createPeriod(
      int second, int watts, OcppConfig.Charger charger, boolean isWhole) {
    Integer phases = charger.phases();
    double limit = watts;
    if (phases != null && watts > 0) {
      double stepsPerAmpere = isWhole ? 1 : 10;
      double stepCount = Math.ceil(stepsPerAmpere * watts / (phases * charger.volts()));
      limit = Math.max(MIN_AMPERES, stepCount / stepsPerAmpere);
    }
    var period = new ChargingSchedulePeriod(second, limit);
    period.setNumberPhases(phases);
    return period;
  }

  private int toSecond(Instant time) {
    return (int) Duration.between(start, time).toSeconds();
  }

  private static List<Dispatch> clipDispatches(List<Dispatch> dispatches, Instant from) {
    return dispatches.stream()
        .filter(each -> each.end().isAfter(from))
        .map(
            each ->
                each.start().isBefore(from) ? new Dispatch(from, each.end(), each.watts()) : each)
        .toList();
  }
}
