package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A home's devices, with the time at which each part last changed. A part is a description, a
 * device's events or a forecast. An old disk and the backup can each have changes that the other
 * lacks, so they merge part by part. Immutable.
 *
 * @param changedMillisByPart rises with each change, and includes recently deleted parts
 */
record StoredDevices(
    @JsonProperty(required = true) HomeDevices home,
    @JsonProperty(required = true) Map<String, Long> changedMillisByPart) {
  static final StoredDevices EMPTY = new StoredDevices(HomeDevices.EMPTY, Map.of());
  private static final int MAX_DELETED_PART_COUNT = 64;
  private static final String DESCRIPTION = "description/";
  private static final String EVENTS = "events/";
  private static final String FORECAST = "forecast/";

  StoredDevices withHome(HomeDevices changed, long nowMillis) {
    long millis = changedMillisByPart.values().stream().reduce(nowMillis - 1, Math::max) + 1;
    Map<String, Object> before = listParts(home);
    Map<String, Object> after = listParts(changed);
    var times = new TreeMap<>(changedMillisByPart);
    Stream.concat(before.keySet().stream(), after.keySet().stream())
        .filter(part -> !Objects.equals(before.get(part), after.get(part)))
        .forEach(part -> times.put(part, millis));
    times.entrySet().stream()
        .filter(entry -> !after.containsKey(entry.getKey()))
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .skip(MAX_DELETED_PART_COUNT)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(times::remove);
    return new StoredDevices(changed, times);
  }

  /** Returns the later version of each part. */
  StoredDevices mergeWith(StoredDevices other, Instant now, ZoneId zone) {
    List<Device> devices =
        Stream.concat(home.devices().stream(), other.home.devices().stream())
            .map(Device::name)
            .distinct()
            .flatMap(name -> mergeDevice(other, name, now, zone).stream())
            .sorted(Comparator.comparing(Device::number).thenComparing(Device::name))
            .toList();
    var forecasts = new TreeMap<LocalDate, List<Integer>>();
    Stream.concat(home.forecasts().keySet().stream(), other.home.forecasts().keySet().stream())
        .forEach(
            date ->
                Optional.ofNullable(chooseLater(other, FORECAST + date).forecasts().get(date))
                    .ifPresent(watts -> forecasts.put(date, watts)));
    var times = new TreeMap<>(changedMillisByPart);
    other.changedMillisByPart.forEach((part, millis) -> times.merge(part, millis, Math::max));
    return new StoredDevices(
        new HomeDevices(Math.max(home.nextNumber(), other.home.nextNumber()), devices, forecasts),
        times);
  }

  private Optional<Device> mergeDevice(StoredDevices other, String name, Instant now, ZoneId zone) {
    return chooseLater(other, DESCRIPTION + name)
        .findDevice(name)
        .map(
            described ->
                chooseLater(other, EVENTS + name)
                    .findDevice(name)
                    .filter(reported -> reported.number() == described.number())
                    .map(reported -> described.withEventsOf(reported, now, zone))
                    .orElse(described));
  }

  private HomeDevices chooseLater(StoredDevices other, String part) {
    long millis = changedMillisByPart.getOrDefault(part, 0L);
    long otherMillis = other.changedMillisByPart.getOrDefault(part, 0L);
    // A forecast that the host derives keeps the time, and the backup's is the one that runs count.
    return otherMillis > millis
            || (otherMillis == millis && listParts(other.home).containsKey(part))
        ? other.home
        : home;
  }

  private static Map<String, Object> listParts(HomeDevices home) {
    var parts = new HashMap<String, Object>();
    for (Device device : home.devices()) {
      parts.put(DESCRIPTION + device.name(), List.of(device.number(), device.description()));
      parts.put(EVENTS + device.name(), List.of(device.eventSessions(), device.isPlugged()));
    }
    home.forecasts().forEach((date, watts) -> parts.put(FORECAST + date, watts));
    return parts;
  }
}
