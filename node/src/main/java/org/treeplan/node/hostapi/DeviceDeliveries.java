package org.treeplan.node.hostapi;

import java.time.Instant;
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
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.StepSeries;

/**
 * Tells the tasks of {@code day} what the record and the adjacent dates' explicit plans deliver.
 *
 * @param now the whole minute from which plans can change
 */
record DeviceDeliveries(
    HomeSchedule schedule, AgentConfig agent, DispatchReader reader, DeliveryDay day, Instant now)
    implements DayTasks.Deliveries {
  @Override
  public List<Dispatch> listDispatches(Device device, TimeRange range) {
    return reader.listDispatches(device, range);
  }

  @Override
  public List<Long> listExplicitIds() {
    return streamExplicitPlans()
        .flatMap(
            plan ->
                Stream.of(
                    plan.getVersion().getTerms().source().digest(),
                    (long) plan.getVersion().toSubmittedIndex(plan.planIndex())))
        .toList();
  }

  @Override
  public Optional<ExplicitPeriod> findExplicitPeriod(
      Device device, Instant from, Instant to, boolean isEvent) {
    return streamExplicitPlans()
        .flatMap(plan -> findPeriod(device, plan, from, to, isEvent).stream())
        .findFirst();
  }

  private Stream<DayPlan> streamExplicitPlans() {
    return Stream.of(-1, 1).flatMap(dayOffset -> findExplicitPlan(dayOffset).stream());
  }

  private Optional<DayPlan> findExplicitPlan(int dayOffset) {
    DeliveryDay adjacent = schedule.createDay(day.date().plusDays(dayOffset));
    boolean isExplicit =
        schedule.store().hasSubmittedPlans(agent.number(), adjacent.date().toString())
            && schedule.findVersion(agent, adjacent).filter(PlanVersion::isImported).isEmpty();
    return isExplicit ? reader.findPlan(adjacent.date()) : Optional.empty();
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
    // The instruction also has zeros for the devices that the plans do not name.
    boolean isReplacing =
        !isEvent
            && plan.getVersion().getTerms().source().overlap() == Overlap.REPLACE
            && !plan.getVersion()
                .getSubmitted()
                .getStatedSetpoints(plan.planIndex())
                .getSeries(getName(device))
                .isEmpty();
    if (!start.isBefore(end) || !(isReplacing || Dispatch.sumWattMinutes(runs, start, end) > 0)) {
      return Optional.empty();
    }
    return Optional.of(
        new ExplicitPeriod(
            start, end, Dispatch.sumWattMinutes(runs, TimeRange.findLater(start, now), end)));
  }

  private static String getName(Device device) {
    return device.findSetpointName().orElseThrow();
  }
}
