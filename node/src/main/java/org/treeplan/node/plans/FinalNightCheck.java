package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.treeplan.protocol.host.MovedEnergy;
import org.treeplan.protocol.member.LoadChanges;

/**
 * Compares the plan {@code index} of a revision with the slots after midnight of a next day that is
 * final. The plan may have those of {@code followed}, or those of the next day's instruction.
 */
record FinalNightCheck(
    FollowedPlan followed,
    Submission submission,
    int index,
    BiPredicate<String, Integer> isCarried) {
  private record Comparison(MovedEnergy energy, int[] plan, LoadChanges loads) {
    double computeMovedWattHours() {
      return energy.computeNextDayWattHours(plan, loads);
    }

    double computeAddedWattHours() {
      return energy.computeAddedWattHours(plan, loads);
    }
  }

  /**
   * Returns the watt-hours that the plan moves into the night, unless the next day has that move.
   */
  double computeMovedWattHours() {
    if (!followed.freezesNextDay()) {
      return 0;
    }
    double wattHours = comparePlan(followed).computeMovedWattHours();
    if (wattHours == 0) {
      return followed.nextDay().filter(this::hasSameSupplyChange).isPresent()
          ? 0
          : computeMovedSupply();
    }
    return compareWithNextDay()
            .filter(
                next ->
                    wattHours > 0
                        ? next.energy().hasNightLoads(next.plan(), next.loads())
                        : next.computeMovedWattHours() == 0)
            .isPresent()
        ? 0
        : wattHours;
  }

  /** Returns the watt-hours of a load that neither day's instruction has. */
  double computeAddedWattHours() {
    double wattHours = comparePlan(followed).computeAddedWattHours();
    return followed
        .nextDay()
        .map(next -> comparePlan(omitOwnLoads(joinDays(next))))
        .map(next -> Math.min(wattHours, next.computeAddedWattHours()))
        .orElse(wattHours);
  }

  /**
   * Removes the loads of the next day that neither the plan nor {@code followed} has. Their absence
   * would offset a load that the plan adds.
   */
  private FollowedPlan omitOwnLoads(FollowedPlan joined) {
    Setpoints own = parseSetpoints();
    Setpoints current = followed.parseSetpoints();
    Setpoints next = joined.parseSetpoints();
    int[] nextLoad = next.omitSupply(joined.watts(), own);
    int[] planLoad = own.omitSupply(getWatts(), next);
    int[] currentLoad = current.omitSupply(followed.watts(), own);
    int[] watts = joined.watts().clone();
    for (int slot = 0; slot < Math.min(watts.length, planLoad.length); slot++) {
      int knownWatts =
          slot < currentLoad.length ? Math.max(currentLoad[slot], planLoad[slot]) : planLoad[slot];
      if (nextLoad[slot] - knownWatts >= MovedEnergy.MIN_LONG_LOAD_WATTS) {
        watts[slot] -= nextLoad[slot] - knownWatts;
      }
    }
    return joined.withValues(
        watts,
        next.clearLoads(
                (name, slot) -> own.getValue(name, slot) == 0 && current.getValue(name, slot) == 0)
            .formatSeries());
  }

  /** A battery follows the forecasts, so it counts only as far as it changes the imported power. */
  private double computeMovedSupply() {
    Setpoints own = parseSetpoints();
    Setpoints current = followed.parseSetpoints();
    int[] plan = followed.watts().clone();
    for (int slot = 0; slot < Math.min(plan.length, getWatts().length); slot++) {
      int rise = current.subtractSupply(own, slot);
      plan[slot] +=
          Math.max(Math.min(0, rise), Math.min(Math.max(0, rise), getWatts()[slot] - plan[slot]));
    }
    return followed.createMovedEnergy().computeNextDayWattHours(plan, LoadChanges.UNKNOWN);
  }

  /** Returns whether {@code next} and the plan change the supply equally in each night slot. */
  private boolean hasSameSupplyChange(FollowedPlan.NextDay next) {
    int daySlotCount = followed.day().getSlotCount();
    Setpoints own = parseSetpoints();
    Setpoints current = followed.parseSetpoints();
    Setpoints nextSetpoints = next.setpoints().prependSlots(daySlotCount);
    return IntStream.range(daySlotCount, Math.min(followed.watts().length, getWatts().length))
        .allMatch(
            slot ->
                current.subtractSupply(own, slot) == current.subtractSupply(nextSetpoints, slot));
  }

  /** Omits the changes of the power that a battery or curtailment explains. */
  private Comparison comparePlan(FollowedPlan reference) {
    Setpoints own = parseSetpoints();
    Setpoints other = reference.parseSetpoints();
    return new Comparison(
        reference
            .withValues(other.omitSupply(reference.watts(), own), reference.payload())
            .createMovedEnergy(),
        own.omitSupply(getWatts(), other),
        reference.compareLoads(submission, index, isCarried));
  }

  private Optional<Comparison> compareWithNextDay() {
    return followed.nextDay().map(this::joinDays).map(this::comparePlan);
  }

  private FollowedPlan joinDays(FollowedPlan.NextDay next) {
    int daySlotCount = followed.day().getSlotCount();
    int endSlot = followed.watts().length;
    int[] plan = getWatts();
    int[] joined =
        IntStream.concat(
                Arrays.stream(followed.watts()).limit(daySlotCount), Arrays.stream(next.watts()))
            .toArray();
    Setpoints own = parseSetpoints();
    Setpoints current = followed.parseSetpoints();
    // The rest of a load that the instruction's end cuts off needs only the next day's power.
    BiPredicate<String, Integer> completesLoad =
        (name, slot) ->
            slot < Math.min(plan.length, joined.length)
                && own.continuesLoad(name, slot, endSlot)
                && current.getValue(name, endSlot - 1) != 0
                && plan[slot] - joined[slot]
                    < CarriedLoads.MIN_MISSING_SHARE * own.getValue(name, slot);
    return followed.withValues(
        joined,
        next.setpoints()
            .prependSlots(daySlotCount)
            .addLoads(own, completesLoad.negate())
            .keepSlots(current, slot -> slot < daySlotCount)
            .formatSeries());
  }

  private int[] getWatts() {
    return submission.plans().getWatts(index);
  }

  private Setpoints parseSetpoints() {
    return submission.parseSetpoints(index, followed.day().getSlotCount());
  }
}
