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
  private static final int FIRST_MINUTE = -60 * 24;
  private static final int MAX_MINUTE_COUNT = 60 * 24 * 6;

  private final DeliveryDay day;
  private final int startMinute;
  private final int endMinute;
  private final int[] watts = new int[MAX_MINUTE_COUNT];
  private final Map<String, int[]> setpoints = new HashMap<>();
  private int stepMinutes = 15;

  PlanBuilder(DeliveryDay day, double startHour, double endHour) {
    this.day = day;
    startMinute = toMinute(startHour);
    endMinute = toMinute(endHour);
    Arrays.fill(watts, BASE_WATTS);
  }

  PlanBuilder setStepMinutes(int minutes) {
    stepMinutes = minutes;
    return this;
  }

  PlanBuilder addPower(double fromHour, double toHour, int addedWatts) {
    addValues(watts, fromHour, toHour, addedWatts);
    return this;
  }

  /** Adds power, and the setpoint {@code name}. The name "unnamed" adds only power. */
  PlanBuilder addLoad(String name, double fromHour, double toHour, int loadWatts) {
    if (!name.equals("unnamed")) {
      addValues(
          setpoints.computeIfAbsent(name, unused -> new int[MAX_MINUTE_COUNT]),
          fromHour,
          toHour,
          loadWatts);
    }
    return addPower(fromHour, toHour, loadWatts);
  }

  PlanBuilder addBattery(double fromHour, double toHour, int dischargeWatts) {
    return addLoad("P_batt", fromHour, toHour, dischargeWatts)
        .addPower(fromHour, toHour, -2 * dischargeWatts);
  }

  Map<String, Object> toSchedule() {
    var payload = new HashMap<>(setpoints);
    payload.replaceAll(
        (name, values) -> streamSteps().map(minute -> values[minute - FIRST_MINUTE]).toArray());
    return Map.of(
        "start",
        day.getStart().plusSeconds(60L * startMinute),
        "duration",
        "PT" + Duration.ofMinutes(endMinute - startMinute).toMinutes() + "M",
        "unit",
        "W",
        "values",
        streamSteps().map(minute -> watts[minute - FIRST_MINUTE]).toArray(),
        "payload",
        payload);
  }

  Map<String, Object> toEmhassResult() {
    return Map.of("plan", streamSteps().mapToObj(this::createRow).toList());
  }

  private Map<String, Object> createRow(int minute) {
    var row = new HashMap<String, Object>();
    row.put("timestamp", day.getStart().plusSeconds(60L * minute));
    row.put("P_grid", watts[minute - FIRST_MINUTE]);
    setpoints.forEach((name, values) -> row.put(name, values[minute - FIRST_MINUTE]));
    return row;
  }

  private IntStream streamSteps() {
    return IntStream.iterate(
        startMinute, minute -> minute < endMinute, minute -> minute + stepMinutes);
  }

  private static void addValues(int[] series, double fromHour, double toHour, int value) {
    IntStream.range(Math.max(FIRST_MINUTE, toMinute(fromHour)), toMinute(toHour))
        .forEach(minute -> series[minute - FIRST_MINUTE] += value);
  }

  private static int toMinute(double hour) {
    return (int) Math.round(60 * hour);
  }
}
