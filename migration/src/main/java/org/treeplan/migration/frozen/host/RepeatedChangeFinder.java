package org.treeplan.migration.frozen.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;

/**
 * Finds the {@link RepeatedChanges} of a day's plans, so that each plan's power changes only as its
 * setpoints do. All slots count from the start of that day.
 *
 * @param addedWatts the change that applies to all plans
 * @param instructed the setpoints of the previous day's current instruction
 * @param instructedSlotCount the slots in which that instruction has power
 */
record RepeatedChangeFinder(
    CarryOver carryOver, int[] addedWatts, Setpoints instructed, int instructedSlotCount) {
  /** Stands for the load of an instruction that names none. */
  private static final String UNNAMED_LOAD = "P_deferrable0";

  /** A plan's own setpoints, and by device and slot the included loads that it has removed. */
  private record PlanLoads(Setpoints own, BiPredicate<String, Integer> isRemoved) {}

  /** The power of a device in the instruction that the plans include, and in the current one. */
  private record LoadChange(String name, int[] includedWatts, int[] currentWatts) {
    int getWatts(int slot) {
      return currentWatts[slot] - includedWatts[slot];
    }

    IntStream streamSlots() {
      return IntStream.range(0, includedWatts.length).filter(slot -> getWatts(slot) != 0);
    }

    boolean isRemovedBy(PlanLoads plan) {
      return removesLoad(plan.isRemoved(), name, includedWatts.length);
    }

    /** Returns the part of the change in {@code slot} that does not reach the plan's setpoint. */
    int computeRepeatedWatts(PlanLoads plan, int slot) {
      int ownWatts = (int) plan.own().getValue(name, slot);
      if (ownWatts == 0) {
        return plan.isRemoved().test(name, slot) ? getWatts(slot) : 0;
      }
      return includedWatts[slot] == 0
          ? Math.min(ownWatts, getWatts(slot))
          : Math.min(0, ownWatts + getWatts(slot));
    }

    boolean isPartOf(PlanLoads plan) {
      return isRemovedBy(plan)
          && streamSlots().allMatch(slot -> computeRepeatedWatts(plan, slot) == getWatts(slot));
    }
  }

  static boolean removesLoad(BiPredicate<String, Integer> isRemoved, String name, int slotCount) {
    return IntStream.range(0, slotCount).anyMatch(slot -> isRemoved.test(name, slot));
  }

  RepeatedChanges findChanges(PlanVersion version, int daySlotCount) {
    Submission submitted = version.getSubmitted();
    PlanVersion complete = version.withOptOut(PlanVersion.OptOut.NONE);
    IntFunction<Setpoints> readSetpoints = index -> complete.readSetpoints(index, daySlotCount);
    if (!carryOver.addsMissingLoads()) {
      return findChanges(submitted, readSetpoints, daySlotCount);
    }
    PlanSet plans = submitted.plans();
    int[][] missingWatts = new int[plans.getPlanCount()][];
    Arrays.setAll(
        missingWatts,
        index -> computeMissingWatts(readSetpoints.apply(index), plans.getWatts(index)));
    PlanSet completed =
        plans.withWatts(
            index -> carryOver.addWatts(plans.getWatts(index).clone(), missingWatts[index]));
    return findChanges(
            new Submission(completed, submitted.annotations()), readSetpoints, daySlotCount)
        .addMissingWatts(missingWatts);
  }

  /** Returns the power of the included loads that {@code plan} lacks. */
  private int[] computeMissingWatts(Setpoints own, int[] plan) {
    Setpoints included = Setpoints.parseSeries(carryOver.includedLoads());
    BiPredicate<String, Integer> isMissing = carryOver.findRemovedLoads(own, plan);
    int[] watts = new int[addedWatts.length];
    for (String name : included.streamDeferrableLoads().toList()) {
      IntStream.range(0, watts.length)
          .filter(slot -> isMissing.test(name, slot))
          .forEach(slot -> watts[slot] += (int) included.getValue(name, slot));
    }
    return watts;
  }

  private RepeatedChanges findChanges(
      Submission submitted, IntFunction<Setpoints> readSetpoints, int daySlotCount) {
    Setpoints included = Setpoints.parseSeries(carryOver.includedLoads());
    int includedSlotCount = carryOver.includedWatts().length;
    if (!instructed.namesLoads() || (!included.namesLoads() && includedSlotCount > 0)) {
      return findUnnamedChanges(submitted, daySlotCount, included);
    }
    List<LoadChange> changes =
        Stream.concat(included.streamDeferrableLoads(), instructed.streamDeferrableLoads())
            .distinct()
            .map(
                name ->
                    new LoadChange(
                        name,
                        Arrays.copyOf(
                            included.getWatts(name, includedSlotCount), addedWatts.length),
                        Arrays.copyOf(
                            instructed.getWatts(name, instructedSlotCount), addedWatts.length)))
            .filter(change -> change.streamSlots().findAny().isPresent())
            .toList();
    return comparePlans(
        changes,
        submitted.plans().getPlanCount(),
        index ->
            new PlanLoads(
                submitted.parseSetpoints(index, daySlotCount),
                carryOver.findRemovedLoads(
                    readSetpoints.apply(index), submitted.plans().getWatts(index))));
  }

  /**
   * Takes the large changes of the power for one load. Only a plan whose power has no room for that
   * load has removed it, and only such a plan can have it at its new time.
   */
  private RepeatedChanges findUnnamedChanges(
      Submission submitted, int daySlotCount, Setpoints included) {
    int minWatts = -Arrays.stream(addedWatts).min().orElse(0) / 4;
    int[] oldLoad =
        Arrays.stream(addedWatts).map(watts -> -watts > minWatts ? -watts : 0).toArray();
    int[] newLoad = Arrays.stream(addedWatts).map(watts -> watts > minWatts ? watts : 0).toArray();
    var change = new LoadChange(UNNAMED_LOAD, oldLoad, newLoad);
    return comparePlans(
        minWatts > 0 ? List.of(change) : List.of(),
        submitted.plans().getPlanCount(),
        index ->
            estimateLoads(
                change,
                included,
                submitted.plans().getWatts(index),
                submitted.parseSetpoints(index, daySlotCount)));
  }

  private PlanLoads estimateLoads(
      LoadChange change, Setpoints included, int[] plan, Setpoints own) {
    BiPredicate<String, Integer> isRemoved =
        new CarriedLoads(
                included.withOnlyLoad(UNNAMED_LOAD, change.includedWatts()),
                carryOver.includedWatts(),
                own.withOnlyLoad(UNNAMED_LOAD, new int[0]),
                plan)
            .findRemovedLoads(false);
    if (!removesLoad(isRemoved, UNNAMED_LOAD, addedWatts.length)) {
      return new PlanLoads(Setpoints.NONE, isRemoved);
    }
    int[] oldWatts =
        Arrays.copyOf(included.omitSupply(carryOver.includedWatts(), own), addedWatts.length);
    int[] ownWatts = Arrays.copyOf(own.omitSupply(plan, included), addedWatts.length);
    int[] newLoad = change.currentWatts();
    int[] ownLoad = new int[addedWatts.length];
    Arrays.setAll(
        ownLoad,
        slot ->
            ownWatts[slot] - oldWatts[slot] >= CarriedLoads.MIN_MISSING_SHARE * newLoad[slot]
                ? newLoad[slot]
                : 0);
    return new PlanLoads(own.withOnlyLoad(UNNAMED_LOAD, ownLoad), isRemoved);
  }

  private RepeatedChanges comparePlans(
      List<LoadChange> changes, int planCount, IntFunction<PlanLoads> readLoads) {
    List<PlanLoads> plans =
        IntStream.range(0, changes.isEmpty() ? 0 : planCount).mapToObj(readLoads).toList();
    var movedLoads = new ArrayList<String>();
    int[][] watts = new int[plans.size()][addedWatts.length];
    for (LoadChange change : changes) {
      boolean isMoved = plans.stream().anyMatch(change::isPartOf);
      if (isMoved) {
        movedLoads.add(change.name());
      }
      List<Boolean> isRemovedByPlan = plans.stream().map(change::isRemovedBy).toList();
      for (int slot : change.streamSlots().filter(this::isCarried).toArray()) {
        // A device run that only some plans have at the load's new time is a second one. Without
        // its power, the search would prefer those plans.
        boolean isSameLoad =
            change.includedWatts()[slot] != 0
                || plans.stream().allMatch(plan -> plan.own().getValue(change.name(), slot) != 0);
        for (int index = 0; index < plans.size(); index++) {
          if (isMoved && isRemovedByPlan.get(index)) {
            watts[index][slot] += change.getWatts(slot);
          } else if (isSameLoad || isRemovedByPlan.get(index)) {
            watts[index][slot] += change.computeRepeatedWatts(plans.get(index), slot);
          }
        }
      }
    }
    return new RepeatedChanges(
        instructed.formatLoads(), movedLoads, RepeatedChanges.listPowers(watts));
  }

  /** In a slot that only one instruction has, the carry-over may already omit the loads. */
  private boolean isCarried(int slot) {
    return slot < Math.min(carryOver.includedWatts().length, instructedSlotCount)
        || addedWatts[slot] != 0;
  }
}
