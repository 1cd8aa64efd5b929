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
import java.util.TreeMap;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;

/**
 * The charges that a charger stores, so that it follows them without the host. Its profile expires
 * after the last one, so a dead host blocks no later charge.
 */
record ChargePlan(Instant start, List<Dispatch> dispatches) {
  static final int PROFILE_ID = 7411;

  private static final Duration MIN_DURATION = Duration.ofHours(12);

  /** Covers a charger's clock that is behind, which would otherwise have no limit yet. */
  private static final Duration LEAD_TIME = Duration.ofMinutes(10);

  private static final double MIN_AMPERES = 6;

  static ChargePlan create(Instant now, List<Dispatch> dispatches) {
    return new ChargePlan(now.truncatedTo(ChronoUnit.SECONDS).minus(LEAD_TIME), dispatches);
  }

  /** Returns whether this plan still has the {@code current} charges, and is far from its end. */
  boolean isCurrent(Instant now, List<Dispatch> current) {
    return now.isAfter(start)
        && now.isBefore(start.plus(MIN_DURATION.dividedBy(2)))
        && clipDispatches(dispatches, now).equals(clipDispatches(current, now));
  }

  ChargingProfile toProfile(OcppConfig.Charger charger) {
    var wattsBySecond = new TreeMap<Integer, Integer>();
    wattsBySecond.put(0, 0);
    for (Dispatch dispatch : clipDispatches(dispatches, start)) {
      wattsBySecond.put(toSecond(dispatch.start()), dispatch.watts());
      wattsBySecond.put(toSecond(dispatch.end()), 0);
    }
    var schedule =
        new ChargingSchedule(
            charger.phases() == null ? ChargingRateUnitType.W : ChargingRateUnitType.A,
            wattsBySecond.entrySet().stream()
                .map(entry -> createPeriod(entry.getKey(), entry.getValue(), charger))
                .toArray(ChargingSchedulePeriod[]::new));
    schedule.setStartSchedule(start.atZone(ZoneOffset.UTC));
    schedule.setDuration((int) Math.max(MIN_DURATION.toSeconds(), wattsBySecond.lastKey() + 1));
    return new ChargingProfile(
        PROFILE_ID,
        0,
        ChargingProfilePurposeType.TxDefaultProfile,
        ChargingProfileKindType.Absolute,
        schedule);
  }

  /** A current is rounded up to a tenth, so that rounding costs no energy. */
  private static ChargingSchedulePeriod createPeriod(
      int second, int watts, OcppConfig.Charger charger) {
    Integer phases = charger.phases();
    double limit = watts;
    if (phases != null && watts > 0) {
      limit = Math.max(MIN_AMPERES, Math.ceil(10.0 * watts / (phases * charger.volts())) / 10);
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
