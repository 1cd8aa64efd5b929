package org.treeplan.node.devices;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Collectors;
import org.treeplan.node.http.Json;

/** The log of one device that has been told nothing. Hours count from a Tuesday's midnight. */
final class TestDevice {
  static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  static final LocalDate DATE = LocalDate.parse("2027-02-02");
  static final String CAR =
      "{'type':'ev','max_power_watts':6000,'sessions':[{'from':'18:00','until':'07:00','energy_kwh':18}]}";

  DeviceLog log = new DeviceLog(List.of(), ZONE);

  static Instant toInstant(double hour) {
    return DATE.atStartOfDay(ZONE).toInstant().plusSeconds(60 * Math.round(60 * hour));
  }

  static byte[] toJson(String text) {
    return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  TestDevice addChange(double hour, String name, DeviceChange change) {
    Instant time = toInstant(hour);
    log =
        log.withEntry(
            new DeviceLog.Entry(log.createId(time.toEpochMilli()), time, false, name, change));
    return this;
  }

  TestDevice describe(double hour, String json) {
    return addChange(
        hour, "car", new DeviceChange.Description(0, DeviceDescription.parse(toJson(json))));
  }

  /** {@code event} is a type, then optionally the kWh or a dash, and the hour of the departure. */
  TestDevice addEvent(double hour, String event) {
    String[] words = event.split(" ", -1);
    if (Character.isUpperCase(event.charAt(0))) {
      return addChange(hour, "car", new DeviceChange.Report(ChargerReport.valueOf(event)));
    }
    var parsed =
        new DeviceEvent(
            Json.parse(toJson("'" + words[0] + "'"), DeviceEvent.Type.class),
            words.length < 2 || words[1].equals("-") ? null : Double.valueOf(words[1]),
            words.length < 3
                ? null
                : toInstant(Double.parseDouble(words[2])).atZone(ZONE).toOffsetDateTime());
    return addChange(hour, "car", createNeeds(hour).createChange(parsed, /* hasCharger= */ false));
  }

  /**
   * Returns the kWh and the hours of each need that starts before Wednesday's window; "!" is at
   * once.
   */
  String formatNeeds(double hour) {
    String text =
        createNeeds(hour).listNeeds(DATE).stream()
            .filter(need -> need.wattMinutes() > 0 && need.range().start().isBefore(toInstant(42)))
            .map(
                need ->
                    need.wattMinutes() / 60_000
                        + (need.isImmediate() ? "!" : " by " + toHour(need.range().end())))
            .collect(Collectors.joining(" + "));
    return text.isEmpty() ? "0" : text;
  }

  DeviceNeeds createNeeds(double hour) {
    return new DeviceNeeds(
        log.getDevices().get(0), toInstant(hour), ZONE, (device, range) -> List.of());
  }

  private static long toHour(Instant time) {
    return (time.getEpochSecond() - toInstant(0).getEpochSecond()) / 3600;
  }
}
