package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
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
