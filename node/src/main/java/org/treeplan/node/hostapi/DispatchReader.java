package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.BackedUpDispatches;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceNeeds;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.Session;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.protocol.message.Command;

/**
 * Reads a home's setpoints across dates. A plan continues after its midnight only if the next date
 * has none. It derives each date's instruction once, so it serves one request. Not thread-safe.
 */
final class DispatchReader implements DeviceNeeds.Instructions {
  private final HomeSchedule schedule;
  private final AgentConfig agent;
  private final List<BackedUpDispatches> restoredDispatches;
  private final Function<DeliveryDay, Optional<DayPlan>> readPlan;
  private final Map<LocalDate, Optional<DayPlan>> plans = new HashMap<>();

  DispatchReader(HomeSchedule schedule, AgentConfig agent, DeviceStore devices) {
    this(schedule, agent, devices, day -> schedule.findPlan(agent, day));
  }

  private DispatchReader(
      HomeSchedule schedule,
      AgentConfig agent,
      DeviceStore devices,
      Function<DeliveryDay, Optional<DayPlan>> readPlan) {
    this.schedule = schedule;
    this.agent = agent;
    this.readPlan = readPlan;
    restoredDispatches = devices.listRestoredDispatches(agent.number());
  }

  /** Returns a reader that records no instruction, and so waits for no write. */
  static DispatchReader createForBackup(
      HomeSchedule schedule, AgentConfig agent, DeviceStore devices) {
    return new DispatchReader(
        schedule, agent, devices, day -> schedule.derivePlan(agent, day, schedule.findRound(day)));
  }

  Optional<DayPlan> findPlan(LocalDate date) {
    return plans.computeIfAbsent(date, unused -> readPlan.apply(schedule.createDay(date)));
  }

  @Override
  public List<Dispatch> listDispatches(Device device, TimeRange range) {
    return device.findSetpointName().map(name -> listDispatches(name, range)).orElse(List.of());
  }

  /**
   * Returns the dispatches of the setpoint {@code name} on the dates that {@code range} touches.
   */
  List<Dispatch> listDispatches(String name, TimeRange range) {
    var dispatches = new ArrayList<Dispatch>();
    for (LocalDate date :
        toDate(range.start()).datesUntil(toDate(range.end()).plusDays(1)).toList()) {
      findRestored(name, date)
          .map(BackedUpDispatches::dispatches)
          .orElseGet(() -> listInstructed(name, date))
          .forEach(run -> appendRun(dispatches, run));
    }
    return dispatches;
  }

  /**
   * Returns the dispatches of the dates whose backups expire before the session of {@code device}
   * ends.
   */
  List<BackedUpDispatches> listExpiringDispatches(Device device) {
    Session session = device.progress().session();
    String name = device.findSetpointName().orElse(null);
    var copies = new ArrayList<BackedUpDispatches>();
    if (session == null || name == null || !session.end().isAfter(schedule.getNow())) {
      return copies;
    }
    for (LocalDate date = toDate(session.countedFrom());
        Command.StoreBackups.hasExpired(date.toString(), session.end().toEpochMilli());
        date = date.plusDays(1)) {
      Optional<BackedUpDispatches> restored = findRestored(name, date);
      if (restored.isPresent()) {
        copies.add(restored.get());
      } else if (findPlanInForce(date).isPresent()) {
        copies.add(
            new BackedUpDispatches(date, name, getBackupMillis(date), listInstructed(name, date)));
      }
    }
    return copies;
  }

  /** Returns whether this disk has no instruction for the date of {@code copy}, or an older one. */
  boolean lacksInstruction(BackedUpDispatches copy) {
    return getBackupMillis(copy.date()) < copy.backupMillis()
        || findPlanInForce(copy.date()).isEmpty();
  }

  /** Until a date has elapsed, its own backup and plans decide. */
  private Optional<BackedUpDispatches> findRestored(String name, LocalDate date) {
    return restoredDispatches.stream()
        .filter(copy -> copy.date().equals(date) && copy.setpoint().equals(name))
        .filter(copy -> date.isBefore(schedule.getToday()) && lacksInstruction(copy))
        .findFirst();
  }

  private long getBackupMillis(LocalDate date) {
    return schedule.getServedPlan(agent, schedule.createDay(date)).backupMillis();
  }

  private List<Dispatch> listInstructed(String name, LocalDate date) {
    Instant start = schedule.createDay(date).getStart();
    Instant end = schedule.createDay(date.plusDays(1)).getStart();
    return findPlanInForce(date).stream()
        .flatMap(
            plan ->
                Dispatch.listPeriods(plan.curve().getSeries(name), plan.getDay().getStart())
                    .stream())
        .filter(run -> run.end().isAfter(start) && run.start().isBefore(end))
        .map(
            run ->
                new Dispatch(
                    TimeRange.findLater(run.start(), start),
                    TimeRange.findEarlier(run.end(), end),
                    run.watts()))
        .toList();
  }

  /** Returns the dispatches that have not ended, until the end of the day after tomorrow. */
  List<Dispatch> listPlannedDispatches(Device device, Instant now) {
    LocalDate today = toDate(now);
    Instant lastMidnight = schedule.createDay(today.plusDays(2)).getStart();
    return listDispatches(
            device, new TimeRange(schedule.createDay(today.minusDays(1)).getStart(), lastMidnight))
        .stream()
        .filter(run -> run.end().isAfter(now))
        .toList();
  }

  /** Empty if no plan has a setpoint for {@code device} at {@code time}. */
  Optional<Integer> findWatts(Device device, Instant time) {
    return findPlanInForce(toDate(time))
        .map(
            plan ->
                device
                    .findSetpointName()
                    .map(plan.curve()::getSeries)
                    .orElse(StepSeries.EMPTY)
                    .getValue(HomeSchedule.toSecond(plan.getDay(), time)))
        .filter(watts -> !watts.isNaN())
        .map(Double::intValue);
  }

  /** Returns false if the member's plans for {@code time} state no setpoint for {@code device}. */
  boolean isNamed(Device device, Instant time) {
    return findPlanInForce(toDate(time))
        .filter(plan -> plan.omitsSetpoint(device.findSetpointName().orElse("")))
        .isEmpty();
  }

  private Optional<DayPlan> findPlanInForce(LocalDate date) {
    return findPlan(date).or(() -> findPlan(date.minusDays(1)));
  }

  private static void appendRun(List<Dispatch> dispatches, Dispatch run) {
    int last = dispatches.size() - 1;
    boolean isContinued =
        last >= 0
            && dispatches.get(last).end().equals(run.start())
            && dispatches.get(last).watts() == run.watts();
    dispatches.add(
        isContinued ? new Dispatch(dispatches.remove(last).start(), run.end(), run.watts()) : run);
  }

  private LocalDate toDate(Instant time) {
    return LocalDate.ofInstant(time, schedule.cluster().timeZone());
  }
}
