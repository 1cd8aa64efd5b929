package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.LoadChanges;

/**
 * Detects a plan that moves energy into or out of the fixed slots of an instruction. Such a plan
 * would lose a load or run it twice once those slots are overwritten.
 *
 * <p>Each load that the setpoints name is compared by itself, and the rest of the power is a
 * forecast. Plans that name none have only their imported power to compare.
 */
public record MovedEnergy(FixedLoad followed, int daySlotCount, int slotSeconds) {
  /** The default lookahead. A rolling plan only predicts what the next day does after it. */
  private static final int NIGHT_SECONDS = 12 * 3600;

  /**
   * Returns the watt-hours that {@code plan} moves into the elapsed slots, or 0 within the
   * tolerance.
   */
  public double computeElapsedWattHours(int[] plan, LoadChanges loads) {
    return computeElapsedWattHours(plan, loads, followed.elapsedSlotCount());
  }

  private double computeElapsedWattHours(int[] plan, LoadChanges loads, int elapsedSlotCount) {
    return computeMovedWattHours(
        Arrays.copyOf(plan, Math.min(plan.length, followed.watts().length)),
        loads,
        slot -> slot < elapsedSlotCount);
  }

  /** Like {@link #computeElapsedWattHours}, for the slots of a next day that is final. */
  public double computeNextDayWattHours(int[] plan, LoadChanges loads) {
    return followed.nextDaySlot().isEmpty()
        ? 0
        : computeMovedWattHours(plan, loads, slot -> slot >= daySlotCount && slot < plan.length);
  }

  /**
   * Returns the watt-hours of a load that {@code wholePlan} adds before the noon of a next day that
   * is final, or 0.
   */
  public double computeAddedWattHours(int[] wholePlan, LoadChanges loads) {
    int[] plan =
        Arrays.copyOf(
            wholePlan, Math.min(wholePlan.length, daySlotCount + NIGHT_SECONDS / slotSeconds));
    if (followed.nextDaySlot().isEmpty() || followed.watts().length < daySlotCount) {
      return 0;
    }
    int[] changes = computeImportChanges(plan);
    int baseRiseWatts = Math.max(0, Arrays.stream(changes).skip(daySlotCount).min().orElse(0));
    Arrays.setAll(changes, slot -> changes[slot] - baseRiseWatts);
    return findSignificantWattHours(
        loads.isKnown() ? loads.wattsByDevice().stream() : Stream.of(dropSmallChanges(changes)),
        watts -> Math.max(0, sumWatts(watts, slot -> slot >= daySlotCount && slot < plan.length)));
  }

  /**
   * Returns whether the one of {@code plans} that is nearest in the fixed slots can take over at
   * any slot from {@code firstSlot} to the end of the elapsed ones.
   */
  boolean permitsNearestPlan(PlanSet plans, IntFunction<LoadChanges> compareLoads, int firstSlot) {
    List<Integer> indexes = IntStream.range(0, plans.getPlanCount()).boxed().toList();
    List<LoadChanges> loads = indexes.stream().map(compareLoads::apply).toList();
    Comparator<Integer> byDistance =
        Comparator.<Integer>comparingLong(index -> loads.get(index).computeDistanceWatts(followed))
            .thenComparingLong(index -> followed.computeDistanceWatts(plans.getWatts(index)));
    int nearest = Collections.min(indexes, byDistance);
    return indexes.stream()
        .filter(index -> byDistance.compare(index, nearest) == 0)
        .anyMatch(index -> permitsPlan(plans.getWatts(index), loads.get(index), firstSlot));
  }

  private boolean permitsPlan(int[] plan, LoadChanges loads, int firstSlot) {
    int lastSlot = Math.min(followed.elapsedSlotCount(), followed.watts().length);
    // No alignment overwrites the next day of such a plan, so no named load may move within it.
    int endSlot = Math.max(plan.length, followed.watts().length);
    return IntStream.range(followed.nextDaySlot().orElse(endSlot), endSlot)
            .allMatch(
                start -> computeMovedWattHours(followed.watts(), loads, slot -> slot >= start) == 0)
        && computeNextDayWattHours(plan, loads) == 0
        && IntStream.rangeClosed(Math.min(firstSlot, lastSlot), lastSlot)
            .allMatch(count -> computeElapsedWattHours(plan, loads, count) == 0);
  }

  /** A load has moved by as much as its fixed and its other slots change in opposite directions. */
  private double computeMovedWattHours(int[] plan, LoadChanges loads, IntPredicate isFixed) {
    if (followed.watts().length < daySlotCount) {
      return 0;
    }
    return findSignificantWattHours(
        Stream.concat(
            loads.wattsByDevice().stream(), Stream.of(computeUnnamedChanges(plan, loads, isFixed))),
        watts -> {
          long fixedSum = sumWatts(watts, isFixed);
          int sign = Long.signum(fixedSum);
          return sign
              * Math.max(0, Math.min(sign * fixedSum, -sign * sumWatts(watts, isFixed.negate())));
        });
  }

  /** Returns the changes of the imported power that do not count as a new forecast. */
  private int[] computeUnnamedChanges(int[] plan, LoadChanges loads, IntPredicate isFixed) {
    int[] changes = computeImportChanges(plan);
    if (sumWatts(changes, slot -> true) == 0) {
      return changes;
    }
    // A device that gains energy may have run in slots for which the instruction has no setpoints.
    return loads.isKnown()
            && loads.otherSlots().stream().noneMatch(isFixed)
            && loads.wattsByDevice().stream().allMatch(watts -> sumWatts(watts, slot -> true) == 0)
        ? new int[0]
        : dropSmallChanges(changes);
  }

  private int[] dropSmallChanges(int[] changes) {
    int[] watts = followed.watts();
    int medianWatts = Arrays.stream(watts).map(Math::abs).sorted().toArray()[watts.length / 2];
    return Arrays.stream(changes)
        .map(change -> Math.abs(change) > medianWatts ? change : 0)
        .toArray();
  }

  /** Returns the first sum of {@code loads} whose energy exceeds the tolerance, or 0. */
  private double findSignificantWattHours(Stream<int[]> loads, ToLongFunction<int[]> sumLoad) {
    double tolerance =
        EnergyTolerance.computeWattHours(followed.watts(), daySlotCount, slotSeconds);
    return loads
        .mapToLong(sumLoad)
        .mapToDouble(sum -> EnergyTolerance.toWattHours((double) sum, slotSeconds))
        .filter(wattHours -> Math.abs(wattHours) > tolerance)
        .findFirst()
        .orElse(0);
  }

  private static long sumWatts(int[] watts, IntPredicate isIncluded) {
    return IntStream.range(0, watts.length).filter(isIncluded).mapToLong(slot -> watts[slot]).sum();
  }

  private int[] computeImportChanges(int[] plan) {
    return IntStream.range(0, plan.length).map(slot -> computeChangeWatts(plan, slot)).toArray();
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
