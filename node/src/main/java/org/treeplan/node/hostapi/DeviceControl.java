package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.ChargerReport;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceChange;
import org.treeplan.node.devices.DeviceDescription;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.devices.DeviceLog.Entry;
import org.treeplan.node.devices.DeviceNeeds;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.HeatPump;
import org.treeplan.node.devices.HomeDevices;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Reads and changes a home's devices, for the routes and the integrations. A change returns once it
 * and the revised plans are on disk. Bad input throws a {@link RefusedException} and changes
 * nothing. Thread-safe; may block on disk I/O, but never on the network.
 */
public final class DeviceControl {
  private static final int MAX_FORECAST_DAYS_AHEAD = 7;

  /** A host that stays offline must still charge a car that arrives. */
  private static final long BACKUP_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final DevicePlanner planner;
  private final HomeSchedule schedule;
  private final InstructionReader instructions;
  private final ChargerRegistry chargers;
  private final Instant startTime;
  private final long startNanos = System.nanoTime();

  /** At most a slot before the previous process ended. A new disk knows no downtime. */
  private final Instant downtimeStart;

  DeviceControl(DevicePlanner planner, InstructionReader instructions, ChargerRegistry chargers) {
    this.chargers = chargers;
    this.planner = planner;
    this.instructions = instructions;
    schedule = planner.schedule();
    startTime = schedule.getNow();
    downtimeStart =
        schedule
            .rounds()
            .getClock()
            .findPreviousProcessMillis()
            .map(Instant::ofEpochMilli)
            .orElse(startTime);
  }

  /** Returns the devices in the order of their setpoints. Reads no plans if there are none. */
  public List<DeviceState> listDevices(AgentConfig agent) {
    List<Device> devices = getHome(agent).devices();
    if (devices.isEmpty()) {
      return List.of();
    }
    DispatchReader reader = createReader(agent);
    Instant now = schedule.getNow();
    return devices.stream().map(device -> describeDevice(agent, device, reader, now)).toList();
  }

  /** Covers the agent's instructions and devices, except the energy that a session still needs. */
  public ChangeStamp createChangeStamp(AgentConfig agent) {
    return ChangeStamp.create(schedule, agent)
        .withInput(planner.devices().findDevices(agent.number()));
  }

  public DeviceState getDevice(AgentConfig agent, String name) {
    return describeDevice(
        agent, requireDevice(getHome(agent), name), createReader(agent), schedule.getNow());
  }

  /**
   * Revises the plans from the next whole minute. Refused while explicit plans control the device.
   */
  public void applyEvent(AgentConfig agent, String name, DeviceEvent event) throws IOException {
    addEntry(
        agent,
        name,
        (home, now) -> {
          Device device = requireDevice(home, name);
          Optional<LocalDate> explicitDate = planner.findExplicitDate(agent, device, now);
          Reason.CONFLICT.require(
              explicitDate.isEmpty(),
              "the plans that were submitted for %s take precedence over events; revise those",
              explicitDate.map(LocalDate::toString).orElse(""));
          return new DeviceNeeds(
                  device, now, getZone(), new DispatchReader(schedule, agent, planner.devices()))
              .createChange(event, chargers.detectsCar(agent, name));
        });
  }

  /** Logs {@code report} also if the device {@code name} has yet to be described or restored. */
  public void applyChargerReport(AgentConfig agent, String name, ChargerReport report)
      throws IOException {
    addEntry(agent, name, (home, now) -> new DeviceChange.Report(report));
  }

  /**
   * Plans the energy again that the device {@code name} was told to draw in {@code range}, as far
   * as its session lasts. The part of the range that has not elapsed is ignored, and a time that is
   * reported twice counts once.
   */
  public void applyUndelivered(AgentConfig agent, String name, TimeRange range) throws IOException {
    addEntry(agent, name, (home, now) -> new DeviceChange.Undelivered(range));
  }

  /** Returns when this host did not run before it started; empty on a new disk. */
  public TimeRange getDowntime() {
    return new TimeRange(downtimeStart, startTime);
  }

  /** Returns the first whole minute that a change can affect. */
  public Instant getRevisionStart() {
    return planner.getRevisionStart();
  }

  public boolean hasReadBackups() {
    return schedule.host().hasReadBackups();
  }

  /** Returns whether a backup may yet bring the devices and events that this disk lacks. */
  public boolean awaitsBackups() {
    return !hasReadBackups() && System.nanoTime() - startNanos < BACKUP_TIMEOUT_NANOS;
  }

  public ChargerRegistry getChargers() {
    return chargers;
  }

  /** Returns the dispatches of {@code device} on the dates that {@code range} touches. */
  public List<Dispatch> listDispatches(AgentConfig agent, Device device, TimeRange range) {
    return createReader(agent).listDispatches(device, range);
  }

  /** Returns the log's entries for the device {@code name}, oldest first. */
  public List<Entry> listEntries(AgentConfig agent, String name) {
    return getHome(agent).log().getEntries().stream()
        .filter(entry -> entry.device().equals(name))
        .toList();
  }

  public Optional<Device> findDevice(AgentConfig agent, String name) {
    return getHome(agent).findDevice(name);
  }

  /** Returns whether {@code event} is the latest that the member or the charger has sent. */
  public boolean isLatestEvent(AgentConfig agent, String name, DeviceEvent event) {
    return getHome(agent).log().endsWithEvent(name, event);
  }

  private void addEntry(
      AgentConfig agent, String name, BiFunction<HomeDevices, Instant, DeviceChange> createChange)
      throws IOException {
    changeDevices(agent, home -> withEntry(agent, home, name, createChange));
  }

  private HomeDevices withEntry(
      AgentConfig agent,
      HomeDevices home,
      String name,
      BiFunction<HomeDevices, Instant, DeviceChange> createChange) {
    boolean isTimeUnconfirmed = !hasLedgerTime();
    Instant now = planner.getRevisionStart();
    var entry =
        new Entry(
            home.log().createId(schedule.getNow().toEpochMilli()),
            now,
            isTimeUnconfirmed,
            name,
            createChange.apply(home, now));
    if (isTimeUnconfirmed) {
      planner.unconfirmedEvents().addEntry(agent, entry);
    }
    return home.withLog(home.log().withEntry(entry));
  }

  public boolean hasLedgerTime() {
    return schedule.host().getLedgerTimeMillis().isPresent();
  }

  /** Adds or changes a device. Only the backup can tell which setpoint names are free. */
  public void putDevice(AgentConfig agent, String name, DeviceDescription description)
      throws IOException {
    changeDevices(
        agent,
        home -> {
          HomeDevices changed =
              withEntry(
                  agent,
                  home,
                  name,
                  (same, now) ->
                      same.createChange(name, chargers.fitDescription(agent, name, description)));
          Reason.UNAVAILABLE.require(
              changed.nextNumber() == home.nextNumber() || schedule.host().hasReadBackups(),
              "this host has not reached the ledger since it started, so it may not know all of the home's devices; add %s once it is connected",
              name);
          changed.requirePowerLimit(
              schedule.createDay(schedule.getToday()), agent.powerLimitWatts());
          return changed;
        });
  }

  void deleteDevice(AgentConfig agent, String name) throws IOException {
    addEntry(
        agent,
        name,
        (home, now) -> {
          requireDevice(home, name);
          return new DeviceChange.Deletion();
        });
  }

  /**
   * {@code watts} has one value per slot from the start of {@code day}, or is empty to remove it.
   */
  void setForecast(AgentConfig agent, DeliveryDay day, Optional<int[]> watts) throws IOException {
    LocalDate today = schedule.getToday();
    LocalDate lastDate = today.plusDays(MAX_FORECAST_DAYS_AHEAD);
    Reason.INVALID.require(
        !day.date().isBefore(today) && !day.date().isAfter(lastDate),
        "date is %s, expected %s to %s",
        day.date(),
        today,
        lastDate);
    changeDevices(agent, home -> home.withForecast(day.date(), watts, today.minusDays(1)));
  }

  private void changeDevices(AgentConfig agent, UnaryOperator<HomeDevices> change)
      throws IOException {
    synchronized (schedule.store().getLock(agent.number())) {
      planner.confirmEventTimes(agent);
      HomeDevices before = getHome(agent);
      HomeDevices changed;
      try {
        changed = change.apply(before);
      } catch (IllegalArgumentException e) {
        throw new RefusedException(Reason.INVALID, String.valueOf(e.getMessage()));
      }
      planner.storeDevices(agent, changed);
      try {
        planner.updatePlans(agent, Optional.empty(), /* renewsCandidates= */ false);
      } catch (IOException | RefusedException e) {
        if (Reason.CONFLICT.isCauseOf(e)) {
          throw new RefusedException(
              Reason.CONFLICT,
              "the change is stored, but its plans conflict with submitted ones: "
                  + e.getMessage());
        }
        undoChange(agent, before, e);
        throw e;
      }
    }
  }

  /** A date whose plans have already been revised gets them back now, or else in the next slot. */
  private void undoChange(AgentConfig agent, HomeDevices before, Exception cause)
      throws IOException {
    try {
      planner.storeDevices(agent, before);
    } catch (IOException e) {
      throw new IOException("the change is stored, and applies once its plans are", e);
    }
    try {
      planner.updatePlans(agent, Optional.empty(), /* renewsCandidates= */ false);
    } catch (IOException | RefusedException e) {
      cause.addSuppressed(e);
    }
  }

  private DeviceState describeDevice(
      AgentConfig agent, Device device, DispatchReader reader, Instant now) {
    Instant revisionStart = planner.getRevisionStart();
    return new DeviceState(
        device.name(),
        device.description(),
        device.findSetpointName().orElse(null),
        reader
            .findWatts(device, now)
            // Plans have 0 before a heat pump's first minute, and if they do not name it. Neither
            // must switch it off.
            .filter(
                watts ->
                    watts > 0
                        || !(device.description() instanceof HeatPump)
                        || (!now.isBefore(device.progress().describedAt())
                            && reader.isNamed(device, now)))
            .orElse(null),
        reader.listPlannedDispatches(device, now),
        new DeviceNeeds(device, revisionStart, getZone(), reader)
            .describeSession(now.truncatedTo(ChronoUnit.SECONDS), getDowntime())
            .orElse(null),
        chargers.listWarnings(agent, device.name()));
  }

  /** Throws if a wrong secret hides the instruction. */
  private DispatchReader createReader(AgentConfig agent) {
    LocalDate today = schedule.getToday();
    today.datesUntil(today.plusDays(2)).forEach(date -> instructions.checkSecret(agent, date));
    return new DispatchReader(schedule, agent, planner.devices());
  }

  private HomeDevices getHome(AgentConfig agent) {
    return planner.devices().getDevices(agent.number());
  }

  private static Device requireDevice(HomeDevices home, String name) {
    return home.findDevice(name)
        .orElseThrow(
            () -> new RefusedException(Reason.NOT_FOUND, "the home has no device of that name"));
  }

  private ZoneId getZone() {
    return schedule.cluster().timeZone();
  }
}
