package org.treeplan.migration.frozen.host;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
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

  /** A forecast can hide a power below this share of a load's highest. */
  private static final double MIN_VISIBLE_SHARE = 0.125;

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

  /** The {@code slots} of {@code load} that a plan's power lacks. */
  private record Removal(Interval load, List<Integer> slots) {
    boolean isPartial() {
      return slots.size() < load.endSlot - load.startSlot;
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
    var removals = new ArrayList<Removal>();
    for (int count = 0; count < intervals.size(); count++) {
      // Of simultaneous loads, the one that best explains the missing power is removed first.
      Optional<Removal> removal =
          kept.stream()
              .map(load -> new Removal(load, power.listMissingSlots(load, mayRemoveLoads)))
              .filter(candidate -> !candidate.slots.isEmpty())
              .min(
                  Comparator.comparing(Removal::isPartial)
                      .thenComparingDouble(power::computeMismatchWatts));
      if (removal.isEmpty()) {
        break;
      }
      kept.remove(removal.get().load);
      removals.add(removal.get());
      power.subtractExpectedLoad(removal.get());
    }
    return (name, slot) ->
        removals.stream()
            .anyMatch(removal -> removal.load.name.equals(name) && removal.slots.contains(slot));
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
      for (Interval load : loads) {
        load.streamSlots().forEach(slot -> expected[slot] += carried.getValue(load.name, slot));
      }
    }

    void subtractExpectedLoad(Removal removal) {
      removal.slots.forEach(slot -> expected[slot] -= carried.getValue(removal.load.name, slot));
    }

    /** See {@link #findRemovedLoads} for {@code mayRemoveLoads}. */
    List<Integer> listMissingSlots(Interval load, boolean mayRemoveLoads) {
      double minWatts =
          load.streamSlots()
                  .mapToDouble(slot -> carried.getValue(load.name, slot))
                  .max()
                  .orElseThrow()
              * MIN_VISIBLE_SHARE;
      // A run of the device at another time is further evidence of a move.
      double minShare = own.sumValues(load.name, slot -> true) == 0 ? MIN_MISSING_SHARE : 0.5;
      if (load.mainSlots.stream().allMatch(slot -> lacksRoom(load, slot, minShare))
          || (mayRemoveLoads && hasFallen(load))) {
        IntPredicate isMissing = slot -> load.mainSlots.contains(slot) || lacksHalf(load, slot);
        boolean isWhole =
            load.streamSlots()
                .filter(slot -> carried.getValue(load.name, slot) >= minWatts)
                .allMatch(isMissing);
        return load.streamSlots().filter(slot -> isWhole || isMissing.test(slot)).boxed().toList();
      }
      return List.of();
    }

    /** Solar power can cover any load, so there is always room near a slot that generates. */
    private boolean lacksRoom(Interval load, int slot, double minShare) {
      double loadWatts = carried.getValue(load.name, slot);
      return load.adjacentSlots.stream().allMatch(adjacent -> actual[adjacent] >= 0)
          && expected[slot] - actual[slot] >= minShare * loadWatts
          && previousBase[slot] >= 0
          && actual[slot] >= 0
          && expected[slot] - previousBase[slot] - actual[slot]
              > (1 - MIN_MISSING_SHARE) * loadWatts;
    }

    private boolean lacksHalf(Interval load, int slot) {
      return Math.max(expected[slot] - actual[slot], computeMissingWatts(load, slot))
          >= carried.getValue(load.name, slot) / 2;
    }

    private boolean hasFallen(Interval load) {
      return load.mainSlots.stream()
          .allMatch(
              slot ->
                  computeMissingWatts(load, slot)
                      >= MIN_MISSING_SHARE * Math.abs(carried.getValue(load.name, slot)));
    }

    double computeMismatchWatts(Removal removal) {
      Interval load = removal.load;
      return removal.slots.stream()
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
