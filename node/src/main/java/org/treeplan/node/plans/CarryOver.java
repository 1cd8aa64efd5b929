package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * The change of the previous day's instruction after midnight since a day's plans were submitted.
 * All arrays start with the first slot of that day.
 *
 * @param includedWatts the previous day's instruction at the submission, which the plans include
 * @param addedWatts what each plan lacks; empty while that instruction is unchanged
 * @param hasInstruction whether that instruction existed, even if it ended at midnight
 * @param includedDeviceWatts the part of {@code includedWatts} that is no base load
 * @param includedLoads the series of that instruction's deferrable loads, if any runs
 * @param mayRemoveLoads false for first plans that precede the day and its result, which are taken
 *     to include those loads
 */
public record CarryOver(
    int[] includedWatts,
    int[] addedWatts,
    int powerLimitWatts,
    boolean hasInstruction,
    int[] includedDeviceWatts,
    Optional<String> includedLoads,
    boolean mayRemoveLoads) {
  /**
   * Returns the change to {@code instructedWatts}. Where no instruction existed at the submission,
   * the plans are taken to include the first {@code defaultWatts}. In slots that only one of the
   * two instructions has, the plans keep their base load, and only {@code deviceWatts} come or go.
   *
   * @param includesDevices by slot: whether the submitted plans already have the power of {@code
   *     deviceWatts}
   */
  public CarryOver withInstruction(
      int[] instructedWatts,
      int[] defaultWatts,
      Supplier<Optional<String>> formatDefaultLoads,
      int[] deviceWatts,
      IntPredicate includesDevices) {
    if (!hasInstruction && includedWatts.length == 0) {
      int[] included =
          Arrays.copyOf(defaultWatts, Math.min(defaultWatts.length, instructedWatts.length));
      int[] devices = new int[included.length];
      Arrays.setAll(
          devices, slot -> Math.max(0, deviceWatts[slot] + included[slot] - instructedWatts[slot]));
      return new CarryOver(
              included,
              addedWatts,
              powerLimitWatts,
              true,
              devices,
              formatDefaultLoads.get(),
              mayRemoveLoads)
          .withInstruction(
              instructedWatts, defaultWatts, formatDefaultLoads, deviceWatts, includesDevices);
    }
    int[] added =
        Arrays.copyOf(
            addedWatts,
            Math.max(
                addedWatts.length, Math.max(instructedWatts.length, includedDeviceWatts.length)));
    for (int slot = 0; slot < added.length; slot++) {
      if (slot >= instructedWatts.length) {
        added[slot] =
            slot < includedDeviceWatts.length
                ? -includedDeviceWatts[slot]
                : Math.min(0, added[slot]);
      } else if (slot < includedWatts.length) {
        added[slot] = instructedWatts[slot] - includedWatts[slot];
      } else {
        added[slot] = includesDevices.test(slot) ? 0 : deviceWatts[slot];
      }
    }
    int length = added.length;
    while (length > 0 && added[length - 1] == 0) {
      length--;
    }
    return Arrays.equals(addedWatts, 0, addedWatts.length, added, 0, length)
        ? this
        : new CarryOver(
            includedWatts,
            Arrays.copyOf(added, length),
            powerLimitWatts,
            hasInstruction,
            includedDeviceWatts,
            includedLoads,
            mayRemoveLoads);
  }

  /**
   * Returns the carry-over of plans from before their day's result that lack {@code missingWatts}
   * of the instruction in {@link #includedWatts}.
   */
  public CarryOver withMissingWatts(int[] missingWatts) {
    int[] included = new int[includedWatts.length];
    int[] missing = Arrays.copyOf(missingWatts, included.length);
    Arrays.setAll(included, slot -> includedWatts[slot] - missing[slot]);
    int[] devices = new int[includedDeviceWatts.length];
    Arrays.setAll(devices, slot -> Math.max(0, includedDeviceWatts[slot] - missing[slot]));
    return new CarryOver(
        included,
        missingWatts,
        powerLimitWatts,
        hasInstruction,
        devices,
        includedLoads.filter(unused -> Arrays.equals(included, includedWatts)),
        false);
  }

  /** Returns by device and slot whether a plan's power may have a load of the previous day. */
  BiPredicate<String, Integer> createLoadFilter() {
    Setpoints included = Setpoints.parseSeries(includedLoads);
    return (name, slot) ->
        included.getValue(name, slot) != 0 || (slot < addedWatts.length && addedWatts[slot] > 0);
  }

  /**
   * Compares a plan as it was submitted with the instruction of that time, so that no later change
   * of the previous day counts as a removal.
   */
  public BiPredicate<String, Integer> findRemovedLoads(Setpoints setpoints, int[] submittedWatts) {
    return new CarriedLoads(
            Setpoints.parseSeries(includedLoads), includedWatts, setpoints, submittedWatts)
        .findRemovedLoads(mayRemoveLoads);
  }

  /** Adds the change to {@code plan} within the power limit, and returns {@code plan}. */
  int[] addTo(int[] plan) {
    for (int slot = 0; slot < Math.min(plan.length, addedWatts.length); slot++) {
      long watts = (long) plan[slot] + addedWatts[slot];
      plan[slot] = (int) Math.max(-powerLimitWatts, Math.min(powerLimitWatts, watts));
    }
    return plan;
  }
}
