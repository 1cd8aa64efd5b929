package org.treeplan.node.hostapi;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;

/** Builds one plan of a request. Hours count from the start of its day. */
final class PlanBuilder {
  static final int BASE_WATTS = 300;
  static final String DEVICE = "P_deferrable0";
  private static final int MAX_SLOT_COUNT = 4 * 72;

  private final DeliveryDay day;
  private final double startHour;
  private final double endHour;
  private final int[] watts = new int[MAX_SLOT_COUNT];
  private final Map<String, int[]> setpoints = new HashMap<>();

  PlanBuilder(DeliveryDay day, double startHour, double endHour) {
    this.day = day;
    this.startHour = startHour;
    this.endHour = endHour;
    Arrays.fill(watts, BASE_WATTS);
  }

  PlanBuilder addPower(double fromHour, double toHour, int addedWatts) {
    addValues(watts, fromHour, toHour, addedWatts);
    return this;
  }

  /** Adds power, and the setpoint {@code name}. */
  PlanBuilder addLoad(String name, double fromHour, double toHour, int loadWatts) {
    addValues(
        setpoints.computeIfAbsent(name, unused -> new int[MAX_SLOT_COUNT]),
        fromHour,
        toHour,
        loadWatts);
    return addPower(fromHour, toHour, loadWatts);
  }

  PlanBuilder addBattery(double fromHour, double toHour, int dischargeWatts) {
    return addLoad("P_batt", fromHour, toHour, dischargeWatts)
        .addPower(fromHour, toHour, -2 * dischargeWatts);
  }

  Map<String, Object> toSchedule() {
    return toSchedule(1);
  }

  Map<String, Object> toSchedule(int slotsPerStep) {
    var payload = new HashMap<>(setpoints);
    payload.replaceAll(
        (name, values) -> streamSlots(slotsPerStep).map(slot -> values[slot]).toArray());
    return Map.of(
        "start", day.getStart().plusSeconds((long) (3600 * startHour)),
        "duration", Duration.ofSeconds((long) (3600 * (endHour - startHour))),
        "unit", "W",
        "values", streamSlots(slotsPerStep).map(slot -> watts[slot]).toArray(),
        "payload", payload);
  }

  Map<String, Object> toEmhassResult(int slotsPerStep) {
    return Map.of("plan", streamSlots(slotsPerStep).mapToObj(this::createRow).toList());
  }

  private Map<String, Object> createRow(int slot) {
    var row = new HashMap<String, Object>();
    row.put("timestamp", day.getStart().plusSeconds(900L * slot));
    row.put("P_grid", watts[slot]);
    setpoints.forEach((name, values) -> row.put(name, values[slot]));
    return row;
  }

  private IntStream streamSlots(int stride) {
    return IntStream.iterate(
        (int) (4 * startHour), slot -> slot < 4 * endHour, slot -> slot + stride);
  }

  private static void addValues(int[] series, double fromHour, double toHour, int value) {
    IntStream.range((int) (4 * fromHour), (int) (4 * toHour))
        .forEach(slot -> series[slot] += value);
  }
}
