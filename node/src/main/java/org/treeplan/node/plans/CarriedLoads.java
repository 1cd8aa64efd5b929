package org.treeplan.node.plans;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Finds the deferrable loads after midnight of the previous day's instruction that a plan has
 * removed. A plan includes such a load in its power and leaves its setpoint at 0, so only the power
 * shows a removal. All slots count from that midnight.
 */
public final class CarriedLoads {
  /** The share of a load that the power must lack. The rest allows for a new forecast. */
  static final double MIN_MISSING_SHARE = 0.75;

  /**
   * Consecutive slots in which only the previous day's instruction runs the device {@code name}.
   *
   * @param mainSlots those with at least half of its highest power. A forecast can hide the others
   * @param adjacentSlots the nearest slot without a carried load on each side that has one
   */
  private record Interval(
      String name,
      int startSlot,
      int endSlot,
      List<Integer> mainSlots,
      List<Integer> adjacentSlots) {
    IntStream streamSlots() {
      return IntStream.range(startSlot, endSlot);
    }
  }

  private final Setpoints carried;
  private final int[] carriedWatts;
  private final Setpoints own;
  private final int[] ownWatts;
  private final int slotCount;

  public CarriedLoads(Setpoints carried, int[] carriedWatts, Setpoints own, int[] ownWatts) {
    this.carried = carried;
    this.carriedWatts = carriedWatts;
    this.own = own;
    this.ownWatts = ownWatts;
    slotCount = Math.min(carriedWatts.length, ownWatts.length);
  }

  /**
   * Returns by device and slot whether the plan's power has fallen by a carried load.
   *
   * @param mayRemoveLoads whether that also counts if the power still has room for the load
   */
  public BiPredicate<String, Integer> findRemovedLoads(boolean mayRemoveLoads) {
    List<Interval> intervals = listIntervals();
    if (intervals.isEmpty()) {
      return (name, slot) -> false;
    }
    var power = new UnnamedPower(intervals);
    List<Interval> kept = new ArrayList<>(intervals);
    for (int count = 0; count < intervals.size(); count++) {
      // Of simultaneous loads, the one that best explains the missing power is removed first.
      Optional<Interval> removed =
          kept.stream()
              .filter(power::lacksOtherSlots)
              .filter(load -> power.lacksRoom(load) || (mayRemoveLoads && power.hasFallen(load)))
              .min(Comparator.comparingDouble(power::computeMismatchWatts));
      if (removed.isEmpty()) {
        break;
      }
      kept.remove(removed.get());
      power.addExpectedLoad(removed.get(), -1);
    }
    intervals.removeAll(kept);
    return (name, slot) ->
        intervals.stream()
            .anyMatch(
                load -> load.name.equals(name) && load.startSlot <= slot && slot < load.endSlot);
  }

  private List<Interval> listIntervals() {
    var intervals = new ArrayList<Interval>();
    int[] loadWatts = carried.sumDeferrableLoads(0, slotCount).orElse(new int[slotCount]);
    for (String name : carried.streamDeferrableLoads().toList()) {
      int start = 0;
      for (int end = 0; end <= slotCount; end++) {
        if (end == slotCount || carried.getValue(name, end) == 0 || own.getValue(name, end) != 0) {
          if (start < end) {
            intervals.add(
                new Interval(
                    name,
                    start,
                    end,
                    listMainSlots(name, start, end),
                    listAdjacentSlots(loadWatts, start, end)));
          }
          start = end + 1;
        }
      }
    }
    return intervals;
  }

  private List<Integer> listMainSlots(String name, int start, int end) {
    IntToDoubleFunction getWatts = slot -> Math.abs(carried.getValue(name, slot));
    double peakWatts = IntStream.range(start, end).mapToDouble(getWatts).max().orElseThrow();
    return IntStream.range(start, end)
        .filter(slot -> getWatts.applyAsDouble(slot) >= peakWatts / 2)
        .boxed()
        .toList();
  }

  /**
   * Returns by how much the power that {@code setpoints} do not account for rises at {@code slot}.
   * It includes the device {@code name}.
   */
  private static double computeStep(Setpoints setpoints, int[] watts, int slot, String name) {
    return subtractDevices(setpoints, watts, slot, 0)
        + setpoints.getValue(name, slot)
        - subtractDevices(setpoints, watts, slot - 1, 0)
        - setpoints.getValue(name, slot - 1);
  }

  /**
   * Returns whether the plan's power still has the load {@code name} in {@code slot}, given that it
   * has it in the slot before, and the previous day's plan runs that device in both.
   */
  public boolean continuesLoad(String name, int slot) {
    return slot == 0
        || slot >= slotCount
        || (carried.getValue(name, slot - 1) != 0
            && computeStep(carried, carriedWatts, slot, name)
                    - computeStep(own, ownWatts, slot, name)
                < MIN_MISSING_SHARE * carried.getValue(name, slot));
  }

  /** Returns the power in {@code slot} that {@code setpoints} do not account for. */
  private static double subtractDevices(
      Setpoints setpoints, int[] watts, int slot, double assumedBatteryWatts) {
    return (double) watts[slot]
        - setpoints.sumDeferrableLoads(slot, slot + 1).map(loads -> loads[0]).orElse(0)
        + setpoints.findTotal(Setpoints.BATTERY, slot).orElse(assumedBatteryWatts)
        - setpoints.findTotal(Setpoints.CURTAILMENT, slot).orElse(0);
  }

  private static List<Integer> listAdjacentSlots(int[] loadWatts, int start, int end) {
    return IntStream.concat(
            IntStream.iterate(start - 1, slot -> slot >= 0, slot -> slot - 1)
                .filter(slot -> loadWatts[slot] == 0)
                .limit(1),
            IntStream.range(end, loadWatts.length).filter(slot -> loadWatts[slot] == 0).limit(1))
        .boxed()
        .toList();
  }

  /** The power of both plans that their setpoints do not account for, by slot. */
  private final class UnnamedPower {
    private final double[] previousBase = computeBase(carried, carriedWatts, slot -> 0);

    // A plan without a battery setpoint may still rely on the previous plan's discharge.
    private final double[] actual =
        computeBase(
            own,
            ownWatts,
            slot -> Math.max(0, carried.findTotal(Setpoints.BATTERY, slot).orElse(0)));
    private final double[] expected = previousBase.clone();

    private double[] computeBase(
        Setpoints setpoints, int[] watts, IntToDoubleFunction assumedBatteryWatts) {
      return IntStream.range(0, slotCount)
          .mapToDouble(
              slot ->
                  subtractDevices(setpoints, watts, slot, assumedBatteryWatts.applyAsDouble(slot)))
          .toArray();
    }

    UnnamedPower(List<Interval> loads) {
      loads.forEach(load -> addExpectedLoad(load, 1));
    }

    void addExpectedLoad(Interval load, int sign) {
      load.streamSlots()
          .forEach(slot -> expected[slot] += sign * carried.getValue(load.name, slot));
    }

    /** Solar power can cover any load, so there is always room near a slot that generates. */
    boolean lacksRoom(Interval load) {
      // A run of the device at another time is further evidence of a move.
      double minShare = own.sumValues(load.name, slot -> true) == 0 ? MIN_MISSING_SHARE : 0.5;
      return load.adjacentSlots.stream().allMatch(slot -> actual[slot] >= 0)
          && load.mainSlots.stream()
              .allMatch(
                  slot ->
                      expected[slot] - actual[slot] >= minShare * carried.getValue(load.name, slot)
                          && previousBase[slot] >= 0
                          && actual[slot] >= 0
                          && expected[slot] - previousBase[slot] - actual[slot]
                              > (1 - MIN_MISSING_SHARE) * carried.getValue(load.name, slot));
    }

    /**
     * Returns whether each slot with an eighth of the load's highest power lacks half of its own.
     */
    boolean lacksOtherSlots(Interval load) {
      double peakWatts =
          load.streamSlots()
              .mapToDouble(slot -> carried.getValue(load.name, slot))
              .max()
              .orElseThrow();
      return load.streamSlots()
          .filter(
              slot ->
                  !load.mainSlots.contains(slot)
                      && carried.getValue(load.name, slot) >= peakWatts / 8)
          .allMatch(
              slot ->
                  Math.max(expected[slot] - actual[slot], computeMissingWatts(load, slot))
                      >= carried.getValue(load.name, slot) / 2);
    }

    boolean hasFallen(Interval load) {
      return load.mainSlots.stream()
          .allMatch(
              slot ->
                  computeMissingWatts(load, slot)
                      >= MIN_MISSING_SHARE * Math.abs(carried.getValue(load.name, slot)));
    }

    double computeMismatchWatts(Interval load) {
      return load.streamSlots()
          .mapToDouble(
              slot -> Math.abs(computeMissingWatts(load, slot) - carried.getValue(load.name, slot)))
          .average()
          .orElseThrow();
    }

    /** A new forecast also changes the adjacent slots, so their larger decrease is not missing. */
    private double computeMissingWatts(Interval load, int slot) {
      double forecastDecrease =
          load.adjacentSlots.stream()
              .mapToDouble(adjacent -> expected[adjacent] - actual[adjacent])
              .reduce(load.adjacentSlots.size() < 2 ? 0 : Double.NEGATIVE_INFINITY, Math::max);
      return expected[slot]
          - actual[slot]
          - Math.max(forecastDecrease, estimateLaterDecrease(load));
    }

    /**
     * Continues the base load of an instruction that ends with {@code load}. A decrease below half
     * of that load is within the error of doing so.
     */
    private double estimateLaterDecrease(Interval load) {
      if (load.endSlot < slotCount || slotCount == ownWatts.length) {
        return Double.NEGATIVE_INFINITY;
      }
      double decrease = previousBase[slotCount - 1] - subtractDevices(own, ownWatts, slotCount, 0);
      return decrease > carried.getValue(load.name, load.mainSlots.get(0)) / 2
          ? decrease
          : Double.NEGATIVE_INFINITY;
    }
  }
}
