package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.treeplan.node.http.Json;

/**
 * The JSON of a home's devices, on its disk and in its backup. Immutable.
 *
 * @param forecastMillis when the member last set or removed each date's forecast
 * @param dispatches in a backup, those of long sessions; on a disk, those that a backup has added
 */
record StoredDevices(
    @JsonProperty(required = true) int nextNumber,
    @JsonProperty(required = true) List<DeviceLog.Entry> log,
    @JsonProperty(required = true) Map<LocalDate, List<Integer>> forecasts,
    @JsonProperty(required = true) Map<LocalDate, Long> forecastMillis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<BackedUpDispatches> dispatches) {
  static final StoredDevices EMPTY = new StoredDevices(0, List.of(), Map.of(), Map.of(), List.of());

  /** Covers the dates that can have a forecast. */
  private static final int MAX_FORECAST_TIME_COUNT = 16;

  /** Also reads plan store format 6. Throws an {@code INVALID} refusal for damaged content. */
  static StoredDevices parse(byte[] json, ZoneId zone) {
    return isFormat6(json)
        ? Json.parse(json, Format6Devices.class).convert(zone)
        : Json.parse(json, StoredDevices.class);
  }

  static boolean isFormat6(byte[] json) {
    return Json.parse(json, JsonNode.class).has("home");
  }

  /** Returns false if only a charger has reported, as after the file was lost or damaged. */
  boolean hasRequests() {
    return log.stream().anyMatch(DeviceLog.Entry::isDefinition) || !forecastMillis.isEmpty();
  }

  HomeDevices toHome(ZoneId zone) {
    return new HomeDevices(nextNumber, new DeviceLog(log, zone), forecasts);
  }

  /** Returns {@code home} with the times of the forecasts as they are. */
  StoredDevices withHome(HomeDevices home) {
    return new StoredDevices(
        home.nextNumber(), home.log().getEntries(), home.forecasts(), forecastMillis, dispatches);
  }

  StoredDevices withDispatches(List<BackedUpDispatches> others) {
    return new StoredDevices(nextNumber, log, forecasts, forecastMillis, others);
  }

  /** Like {@link #withHome}, for a change that the member has requested at {@code nowMillis}. */
  StoredDevices withRequest(HomeDevices home, long nowMillis) {
    long millis = forecastMillis.values().stream().reduce(nowMillis - 1, Math::max) + 1;
    var times = new TreeMap<>(forecastMillis);
    Stream.concat(forecasts.keySet().stream(), home.forecasts().keySet().stream())
        .filter(date -> !Objects.equals(forecasts.get(date), home.forecasts().get(date)))
        .forEach(date -> times.put(date, millis));
    return new StoredDevices(
        home.nextNumber(),
        home.log().getEntries(),
        home.forecasts(),
        dropOldTimes(times),
        dispatches);
  }

  /**
   * Returns the union of the logs, and the later version of each forecast. Keeps {@link
   * #dispatches}.
   */
  StoredDevices mergeWith(StoredDevices backup, ZoneId zone) {
    int freeNumber = Math.max(nextNumber, backup.nextNumber);
    DeviceLog union = new DeviceLog(log, zone).mergeWith(backup.log, freeNumber);
    var merged = new TreeMap<>(forecasts);
    merged.keySet().removeIf(date -> backup.getMillis(date) > getMillis(date));
    // A forecast that the host derives keeps the time, and the backup's is the one that runs count.
    backup.forecasts.forEach(
        (date, watts) -> {
          if (backup.getMillis(date) >= getMillis(date)) {
            merged.put(date, watts);
          }
        });
    var times = new TreeMap<>(forecastMillis);
    backup.forecastMillis.forEach((date, millis) -> times.merge(date, millis, Math::max));
    return new StoredDevices(
        union.computeFreeNumber(freeNumber),
        union.getEntries(),
        merged,
        dropOldTimes(times),
        dispatches);
  }

  private long getMillis(LocalDate date) {
    return forecastMillis.getOrDefault(date, 0L);
  }

  private static Map<LocalDate, Long> dropOldTimes(TreeMap<LocalDate, Long> times) {
    while (times.size() > MAX_FORECAST_TIME_COUNT) {
      times.pollFirstEntry();
    }
    return times;
  }
}
