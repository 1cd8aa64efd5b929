package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DayTasks;
import org.treeplan.node.devices.DayTasks.ExplicitPeriod;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.StepSeries;

/**
 * Tells the tasks of {@code day} what the record and the adjacent dates' explicit plans deliver.
 *
 * @param now the whole minute from which plans can change
 */
record DeviceDeliveries(HomeSchedule schedule, AgentConfig agent, DeliveryDay day, Instant now)
    implements DayTasks.Deliveries {
  @Override
  public long sumWattMinutes(Device device, Instant from, Instant to) {
    Collection<Slot> slots =
        schedule.listSlots(
            agent,
            LocalDate.ofInstant(from, day.timeZone()),
            LocalDate.ofInstant(to, day.timeZone()));
    return Dispatch.sumWattMinutes(
        DevicePlanner.listDispatches(slots, device.findSetpointName().orElseThrow()), from, to);
  }

  @Override
  public Optional<ExplicitPeriod> findExplicitPeriod(
      Device device, Instant from, Instant to, boolean isEvent) {
    return Stream.of(-1, 1)
        .flatMap(dayOffset -> findExplicitPlan(dayOffset).stream())
        .flatMap(plan -> findPeriod(device, plan, from, to, isEvent).stream())
        .findFirst();
  }

  private Optional<DayPlan> findExplicitPlan(int dayOffset) {
    DeliveryDay adjacent = schedule.createDay(day.date().plusDays(dayOffset));
    boolean isExplicit =
        schedule.store().hasSubmittedPlans(agent.number(), adjacent.date().toString())
            && schedule.findVersion(agent, adjacent).filter(PlanVersion::isImported).isEmpty();
    return isExplicit ? schedule.findPlan(agent, adjacent) : Optional.empty();
  }

  private Optional<ExplicitPeriod> findPeriod(
      Device device, DayPlan plan, Instant from, Instant to, boolean isEvent) {
    boolean isPrevious = plan.getDay().date().isBefore(day.date());
    Instant midnight = (isPrevious ? day : plan.getDay()).getStart();
    StepSeries series =
        isPrevious
            ? plan.getNight(Optional.empty()).curve().getSeries(getName(device))
            : plan.getVersion().getOwnSeries(plan.planIndex(), getName(device));
    Instant start = Collections.max(List.of(from, midnight));
    Instant end = Collections.min(List.of(to, midnight.plusSeconds(series.getEndSecond())));
    List<Dispatch> runs = Dispatch.listPeriods(series, midnight);
    boolean isReplacing =
        !isEvent && plan.getVersion().getTerms().source().overlap() == Overlap.REPLACE;
    if (!start.isBefore(end) || !(isReplacing || Dispatch.sumWattMinutes(runs, start, end) > 0)) {
      return Optional.empty();
    }
    Instant open = Collections.min(List.of(end, Collections.max(List.of(start, now))));
    return Optional.of(
        new ExplicitPeriod(
            start,
            end,
            sumWattMinutes(device, start, open) + Dispatch.sumWattMinutes(runs, open, end)));
  }

  private static String getName(Device device) {
    return device.findSetpointName().orElseThrow();
  }
}
