package org.treeplan.node.plans;

import java.util.BitSet;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;

/**
 * The instruction that new plans replace, and the slots in which they cannot change it.
 *
 * @param watts empty if the agent has no instruction
 * @param elapsedSlotCount the slots that have ended; empty before and after the instruction
 * @param freezesNextDay whether the next day is final, so that the load after midnight is fixed
 */
public record FollowedPlan(
    DeliveryDay day,
    int[] watts,
    Optional<String> payload,
    OptionalInt elapsedSlotCount,
    boolean freezesNextDay) {
  /** Returns one that restricts nothing, and requires plans for the whole {@code day}. */
  public static FollowedPlan createEmpty(DeliveryDay day) {
    return new FollowedPlan(day, new int[0], Optional.empty(), OptionalInt.empty(), false);
  }

  /** Returns whether a plan may omit the slots before {@code firstSlot}. */
  boolean canFillSlots(int firstSlot) {
    return elapsedSlotCount.isPresent()
        && firstSlot < day.getSlotCount()
        && (watts.length > 0 || firstSlot <= elapsedSlotCount.getAsInt() + 1);
  }

  /**
   * Writes the followed values to the first {@code slotCount} slots of {@code plan}, and returns
   * it.
   */
  int[] fillSlots(int[] plan, int slotCount) {
    System.arraycopy(watts, 0, plan, 0, Math.min(slotCount, watts.length));
    return plan;
  }

  /** Refuses a candidate that moves energy into or out of the fixed slots. */
  void checkPlans(Submission submission) {
    PlanSet plans = submission.plans();
    int reference = findReference(plans);
    for (int index = 0; index < plans.getPlanCount(); index++) {
      Optional<String> conflict = findConflict(plans, index, reference);
      if (conflict.isPresent()) {
        throw InputErrors.createError(
            Candidate.describePlan(index, submission.getAnnotation(index).id().orElse(""))
                + ": "
                + conflict.get());
      }
    }
  }

  FixedLoad toFixedLoad() {
    return new FixedLoad(
        watts,
        elapsedSlotCount.orElse(0),
        Optional.of(day.getSlotCount()).filter(unused -> freezesNextDay));
  }

  /** Returns the indexes of the candidates that {@link #checkPlans} accepts. */
  BitSet findContinuingPlans(PlanSet plans) {
    int reference = findReference(plans);
    BitSet indexes = new BitSet();
    IntStream.range(0, plans.getPlanCount())
        .filter(index -> findConflict(plans, index, reference).isEmpty())
        .forEach(indexes::set);
    return indexes;
  }

  /** Returns the one of {@code indexes} that is nearest to the followed plan in all slots. */
  int findNearestPlan(PlanSet plans, BitSet indexes) {
    int[] candidates = indexes.stream().toArray();
    return candidates[plans.selectPlans(candidates, 0).findNearestPlan(watts, slot -> true)];
  }

  /** Returns the candidate that is nearest to the followed plan in the fixed slots. */
  private int findReference(PlanSet plans) {
    return plans.findNearestPlan(watts, toFixedLoad()::isFixed);
  }

  private Optional<String> findConflict(PlanSet plans, int index, int reference) {
    if (watts.length == 0) {
      return Optional.empty();
    }
    return compareEnergy(
            plans,
            index,
            reference,
            IntStream.range(0, Math.min(plans.getSlotCount(), elapsedSlotCount.orElse(0))))
        .map(difference -> difference + " in the elapsed slots")
        .or(
            () ->
                compareEnergy(
                        plans,
                        index,
                        reference,
                        IntStream.range(
                            day.getSlotCount(), freezesNextDay ? plans.getSlotCount() : 0))
                    .map(difference -> difference + " after midnight, where the next day is final"))
        .map(cause -> cause + "; expected only plans that can continue the current instruction");
  }

  private Optional<String> compareEnergy(PlanSet plans, int index, int reference, IntStream slots) {
    long wattSum =
        slots
            .mapToLong(slot -> plans.getWatts(index)[slot] - plans.getWatts(reference)[slot])
            .sum();
    double wattHours = EnergyTolerance.toWattHours((double) Math.abs(wattSum), day.slotSeconds());
    return wattHours
            <= EnergyTolerance.computeWattHours(
                plans.getWatts(reference), day.getSlotCount(), day.slotSeconds())
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "uses %.2f kWh %s than plan %d",
                wattHours / 1000,
                wattSum > 0 ? "more" : "less",
                reference));
  }
}
