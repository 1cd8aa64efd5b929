package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceNeeds;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.plans.StepSeries;

/**
 * Reads a home's setpoints across dates. A plan continues after its midnight only if the next date
 * has none. It derives each date's instruction once, so it serves one request. Not thread-safe.
 */
final class DispatchReader implements DeviceNeeds.Instructions {
  private final HomeSchedule schedule;
  private final AgentConfig agent;
  private final Map<LocalDate, Optional<DayPlan>> plans = new HashMap<>();

  DispatchReader(HomeSchedule schedule, AgentConfig agent) {
    this.schedule = schedule;
    this.agent = agent;
  }

  Optional<DayPlan> findPlan(LocalDate date) {
    return plans.computeIfAbsent(
        date, unused -> schedule.findPlan(agent, schedule.createDay(date)));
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
      Instant start = schedule.createDay(date).getStart();
      Instant end = schedule.createDay(date.plusDays(1)).getStart();
      for (Dispatch run :
          findPlanInForce(date)
              .map(
                  plan ->
                      Dispatch.listPeriods(plan.curve().getSeries(name), plan.getDay().getStart()))
              .orElse(List.of())) {
        if (run.end().isAfter(start) && run.start().isBefore(end)) {
          appendRun(
              dispatches,
              new Dispatch(
                  TimeRange.findLater(run.start(), start),
                  TimeRange.findEarlier(run.end(), end),
                  run.watts()));
        }
      }
    }
    return dispatches;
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
