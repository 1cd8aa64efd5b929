package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceDescription;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.HeatPump;
import org.treeplan.node.devices.HomeDevices;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Reads and changes a home's devices, for the routes and the integrations. A change returns once it
 * and the revised plans are on disk. Bad input throws a {@link RefusedException} and changes
 * nothing. Thread-safe; may block on disk I/O, but never on the network.
 */
public final class DeviceControl {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceControl.class);
  private static final int MAX_FORECAST_DAYS_AHEAD = 7;

  private final UnconfirmedEvents unconfirmedEvents = new UnconfirmedEvents();
  private final DevicePlanner planner;
  private final HomeSchedule schedule;
  private final InstructionReader instructions;
  private final Instant startTime;

  /** At most a slot before the previous process ended. A new disk knows no downtime. */
  private final Instant downtimeStart;

  DeviceControl(DevicePlanner planner, InstructionReader instructions) {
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
    Collection<Slot> slots = devices.isEmpty() ? List.of() : listSlots(agent);
    Instant now = schedule.getNow();
    return devices.stream().map(device -> describeDevice(device, slots, now)).toList();
  }

  /** Covers the agent's instructions and devices, except the energy that a session still needs. */
  public ChangeStamp createChangeStamp(AgentConfig agent) {
    return ChangeStamp.create(schedule, agent)
        .withInput(planner.devices().findDevices(agent.number()));
  }

  public DeviceState getDevice(AgentConfig agent, String name) {
    return describeDevice(requireDevice(getHome(agent), name), listSlots(agent), schedule.getNow());
  }

  /**
   * Revises the plans from the next whole minute. Refused while explicit plans control the device.
   */
  public void applyEvent(AgentConfig agent, String name, DeviceEvent event) throws IOException {
    applyEvent(agent, name, event, UnaryOperator.identity());
  }

  /** Unplugs a car that has left at an unknown time, so that its session cannot be resumed. */
  public void applyMissedDeparture(AgentConfig agent, String name) throws IOException {
    applyEvent(
        agent, name, DeviceEvent.of(DeviceEvent.Type.UNPLUGGED), Device::withoutInterruptedSession);
  }

  /** A charger cannot state the energy after a drive, so a long absence needs all of it again. */
  public void applyChargerArrival(AgentConfig agent, String name) throws IOException {
    if (requireDevice(getHome(agent), name).hasLongInterruption(planner.getRevisionStart())) {
      applyMissedDeparture(agent, name);
    }
    applyEvent(agent, name, DeviceEvent.of(DeviceEvent.Type.PLUGGED_IN));
  }

  /** Plans the energy of the host's downtime again, for a car whose charger had no power either. */
  public void applyPowerLoss(AgentConfig agent, String name) throws IOException {
    DeviceState.SessionState session = getDevice(agent, name).session();
    if (session != null && session.unverifiedKwh() > 0) {
      double lackingKwh = session.remainingKwh() + session.unverifiedKwh();
      applyEvent(agent, name, new DeviceEvent(DeviceEvent.Type.PLUGGED_IN, lackingKwh, null));
    }
  }

  public boolean hasReadBackups() {
    return schedule.host().hasReadBackups();
  }

  public Optional<Device> findDevice(AgentConfig agent, String name) {
    return getHome(agent).findDevice(name);
  }

  private void applyEvent(
      AgentConfig agent, String name, DeviceEvent event, UnaryOperator<Device> adjustResult)
      throws IOException {
    BiFunction<Device, Instant, Device> applyAt =
        (device, time) ->
            adjustResult.apply(
                device.applyEvent(
                    event, time, getZone(), listDispatches(device, listSlots(agent))));
    correctEventTimes(agent);
    changeDevices(
        agent,
        home -> {
          Device device = requireDevice(home, name);
          Optional<LocalDate> explicitDate = planner.findExplicitDate(agent, device);
          Reason.CONFLICT.require(
              explicitDate.isEmpty(),
              "the plans that were submitted for %s take precedence over events; revise those",
              explicitDate.map(LocalDate::toString).orElse(""));
          boolean hasLedgerTime = hasLedgerTime();
          Instant now = planner.getRevisionStart();
          Device changed = applyAt.apply(device, now);
          if (!hasLedgerTime) {
            unconfirmedEvents.addEvent(
                agent, new UnconfirmedEvents.Event(device, now, System.nanoTime(), applyAt));
          }
          return home.withDevice(changed);
        });
  }

  /** Applies the events again that a wrong clock has mistimed, once the ledger's time is known. */
  void correctEventTimes() {
    for (AgentConfig agent : unconfirmedEvents.listAgents()) {
      try {
        correctEventTimes(agent);
      } catch (IOException | RefusedException e) {
        LOG.warn("Cannot yet correct the times of agent {}'s events: {}", agent.id(), e.toString());
      }
    }
  }

  private void correctEventTimes(AgentConfig agent) throws IOException {
    synchronized (schedule.store().getLock(agent.number())) {
      if (hasLedgerTime()) {
        Instant now = planner.getRevisionStart();
        List<UnconfirmedEvents.Event> events = unconfirmedEvents.listMistimedEvents(agent, now);
        if (!events.isEmpty()) {
          storeDevices(agent, repeatEvents(getHome(agent), events, now));
        }
        unconfirmedEvents.removeEvents(agent);
        if (!events.isEmpty()) {
          planner.updatePlans(agent, Optional.empty());
        }
      }
    }
  }

  private HomeDevices repeatEvents(
      HomeDevices home, List<UnconfirmedEvents.Event> events, Instant now) {
    HomeDevices corrected = home;
    for (Device device : home.devices()) {
      List<UnconfirmedEvents.Event> own =
          events.stream()
              .filter(
                  event ->
                      event.before().name().equals(device.name())
                          && event.before().number() == device.number())
              .toList();
      Device repeated =
          own.isEmpty() ? device : device.withEventsOf(own.get(0).before(), now, getZone());
      for (UnconfirmedEvents.Event event : own) {
        try {
          repeated = event.applyAt().apply(repeated, event.computeTrueTime(now));
        } catch (IllegalArgumentException | RefusedException e) {
          LOG.warn(
              "An event of {} does not apply at its true time: {}", device.name(), e.getMessage());
        }
      }
      corrected = corrected.withDevice(repeated);
    }
    return corrected;
  }

  private boolean hasLedgerTime() {
    return schedule.host().getLedgerTimeMillis().isPresent();
  }

  /** Adds or changes a device. Only the backup can tell which setpoint names are free. */
  public void putDevice(AgentConfig agent, String name, DeviceDescription description)
      throws IOException {
    changeDevices(
        agent,
        home -> {
          Instant now = planner.getRevisionStart();
          HomeDevices described = home.withDescription(name, description, now, getZone());
          Device device = requireDevice(described, name);
          HomeDevices changed =
              home.findDevice(name)
                  .filter(earlier -> earlier.number() == device.number() && !earlier.equals(device))
                  .map(
                      earlier ->
                          device.withDeliveriesOf(
                              earlier, now, getZone(), listDispatches(earlier, listSlots(agent))))
                  .map(described::withDevice)
                  .orElse(described);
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
    changeDevices(agent, home -> home.withoutDevice(requireDevice(home, name).name()));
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
      HomeDevices changed;
      try {
        changed = change.apply(getHome(agent));
      } catch (IllegalArgumentException e) {
        throw new RefusedException(Reason.INVALID, String.valueOf(e.getMessage()));
      }
      storeDevices(agent, changed);
      try {
        planner.updatePlans(agent, Optional.empty());
      } catch (RefusedException e) {
        if (!Reason.CONFLICT.isCauseOf(e)) {
          throw e;
        }
        throw new RefusedException(
            Reason.CONFLICT,
            "the change is stored, but its plans conflict with submitted ones: " + e.getMessage());
      }
    }
  }

  private void storeDevices(AgentConfig agent, HomeDevices changed) throws IOException {
    planner.devices().storeDevices(agent.number(), changed, schedule.getNow().toEpochMilli());
    // The backups have the descriptions, also if a change leaves the plans as they are.
    LocalDate today = schedule.getToday();
    today
        .datesUntil(today.plusDays(2))
        .forEach(date -> schedule.host().notifyPlans(agent.number(), date.toString()));
  }

  private DeviceState describeDevice(Device device, Collection<Slot> slots, Instant now) {
    List<Dispatch> dispatches = listDispatches(device, slots);
    return new DeviceState(
        device.name(),
        device.description(),
        device.findSetpointName().orElse(null),
        slots.stream()
            .filter(slot -> slot.end().isAfter(now) && !slot.start().isAfter(now))
            .findFirst()
            .flatMap(slot -> device.findSetpointName().map(slot.setpoints()::get))
            .map(Number::intValue)
            // Plans have 0 before a heat pump's first minute, in which it must not be switched off.
            .filter(
                watts ->
                    watts > 0
                        || !(device.description() instanceof HeatPump)
                        || !now.isBefore(device.describedAt()))
            .orElse(null),
        dispatches.stream().filter(dispatch -> dispatch.end().isAfter(now)).toList(),
        device
            .findSession(planner.getRevisionStart(), getZone())
            .map(
                session ->
                    DeviceState.SessionState.create(
                        session,
                        dispatches,
                        now,
                        downtimeStart,
                        Collections.min(List.of(now, startTime))))
            .orElse(null));
  }

  /** Starts with the earliest date on which a current session may have begun. */
  private Collection<Slot> listSlots(AgentConfig agent) {
    Instant now = schedule.getNow();
    LocalDate today = schedule.getToday();
    LocalDate first =
        getHome(agent).devices().stream()
            .flatMap(
                device ->
                    device
                        .findInterruptedSession(now)
                        .or(() -> device.findSession(now, getZone()))
                        .stream())
            .map(session -> LocalDate.ofInstant(session.start(), getZone()).plusDays(1))
            .reduce(today, (earliest, date) -> date.isBefore(earliest) ? date : earliest);
    return instructions.streamSlots(agent, first, today.plusDays(1)).toList();
  }

  private static List<Dispatch> listDispatches(Device device, Collection<Slot> slots) {
    return device
        .findSetpointName()
        .map(name -> DevicePlanner.listDispatches(slots, name))
        .orElse(List.of());
  }

  private HomeDevices getHome(AgentConfig agent) {
    return planner.devices().findDevices(agent.number()).orElse(HomeDevices.EMPTY);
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
