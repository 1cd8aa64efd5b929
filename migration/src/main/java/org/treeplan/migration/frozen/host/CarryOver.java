package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The change of the previous day's instruction after midnight since a day's plans were submitted.
 * All arrays start with the first slot of that day.
 *
 * @param includedWatts the previous day's instruction at the submission, which the plans include
 * @param addedWatts the change that applies to all plans; empty while that instruction is unchanged
 * @param hasInstruction whether that instruction existed, even if it ended at midnight
 * @param includedDeviceWatts the part of {@code includedWatts} that is no base load
 * @param includedLoads the power setpoints of that instruction; empty if they are unknown
 * @param mayRemoveLoads false for first plans that precede the day and its result, which are taken
 *     to include those loads
 * @param repeatedChanges what single plans already have of {@code addedWatts}
 * @param precedesInstruction whether the plans are only assumed to include {@code includedWatts}.
 *     They cannot have removed its loads
 * @param addsMissingLoads whether such a plan gets the power of each load that it lacks. False for
 *     plans of release 25b67d8, which keep the digest that a run has counted
 */
public record CarryOver(
    int[] includedWatts,
    int[] addedWatts,
    int powerLimitWatts,
    boolean hasInstruction,
    int[] includedDeviceWatts,
    Optional<String> includedLoads,
    boolean mayRemoveLoads,
    Optional<RepeatedChanges> repeatedChanges,
    boolean precedesInstruction,
    boolean addsMissingLoads) {

  /** Returns whether the plans were submitted before the previous day had an instruction. */
  public boolean lacksInstruction() {
    return !hasInstruction && includedWatts.length == 0;
  }

  /**
   * Returns the carry-over of plans that are taken to include the previous day's default plan.
   *
   * @param deviceWatts the part of {@code instructedWatts} that is no base load
   */
  public CarryOver withDefaultPlan(
      int[] defaultWatts, Optional<String> defaultLoads, int[] instructedWatts, int[] deviceWatts) {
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
        defaultLoads,
        mayRemoveLoads,
        Optional.empty(),
        true,
        addsMissingLoads);
  }

  /**
   * Returns the change to {@code instructedWatts} for the plans of {@code version}. In slots that
   * only one of the two instructions has, the plans keep their base load, and only {@code
   * deviceWatts} come or go.
   *
   * @param includesDevices by slot: whether the submitted plans already have the power of {@code
   *     deviceWatts}
   */
  public CarryOver withInstruction(
      PlanVersion version,
      int daySlotCount,
      int[] instructedWatts,
      Setpoints instructed,
      int[] deviceWatts,
      IntPredicate includesDevices) {
    Optional<String> instructedLoads = instructed.formatLoads();
    Setpoints included = Setpoints.parseSeries(includedLoads);
    Submission submitted = version.getSubmitted();
    Setpoints own = submitted.parseSetpoints(submitted.plans().getDefaultIndex(), daySlotCount);
    // The plans' own battery and curtailment setpoints replace those of the previous day.
    Setpoints replaced = included.retainNames(own);
    boolean keepsLastChange =
        !included.namesLoads() && hasMovedUnknownLoad(included.omitSupply(includedWatts, own));
    int[] added =
        Arrays.copyOf(
            addedWatts,
            Math.max(
                addedWatts.length, Math.max(instructedWatts.length, includedDeviceWatts.length)));
    for (int slot = 0; slot < added.length; slot++) {
      if (slot >= instructedWatts.length) {
        if (!keepsLastChange) {
          added[slot] =
              slot < includedDeviceWatts.length
                  ? -includedDeviceWatts[slot]
                  : Math.min(0, added[slot]);
        }
      } else if (slot < includedWatts.length) {
        added[slot] =
            instructedWatts[slot] - includedWatts[slot] + instructed.subtractSupply(replaced, slot);
      } else {
        added[slot] = includesDevices.test(slot) ? 0 : deviceWatts[slot];
      }
    }
    // Plans of release 25b67d8 lack hasInstruction, and keep the digest that a run has counted.
    if (hasInstruction && Arrays.stream(added).anyMatch(watts -> watts != 0)) {
      int[] common = Arrays.copyOf(added, Math.min(includedWatts.length, instructedWatts.length));
      RepeatedForecast.create(includedWatts, common, included, instructed, submitted.plans(), own)
          .subtractFrom(added);
    }
    int length = added.length;
    while (length > 0 && added[length - 1] == 0) {
      length--;
    }
    boolean hasSameWatts = Arrays.equals(addedWatts, 0, addedWatts.length, added, 0, length);
    boolean mayLackLoads = addsMissingLoads && included.namesLoads() && repeatedChanges.isEmpty();
    if (hasSameWatts
        && !mayLackLoads
        && (instructedLoads.isEmpty()
            || (includedLoads.isEmpty() && includedWatts.length > 0)
            || instructedLoads.equals(
                repeatedChanges.map(RepeatedChanges::instructedLoads).orElse(includedLoads)))) {
      return this;
    }
    return new CarryOver(
        includedWatts,
        Arrays.copyOf(added, length),
        powerLimitWatts,
        hasInstruction,
        includedDeviceWatts,
        includedLoads,
        mayRemoveLoads,
        Optional.of(
            new RepeatedChangeFinder(this, added, instructed, instructedWatts.length)
                .findChanges(version, daySlotCount)),
        precedesInstruction,
        addsMissingLoads);
  }

  /**
   * Returns whether {@link #addedWatts} removes a load that {@link #includedDeviceWatts} lacks. A
   * shorter instruction would otherwise return it to its old time. A decrease of {@code oldWatts}
   * below 0 is solar power.
   */
  private boolean hasMovedUnknownLoad(int[] oldWatts) {
    int[] devices = Arrays.copyOf(includedDeviceWatts, addedWatts.length);
    int maxRiseWatts = Arrays.stream(addedWatts).reduce(0, Math::max);
    int maxDeviceWatts = Arrays.stream(includedDeviceWatts).reduce(0, Math::max);
    return IntStream.range(0, Math.min(addedWatts.length, includedWatts.length))
        .filter(slot -> oldWatts[slot] + addedWatts[slot] >= 0)
        .anyMatch(
            slot -> -addedWatts[slot] - devices[slot] > Math.max(maxRiseWatts, maxDeviceWatts) / 2);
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

  /**
   * Returns {@code instructed} without the changes of devices for which a plan keeps its own time.
   *
   * @param isRemoved the result of {@link #findRemovedLoads} for that plan
   */
  public Setpoints omitRepeatedMoves(Setpoints instructed, BiPredicate<String, Integer> isRemoved) {
    List<String> names =
        repeatedChanges.stream()
            .flatMap(changes -> changes.movedLoads().stream())
            .filter(name -> RepeatedChangeFinder.removesLoad(isRemoved, name, includedWatts.length))
            .toList();
    return names.isEmpty()
        ? instructed
        : instructed.copySeries(Setpoints.parseSeries(includedLoads), names);
  }

  /** Returns what the submitted plan {@code planIndex} lacks. */
  int[] getAddedWatts(int planIndex) {
    return repeatedChanges
        .map(changes -> changes.subtractFrom(addedWatts, planIndex))
        .orElse(addedWatts);
  }

  boolean changesPlans() {
    return addedWatts.length > 0
        || repeatedChanges.filter(changes -> !changes.powers().isEmpty()).isPresent();
  }

  /** Adds the change to {@code plan} within the power limit, and returns {@code plan}. */
  int[] addTo(int[] plan, int planIndex) {
    return addWatts(plan, getAddedWatts(planIndex));
  }

  /** Like {@link #addTo}, for the power {@code added}. */
  int[] addWatts(int[] plan, int[] added) {
    for (int slot = 0; slot < Math.min(plan.length, added.length); slot++) {
      long watts = (long) plan[slot] + added[slot];
      plan[slot] = (int) Math.max(-powerLimitWatts, Math.min(powerLimitWatts, watts));
    }
    return plan;
  }
}
