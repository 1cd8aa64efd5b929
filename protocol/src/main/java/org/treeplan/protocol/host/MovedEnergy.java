package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;

/**
 * Detects a plan that moves energy into or out of the fixed slots of an instruction. Such a plan
 * would lose a load or run it twice once those slots are overwritten.
 */
public record MovedEnergy(FixedLoad followed, int daySlotCount, int slotSeconds) {
  /**
   * Returns the watt-hours that {@code plan} moves into the elapsed slots, or 0 within the
   * tolerance.
   */
  public double computeElapsedWattHours(int[] plan) {
    return computeElapsedWattHours(plan, followed.elapsedSlotCount());
  }

  private double computeElapsedWattHours(int[] plan, int elapsedSlotCount) {
    return computeWattHours(
        plan, Math.min(plan.length, followed.watts().length), slot -> slot < elapsedSlotCount);
  }

  /** Like {@link #computeElapsedWattHours}, for the slots of a next day that is final. */
  public double computeNextDayWattHours(int[] plan) {
    return followed.nextDaySlot().isEmpty()
        ? 0
        : computeWattHours(plan, plan.length, slot -> slot >= daySlotCount);
  }

  /**
   * Returns whether the one of {@code plans} that is nearest in the fixed slots can take over at
   * any slot from {@code firstSlot} to the end of the elapsed ones.
   */
  boolean permitsNearestPlan(PlanSet plans, int firstSlot) {
    long minDistance =
        followed.computeDistanceWatts(
            plans.getWatts(plans.findNearestPlan(followed.watts(), followed::isFixed)));
    int lastSlot = Math.min(followed.elapsedSlotCount(), followed.watts().length);
    return IntStream.range(0, plans.getPlanCount())
        .mapToObj(plans::getWatts)
        .filter(
            plan ->
                followed.computeDistanceWatts(plan) == minDistance
                    && computeNextDayWattHours(plan) == 0)
        .anyMatch(
            plan ->
                IntStream.rangeClosed(Math.min(firstSlot, lastSlot), lastSlot)
                    .allMatch(count -> computeElapsedWattHours(plan, count) == 0));
  }

  /**
   * A new forecast also differs on both sides of the boundary. So energy counts as moved only if
   * the plan's total is unchanged, or in slots that change by more than the median power.
   */
  private double computeWattHours(int[] plan, int slotCount, IntPredicate isFixed) {
    int[] watts = followed.watts();
    if (watts.length < daySlotCount) {
      return 0;
    }
    int[] changes =
        IntStream.range(0, slotCount).map(slot -> computeChangeWatts(plan, slot)).toArray();
    int ignoredWatts =
        Arrays.stream(changes).asLongStream().sum() == 0
            ? 0
            : Arrays.stream(watts).map(Math::abs).sorted().toArray()[watts.length / 2];
    long fixedSum = 0;
    long otherSum = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      int change = Math.abs(changes[slot]) > ignoredWatts ? changes[slot] : 0;
      if (isFixed.test(slot)) {
        fixedSum += change;
      } else {
        otherSum += change;
      }
    }
    int sign = Long.signum(fixedSum);
    double wattHours =
        EnergyTolerance.toWattHours(
            (double) Math.min(sign * fixedSum, -sign * otherSum), slotSeconds);
    return wattHours > EnergyTolerance.computeWattHours(watts, daySlotCount, slotSeconds)
        ? sign * wattHours
        : 0;
  }

  /**
   * Ignores exported power, which follows the solar forecast. Past the end of the instruction, only
   * a load that its morning does not have is a change.
   */
  private int computeChangeWatts(int[] plan, int slot) {
    boolean isPastEnd = slot >= followed.watts().length;
    int change =
        Math.max(0, plan[slot])
            - Math.max(0, followed.watts()[isPastEnd ? slot % daySlotCount : slot]);
    return isPastEnd ? Math.max(0, change) : change;
  }
}
