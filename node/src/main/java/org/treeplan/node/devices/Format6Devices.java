package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge.Scope;

/**
 * Reads the device file of plan store format 6, which old backups have too. It stored sessions, not
 * events, so each device becomes a description and a checkpoint. They have the times of the
 * original changes, and equal content gives equal entries.
 */
record Format6Devices(
    @JsonProperty(required = true) Home home,
    @JsonProperty(required = true) Map<String, Long> changedMillisByPart) {
  private static final String DESCRIPTION = "description/";
  private static final String EVENTS = "events/";
  private static final String FORECAST = "forecast/";

  record Home(
      int nextNumber, List<StoredDevice> devices, Map<LocalDate, List<Integer>> forecasts) {}

  record StoredDevice(
      String name,
      int number,
      DeviceDescription description,
      Instant describedAt,
      List<EventSession> eventSessions,
      @Nullable Boolean isPlugged,
      @Nullable Credit credit) {}

  /** It has replaced the regular sessions that it overlaps, and ended the one before. */
  @JsonIgnoreProperties({"replaced_until", "interrupted"})
  record EventSession(
      Instant start,
      Instant end,
      long wattMinutes,
      DeviceEvent.@Nullable Type event,
      boolean followsDescribedEnergy,
      boolean followsDescribedEnd) {}

  /** Energy that a regular session had got before an edit postponed its start to {@code start}. */
  record Credit(Instant start, long wattMinutes) {}

  StoredDevices convert(ZoneId zone) {
    var entries = new ArrayList<DeviceLog.Entry>();
    for (StoredDevice device : home.devices) {
      long describedMillis = changedMillisByPart.getOrDefault(DESCRIPTION + device.name, 0L);
      long eventMillis = changedMillisByPart.getOrDefault(EVENTS + device.name, describedMillis);
      // The stored sessions already have the effect of the latest edit.
      long latestMillis = Math.max(describedMillis, eventMillis);
      entries.add(
          createEntry(
              describedMillis,
              device.name,
              new DeviceChange.Description(device.number, device.description)));
      entries.add(
          createEntry(
              latestMillis,
              device.name,
              new DeviceChange.Checkpoint(convertProgress(device, zone))));
    }
    var forecastMillis = new TreeMap<LocalDate, Long>();
    changedMillisByPart.forEach(
        (part, millis) -> {
          String name = part.substring(part.indexOf('/') + 1);
          if (part.startsWith(FORECAST)) {
            forecastMillis.put(LocalDate.parse(name), millis);
          } else if (part.startsWith(DESCRIPTION)
              && home.devices.stream().noneMatch(device -> device.name.equals(name))) {
            entries.add(createEntry(millis, name, new DeviceChange.Deletion()));
          }
        });
    return new StoredDevices(
        home.nextNumber,
        new DeviceLog(entries, zone).getEntries(),
        new TreeMap<>(home.forecasts),
        forecastMillis,
        List.of());
  }

  private static DeviceLog.Entry createEntry(long millis, String name, DeviceChange change) {
    return new DeviceLog.Entry(
        millis, Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.MINUTES), false, name, change);
  }

  private static DeviceProgress convertProgress(StoredDevice device, ZoneId zone) {
    var regular = new RegularSessions(device.description, zone);
    List<EventSession> sessions = device.eventSessions;
    Optional<EventSession> last = sessions.stream().reduce((earlier, later) -> later);
    Instant regularFrom = last.map(EventSession::end).orElse(Instant.EPOCH);
    Optional<Session> credited =
        Optional.ofNullable(device.credit)
            .filter(credit -> !credit.start.isBefore(regularFrom))
            .filter(unused -> regularFrom.isBefore(device.describedAt))
            .flatMap(credit -> convertCredit(credit, regular));
    DeviceEvent.Type event = last.map(EventSession::event).orElse(null);
    return new DeviceProgress(
        device.describedAt,
        device.isPlugged == null
            ? event != null && event != DeviceEvent.Type.UNPLUGGED
            : device.isPlugged,
        event == DeviceEvent.Type.UNPLUGGED ? last.orElseThrow().start : null,
        credited.or(() -> last.map(each -> convertSession(each, regular))).orElse(null),
        credited.map(session -> session.start().plusSeconds(1)).orElse(regularFrom),
        sessions.stream()
            .skip(Math.max(0, sessions.size() - 2))
            .filter(each -> each.event == DeviceEvent.Type.CHARGE_NOW && credited.isEmpty())
            .reduce((earlier, later) -> later)
            .map(
                each ->
                    new ImmediateCharge(
                        each.start,
                        each.end,
                        each.wattMinutes,
                        each.equals(last.orElseThrow()) ? Scope.REST : Scope.EXTRA))
            .orElse(null),
        List.of());
  }

  private static Optional<Session> convertCredit(Credit credit, RegularSessions regular) {
    return regular
        .findSession(credit.start, 0)
        .filter(window -> window.start().equals(credit.start))
        .map(
            window ->
                window.withEnergy(
                    window.start(), Math.max(0, window.wattMinutes() - credit.wattMinutes), false));
  }

  private static Session convertSession(EventSession stored, RegularSessions regular) {
    boolean isPluggedCar =
        stored.event == DeviceEvent.Type.CHARGE_NOW && regular.description() instanceof Car;
    // A running appliance was stored with the rest of its run, but always needs its duration.
    Duration elapsed =
        regular.description() instanceof Appliance appliance && stored.wattMinutes > 0
            ? appliance
                .duration()
                .minus(Session.computeDuration(stored.wattMinutes, appliance.computeMaxWatts()))
            : Duration.ZERO;
    return new Session(
        stored.start,
        stored.start.minus(elapsed.isNegative() ? Duration.ZERO : elapsed),
        stored.start,
        stored.end,
        stored.wattMinutes,
        isPluggedCar ? DeviceEvent.Type.PLUGGED_IN : stored.event,
        regular.findSession(stored.start, 1).map(Session::start).orElse(stored.start),
        stored.followsDescribedEnergy,
        stored.followsDescribedEnd);
  }
}
