package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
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
  private static final int MAX_FORECAST_DAYS_AHEAD = 7;

  private final DevicePlanner planner;
  private final HomeSchedule schedule;
  private final InstructionReader instructions;

  DeviceControl(DevicePlanner planner, InstructionReader instructions) {
    this.planner = planner;
    this.instructions = instructions;
    schedule = planner.schedule();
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
    changeDevices(
        agent,
        home -> {
          Device device = requireDevice(home, name);
          Optional<LocalDate> explicitDate = planner.findExplicitDate(agent, device);
          Reason.CONFLICT.require(
              explicitDate.isEmpty(),
              "the plans that were submitted for %s take precedence over events; revise those",
              explicitDate.map(LocalDate::toString).orElse(""));
          return home.withDevice(
              device.applyEvent(
                  event,
                  planner.getRevisionStart(),
                  getZone(),
                  listDispatches(device, listSlots(agent))));
        });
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
                          device.withCreditOf(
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
      planner.devices().storeDevices(agent.number(), changed, schedule.getNow().toEpochMilli());
      // The backups have the descriptions, also if a change leaves the plans as they are.
      LocalDate today = schedule.getToday();
      today
          .datesUntil(today.plusDays(2))
          .forEach(date -> schedule.host().notifyPlans(agent.number(), date.toString()));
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
            .map(session -> DeviceState.SessionState.create(session, dispatches, now))
            .orElse(null));
  }

  /** Starts with the earliest date on which a current session may have begun. */
  private Collection<Slot> listSlots(AgentConfig agent) {
    LocalDate today = schedule.getToday();
    LocalDate first =
        getHome(agent).devices().stream()
            .flatMap(device -> device.findSession(schedule.getNow(), getZone()).stream())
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
