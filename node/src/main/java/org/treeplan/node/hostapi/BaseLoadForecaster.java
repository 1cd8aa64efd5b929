package org.treeplan.node.hostapi;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.MeterDay;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Forecasts the load that no setpoint controls from a home's readings: for each time of day, the
 * median of the last two weeks' readings less the setpoints. A median ignores the few days on which
 * a device did not follow its setpoint.
 */
record BaseLoadForecaster(HomeSchedule schedule, MeterStore meters) {
  private static final int HISTORY_DAY_COUNT = 14;
  private static final int MIN_SAMPLE_COUNT = 3;

  /** Returns empty if no slot has enough readings. The other slots take {@code fallbackWatts}. */
  Optional<int[]> computeForecast(AgentConfig agent, DeliveryDay day, int[] fallbackWatts) {
    Map<Integer, List<Integer>> samplesByClockSlot = new HashMap<>();
    for (int age = 1; age <= HISTORY_DAY_COUNT; age++) {
      DeliveryDay past = schedule.createDay(schedule.getToday().minusDays(age));
      findBaseLoad(agent, past)
          .ifPresent(
              load ->
                  IntStream.range(0, past.getSlotCount())
                      .filter(load::hasReading)
                      .forEach(
                          slot ->
                              samplesByClockSlot
                                  .computeIfAbsent(
                                      past.getWallClockSlot(slot), unused -> new ArrayList<>())
                                  .add(load.watts()[slot])));
    }
    samplesByClockSlot.values().removeIf(samples -> samples.size() < MIN_SAMPLE_COUNT);
    if (samplesByClockSlot.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        IntStream.range(0, day.getSlotCount())
            .map(
                slot ->
                    Optional.ofNullable(samplesByClockSlot.get(day.getWallClockSlot(slot)))
                        .map(samples -> samples.stream().sorted().toList().get(samples.size() / 2))
                        .orElse(fallbackWatts[slot]))
            .map(watts -> Math.max(-agent.powerLimitWatts(), watts))
            .toArray());
  }

  /** Only a day that the host has planned tells which part of its readings the devices drew. */
  private Optional<MeterReadings> findBaseLoad(AgentConfig agent, DeliveryDay day) {
    try {
      return meters
          .findDay(agent.number(), day.date().toString())
          .map(MeterDay::readings)
          .filter(readings -> readings.watts().length == day.getSlotCount())
          .flatMap(
              readings ->
                  schedule
                      .findPlan(agent, day)
                      .filter(plan -> plan.getVersion().getTerms().source().taskDigest() != 0)
                      .map(plan -> subtractSetpoints(readings, plan)));
    } catch (RefusedException unreadable) {
      // A past day must not keep the devices from being planned.
      return Optional.empty();
    }
  }

  /**
   * A device that did not draw its setpoint would appear as an export. So a slot with more export
   * than the meter has shown on that day takes the day's lowest reading.
   */
  private static MeterReadings subtractSetpoints(MeterReadings readings, DayPlan plan) {
    int[] watts = readings.watts();
    int[] deviceWatts =
        Arrays.copyOf(
            plan.curve().sumLoads().computeSlotMeans(plan.getSlotSeconds()), watts.length);
    int[] slots = IntStream.range(0, watts.length).filter(readings::hasReading).toArray();
    int minReading = IntStream.of(slots).map(slot -> watts[slot]).min().orElse(0);
    int[] baseWatts = watts.clone();
    for (int slot : slots) {
      int difference = watts[slot] - deviceWatts[slot];
      baseWatts[slot] = difference < Math.min(0, minReading) ? minReading : difference;
    }
    return new MeterReadings(baseWatts);
  }
}
