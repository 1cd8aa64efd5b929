package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;

/**
 * How a {@link PlanVersion} differs from its submission. Tokens name the result by its digest, so
 * the same stored values must yield the same plans in every release.
 *
 * @param carryOver empty for imported plans, which do not depend on the previous day
 * @param alignment the values that {@code alignedPlans} take in its fixed slots
 * @param fixedLoad what an instruction from this version must continue
 * @param fixedPayload has the setpoints of {@code fixedLoad}
 * @param keptIndex the submitted plan that an opt-out keeps
 * @param requestMillis when the home requested the version; 0 for imported plans and those of
 *     earlier releases
 * @param isFromFormat4 whether the submission was first stored in plan store format 4
 * @param filledSlotCount the first slots, which a plan of the request has omitted
 */
record Adjustments(
    Optional<CarryOver> carryOver,
    FixedLoad alignment,
    BitSet alignedPlans,
    FixedLoad fixedLoad,
    Optional<String> fixedPayload,
    int keptIndex,
    long requestMillis,
    boolean isFromFormat4,
    int filledSlotCount) {
  static Adjustments createNeutral(PlanSet submitted, boolean isFromFormat4) {
    return new Adjustments(
        Optional.empty(),
        FixedLoad.NONE,
        new BitSet(),
        FixedLoad.NONE,
        Optional.empty(),
        submitted.getDefaultIndex(),
        0,
        isFromFormat4,
        0);
  }

  Adjustments withCarryOver(CarryOver other) {
    return new Adjustments(
        Optional.of(other),
        alignment,
        alignedPlans,
        fixedLoad,
        fixedPayload,
        keptIndex,
        requestMillis,
        isFromFormat4,
        filledSlotCount);
  }

  Adjustments withRequestMillis(long millis) {
    return new Adjustments(
        carryOver,
        alignment,
        alignedPlans,
        fixedLoad,
        fixedPayload,
        keptIndex,
        millis,
        isFromFormat4,
        filledSlotCount);
  }

  Adjustments clearFixedLoad(int defaultIndex) {
    return new Adjustments(
        carryOver,
        alignment,
        alignedPlans,
        FixedLoad.NONE,
        Optional.empty(),
        defaultIndex,
        requestMillis,
        isFromFormat4,
        filledSlotCount);
  }

  Adjustments clearAlignment() {
    return new Adjustments(
        carryOver,
        FixedLoad.NONE,
        new BitSet(),
        fixedLoad,
        fixedPayload,
        keptIndex,
        requestMillis,
        isFromFormat4,
        filledSlotCount);
  }

  Adjustments releaseNextDay() {
    var load = new FixedLoad(fixedLoad.watts(), fixedLoad.elapsedSlotCount(), Optional.empty());
    return new Adjustments(
        carryOver,
        alignment,
        alignedPlans,
        load,
        fixedPayload,
        keptIndex,
        requestMillis,
        isFromFormat4,
        filledSlotCount);
  }

  /**
   * Returns the adjustments with which {@code submission} continues {@code followed}. The alignment
   * stays while one plan does so exactly, which keeps the digest that a run has committed.
   */
  Adjustments continueFrom(FollowedPlan followed, Submission submission) {
    PlanSet submitted = submission.plans();
    FixedLoad load = followed.toFixedLoad();
    PlanSet current = applyTo(submitted);
    PlanSet carried = addCarryOver(submitted);
    BitSet continuing =
        followed.findContinuingPlans(new Submission(carried, submission.annotations()));
    int kept =
        continuing.get(submitted.getDefaultIndex())
            ? submitted.getDefaultIndex()
            : followed.findNearestPlan(carried, continuing);
    return IntStream.range(0, current.getPlanCount())
            .mapToObj(current::getWatts)
            .anyMatch(plan -> load.computeDistanceWatts(plan) == 0 && load.hasSameNextDay(plan))
        ? new Adjustments(
            carryOver,
            alignment,
            alignedPlans,
            load,
            followed.payload(),
            kept,
            requestMillis,
            isFromFormat4,
            filledSlotCount)
        : new Adjustments(
            carryOver,
            keepAlignedNight(load),
            continuing,
            load,
            followed.payload(),
            kept,
            requestMillis,
            isFromFormat4,
            filledSlotCount);
  }

  /**
   * Plans keep the night that they took from an instruction, also if the next day's result is lost.
   */
  private FixedLoad keepAlignedNight(FixedLoad load) {
    int[] aligned = alignment.watts();
    Optional<Integer> nightSlot =
        alignment
            .nextDaySlot()
            .filter(
                start ->
                    start < load.watts().length
                        && start < aligned.length
                        && Arrays.equals(
                            aligned,
                            start,
                            aligned.length,
                            load.watts(),
                            start,
                            load.watts().length));
    return new FixedLoad(
        load.watts(), load.elapsedSlotCount(), load.nextDaySlot().or(() -> nightSlot));
  }

  /**
   * Returns the adjustments that give all of {@code submission} the fixed values of {@code
   * followed}.
   */
  static Adjustments createAligned(Submission submission, FollowedPlan followed) {
    PlanSet submitted = submission.plans();
    FixedLoad load = followed.toFixedLoad();
    BitSet all = new BitSet();
    all.set(0, submitted.getPlanCount());
    return new Adjustments(
        Optional.empty(),
        load,
        all,
        load,
        followed.payload(),
        submitted.getDefaultIndex(),
        0,
        false,
        submission.filledSlotCount());
  }

  /** Returns all plans of {@code submitted}, in their order. */
  PlanSet applyTo(PlanSet submitted) {
    PlanSet carried = addCarryOver(submitted);
    if (alignedPlans.isEmpty()) {
      return carried;
    }
    return carried.withWatts(
        index ->
            alignedPlans.get(index)
                ? alignment.overwriteSlots(carried.getWatts(index))
                : alignment.fitLength(carried.getWatts(index)));
  }

  /**
   * Returns the kept plan. If that is not the default plan, the default plan follows it: a run
   * counts a home by its shift from that plan, although the home can no longer follow it.
   */
  PlanSet applyOptOut(PlanSet submitted) {
    PlanSet plans = applyTo(submitted);
    int[] indexes = IntStream.of(keptIndex, plans.getDefaultIndex()).distinct().toArray();
    return new PlanSet(
        Arrays.stream(indexes)
            .mapToObj(
                index ->
                    index == keptIndex
                        ? fixedLoad.overwriteSlots(plans.getWatts(index))
                        : fixedLoad.fitLength(plans.getWatts(index)))
            .toArray(int[][]::new),
        Arrays.stream(indexes).mapToLong(plans::getLocalCost).toArray(),
        indexes.length - 1,
        plans.getBeta());
  }

  private PlanSet addCarryOver(PlanSet submitted) {
    return carryOver
        .filter(CarryOver::changesPlans)
        .map(
            change ->
                submitted.withWatts(
                    index -> change.addTo(submitted.getWatts(index).clone(), index)))
        .orElse(submitted);
  }
}
