package org.treeplan.node.hostapi;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.core.devices.PausableTask;
import org.treeplan.core.devices.Task;
import org.treeplan.node.devices.DayTasks;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.StepSeries;

/**
 * Keeps what a home's devices would have drawn without any run, which its statement compares with.
 * A revision's default plan is not that: it repeats the instruction in the elapsed time, and then
 * starts all that is still due. So it gets <em>offsets</em>. They restore the earlier default plans
 * in the elapsed time, and remove the energy that those have already drawn for a session.
 *
 * @param current the instruction that the revision replaces
 * @param previous that of the day before
 */
record DefaultRecord(
    DayTasks tasks, int nowMinute, Optional<DayPlan> current, Optional<DayPlan> previous) {

  /** Returns the offsets of {@code defaultSchedules}, for each device that has any. */
  List<Setpoint> computeOffsets(int[][] defaultSchedules) {
    Stream<String> earlierNames =
        current.stream()
            .flatMap(plan -> Stream.of(plan.curve(), plan.getDefaultCurve(), getOffsets(plan)))
            .flatMap(curve -> curve.setpoints().stream())
            .map(Setpoint::name)
            .filter(Setpoint::isDeferrable);
    return Stream.concat(tasks.setpointNames().stream(), earlierNames)
        .distinct()
        .flatMap(
            name ->
                Optional.of(computeOffsets(name, defaultSchedules))
                    .filter(offsets -> Arrays.stream(offsets).anyMatch(watts -> watts != 0))
                    .map(offsets -> new Setpoint(name, StepSeries.ofSlots(offsets, 60)))
                    .stream())
        .toList();
  }

  private int[] computeOffsets(String name, int[][] defaultSchedules) {
    int[] offsets = new int[tasks.baseWatts().length];
    current.ifPresent(
        plan -> System.arraycopy(listOffsets(plan, name, nowMinute), 0, offsets, 0, nowMinute));
    int device = tasks.setpointNames().indexOf(name);
    for (Task task : tasks.tasks().stream().filter(each -> each.device() == device).toList()) {
      int[] unmoved = new int[offsets.length];
      int first = Math.max(nowMinute, task.startMinute());
      if (task instanceof PausableTask pump) {
        Arrays.fill(unmoved, Math.min(first, pump.endMinute()), pump.endMinute(), pump.watts());
      } else if (task instanceof EnergyTask due) {
        long drawn = sumElapsedOffsets(name, offsets, tasks.getOrigin(task));
        due.withInterruptibleEnergy(due.wattMinutes() - Math.max(0, drawn))
            .writeEarliest(unmoved, nowMinute);
      }
      for (int minute = first; minute < task.endMinute(); minute++) {
        offsets[minute] = unmoved[minute] - defaultSchedules[device][minute];
      }
    }
    return offsets;
  }

  /** Returns how much more than the instruction the default plans have drawn since {@code from}. */
  private long sumElapsedOffsets(String name, int[] offsets, Instant from) {
    Instant now = tasks.day().getStart().plusSeconds(60L * nowMinute);
    return Arrays.stream(offsets, Math.min(nowMinute, tasks.toIndex(from)), nowMinute)
            .asLongStream()
            .sum()
        + previous
            .filter(unused -> nowMinute > 0 && from.isBefore(tasks.day().getStart()))
            .map(
                plan ->
                    Arrays.stream(listOffsets(plan, name, toMinute(plan, now)))
                        .skip(Math.max(0, toMinute(plan, from)))
                        .asLongStream()
                        .sum())
            .orElse(0L);
  }

  /** Returns the recorded default of {@code plan} minus its instruction, for each first minute. */
  private static int[] listOffsets(DayPlan plan, String name, int minuteCount) {
    StepSeries offsets =
        getOffsets(plan)
            .getSeries(name)
            .addScaled(plan.getDefaultCurve().getSeries(name), 1)
            .addScaled(plan.curve().getSeries(name), -1);
    // The cast turns a gap into 0.
    return IntStream.range(0, minuteCount)
        .map(minute -> (int) offsets.getValue(60 * minute))
        .toArray();
  }

  private static PlanCurve getOffsets(DayPlan plan) {
    return plan.getVersion().getSubmitted().getDefaultOffsets();
  }

  private static int toMinute(DayPlan plan, Instant time) {
    return (int) Duration.between(plan.getDay().getStart(), time).toMinutes();
  }
}
