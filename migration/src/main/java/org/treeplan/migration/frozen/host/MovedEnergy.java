package org.treeplan.migration.frozen.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;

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

  /** Widens the energy tolerance for an unnamed load that only one of two plans covers. */
  public static final int FORECAST_TOLERANCE_FACTOR = 5;

  /** A car charges with at least 6 A at 230 V. */
  public static final int MIN_LONG_LOAD_WATTS = 1300;

  /** Appliances of less power, such as a dishwasher, finish within this time. */
  private static final int MAX_SMALL_LOAD_SECONDS = 3 * 3600 + 1800;

  /** The share by which a new forecast may change the apparent power of a moved load. */
  private static final double MAX_MOVED_POWER_ERROR = 0.1;

  /** The slots [{@code start}, {@code end}). */
  private record Interval(int start, int end) {
    int getSlotCount() {
      return end - start;
    }

    /** Returns the mean of {@code watts} above the adjacent slot that is nearer to 0. */
    double computeRiseWatts(int[] watts) {
      int before = start > 0 ? watts[start - 1] : 0;
      int after = end < watts.length ? watts[end] : before;
      return Arrays.stream(watts, start, end).average().orElseThrow()
          - (Math.abs(before) < Math.abs(after) ? before : after);
    }
  }

  private double computeElapsedWattHours(int[] plan, LoadChanges loads, int elapsedSlotCount) {
    IntPredicate isElapsed = slot -> slot < elapsedSlotCount;
    int followedSlotCount = followed.watts().length;
    double wattHours =
        computeMovedWattHours(
            Arrays.copyOf(plan, Math.min(plan.length, followedSlotCount)), loads, isElapsed);
    if (wattHours != 0
        || loads.isKnown()
        || plan.length <= followedSlotCount
        || followedSlotCount < daySlotCount) {
      return wattHours;
    }
    // Past the instruction's end, the plan's own morning no longer has a load that it has moved.
    int[] changes = computeImportChanges(cropAtNoon(plan));
    for (int slot = followedSlotCount; slot < changes.length; slot++) {
      changes[slot] = Math.max(0, plan[slot] - Math.max(0, plan[slot - daySlotCount]));
    }
    wattHours = findMovedWattHours(dropSmallChanges(changes), loads, isElapsed);
    return Math.abs(wattHours) > FORECAST_TOLERANCE_FACTOR * computeToleranceWattHours()
        ? wattHours
        : 0;
  }

  private double computeToleranceWattHours() {
    return EnergyTolerance.computeWattHours(followed.watts(), daySlotCount, slotSeconds);
  }

  /** Returns {@code plan} until the noon of the next day. */
  public int[] cropAtNoon(int[] plan) {
    return Arrays.copyOf(plan, Math.min(plan.length, daySlotCount + NIGHT_SECONDS / slotSeconds));
  }

  /** Like {@link #computeElapsedWattHours}, for the slots of a next day that is final. */
  public double computeNextDayWattHours(int[] plan, LoadChanges loads) {
    if (!hasFinalNight()) {
      return 0;
    }
    // A device's run in the next afternoon must not offset one that has left the night.
    double wattHours = computeCoveredWattHours(plan, loads);
    return wattHours != 0
        ? wattHours
        : findMovedWattHours(
            cropDevices(loads, cropAtNoon(plan).length), slot -> slot >= daySlotCount);
  }

  /** Compares only the slots of {@code plan}. */
  private double computeCoveredWattHours(int[] plan, LoadChanges loads) {
    int[] changes = computeImportChanges(plan);
    if (sumWatts(changes, slot -> true) != 0) {
      changes =
          loads.isComplete()
              ? selectMovedLoads(omitNamedLoads(changes, loads))
              : selectSwitchedLoads(changes, 0);
    }
    return findMovedWattHours(
        Stream.concat(cropDevices(loads, plan.length), Stream.of(changes)),
        slot -> slot >= daySlotCount);
  }

  private static Stream<int[]> cropDevices(LoadChanges loads, int slotCount) {
    return loads.wattsByDevice().stream().map(watts -> Arrays.copyOf(watts, slotCount));
  }

  /**
   * Returns the watt-hours of a load that {@code plan} adds before the noon of a next day that is
   * final, or 0.
   */
  public double computeAddedWattHours(int[] plan, LoadChanges loads) {
    return computeAddedWattHours(plan, loads, change -> change);
  }

  private double computeAddedWattHours(
      int[] wholePlan, LoadChanges loads, IntUnaryOperator mapChange) {
    if (!hasFinalNight()) {
      return 0;
    }
    int[] plan = cropAtNoon(wholePlan);
    int[] changes = computeImportChanges(plan);
    // The slots that a load has left do not show the change of the base load.
    int[] largeChanges = dropSmallChanges(changes);
    int baseRiseWatts =
        Math.max(
            0,
            IntStream.range(daySlotCount, changes.length)
                .filter(slot -> largeChanges[slot] >= 0)
                .map(slot -> changes[slot])
                .min()
                .orElse(0));
    Arrays.setAll(changes, slot -> changes[slot] - baseRiseWatts);
    return findSignificantWattHours(
        loads.isKnown()
            ? loads.wattsByDevice().stream()
            : Stream.of(selectSwitchedLoads(changes, MIN_LONG_LOAD_WATTS)),
        watts ->
            Math.max(
                0,
                sumWatts(
                    Arrays.stream(watts).map(mapChange).toArray(),
                    slot -> slot >= daySlotCount && slot < plan.length)));
  }

  private boolean hasFinalNight() {
    return followed.nextDaySlot().isPresent() && followed.watts().length >= daySlotCount;
  }

  /**
   * Returns the intervals of large {@code changes} in which a load is switched on or off. A
   * forecast changes gradually.
   *
   * @param minLongWatts the power below which a long rise is a forecast too
   */
  private int[] selectSwitchedLoads(int[] changes, int minLongWatts) {
    int[] loads = dropSmallChanges(changes);
    for (Interval load : listIntervals(loads)) {
      int peakWatts = Arrays.stream(loads, load.start, load.end).map(Math::abs).max().orElseThrow();
      boolean isSwitched =
          IntStream.rangeClosed(Math.max(1, load.start), Math.min(load.end, loads.length - 1))
              .anyMatch(slot -> Math.abs(changes[slot] - changes[slot - 1]) > peakWatts / 3);
      boolean isBaseRise =
          loads[load.start] > 0
              && peakWatts < minLongWatts
              && load.getSlotCount() * slotSeconds > MAX_SMALL_LOAD_SECONDS;
      if (!isSwitched || isBaseRise) {
        Arrays.fill(loads, load.start, load.end, 0);
      }
    }
    return loads;
  }

  /**
   * Returns the switched loads of {@code changes} that recur with the opposite sign, the same
   * duration and about the same power. Beside named loads, any other change is a forecast.
   */
  private int[] selectMovedLoads(int[] changes) {
    int[] loads = selectSwitchedLoads(changes, 0);
    double minWattHours = FORECAST_TOLERANCE_FACTOR * computeToleranceWattHours();
    List<Interval> intervals = listIntervals(loads);
    for (Interval load : intervals) {
      double watts = load.computeRiseWatts(changes);
      boolean isMoved =
          EnergyTolerance.toWattHours(Math.abs(watts) * load.getSlotCount(), slotSeconds)
                  > minWattHours
              && intervals.stream()
                  .anyMatch(
                      other ->
                          other.getSlotCount() == load.getSlotCount()
                              && Math.abs(watts + other.computeRiseWatts(changes))
                                  <= MAX_MOVED_POWER_ERROR * Math.abs(watts));
      if (!isMoved) {
        Arrays.fill(loads, load.start, load.end, 0);
      }
    }
    return loads;
  }

  /** Returns the longest intervals in which {@code watts} is not 0 and has one sign. */
  private static List<Interval> listIntervals(int[] watts) {
    var intervals = new ArrayList<Interval>();
    int start = 0;
    for (int end = 1; end <= watts.length; end++) {
      if (end == watts.length || Integer.signum(watts[end]) != Integer.signum(watts[start])) {
        if (watts[start] != 0) {
          intervals.add(new Interval(start, end));
        }
        start = end;
      }
    }
    return intervals;
  }

  /** While each device keeps its energy, the rest of {@code changes} is a forecast. */
  private static int[] omitNamedLoads(int[] changes, LoadChanges loads) {
    int[] rest = new int[changes.length];
    if (!keepsEnergy(loads)) {
      for (int slot = 0; slot < rest.length; slot++) {
        int named = 0;
        for (int[] watts : loads.wattsByDevice()) {
          named += watts[slot];
        }
        rest[slot] =
            changes[slot]
                - Math.max(Math.min(0, named), Math.min(Math.max(0, named), changes[slot]));
      }
    }
    return rest;
  }

  private static boolean keepsEnergy(LoadChanges loads) {
    return loads.wattsByDevice().stream().allMatch(device -> sumWatts(device, slot -> true) == 0);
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

  /** Returns whether one of {@code plans} can take over without any change of a final next day. */
  boolean permitsPlanWithSameNextDay(PlanSet plans, IntFunction<LoadChanges> compareLoads) {
    return IntStream.range(0, plans.getPlanCount())
        .filter(index -> followed.hasSameNextDay(plans.getWatts(index)))
        .anyMatch(
            index -> {
              LoadChanges loads = compareLoads.apply(index);
              return computeAddedWattHours(plans.getWatts(index), loads) == 0
                  && permitsPlan(plans.getWatts(index), loads, followed.elapsedSlotCount());
            });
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

  private double computeMovedWattHours(int[] plan, LoadChanges loads, IntPredicate isFixed) {
    return followed.watts().length < daySlotCount
        ? 0
        : findMovedWattHours(computeUnnamedChanges(plan, loads, isFixed), loads, isFixed);
  }

  private double findMovedWattHours(int[] unnamedChanges, LoadChanges loads, IntPredicate isFixed) {
    return findMovedWattHours(
        Stream.concat(loads.wattsByDevice().stream(), Stream.of(unnamedChanges)), isFixed);
  }

  /** A load has moved by as much as its fixed and its other slots change in opposite directions. */
  private double findMovedWattHours(Stream<int[]> changes, IntPredicate isFixed) {
    return findSignificantWattHours(
        changes,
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
    return loads.isKnown() && loads.otherSlots().stream().noneMatch(isFixed) && keepsEnergy(loads)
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
    double tolerance = computeToleranceWattHours();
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
