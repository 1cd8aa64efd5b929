package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;

/**
 * Turns candidates into {@link CountedPlan}s that continue an earlier one. A counted plan is the
 * candidate in its own unfrozen slots, plus {@code fixedWatts}. So one stored splice and the plan
 * set resolve every token that a member can send for that set.
 *
 * @param fixedWatts the counted values in the frozen slots, and the part of the lookahead that no
 *     candidate changes; empty if all are 0
 * @param repeatsMorning whether the slots from {@code ownSlotCount} on also count the candidate's
 *     unfrozen slots at the same local time
 */
public record Splice(
    int[] fixedWatts, Freeze freeze, int ownSlotCount, boolean repeatsMorning, Freeze joinFreeze) {
  private static final int[] ZEROS = {};

  /** Returns the splice of an update from {@code counted} to plans with {@code ownSlotCount}. */
  static Splice createForUpdate(RunSlots slots, CountedPlan counted, int ownSlotCount) {
    return create(slots, counted, slots.getFreeze(), ownSlotCount, true);
  }

  static Splice createForMoves(RunSlots slots, CountedPlan counted, int ownSlotCount) {
    return create(slots, counted, slots.getFreeze(), ownSlotCount, slots.repeatsMorningInMoves());
  }

  /** Returns the splice of an update from the standard profile to {@code watts}. */
  static Splice createForJoin(RunSlots slots, int[] watts, int ownSlotCount, Freeze freeze) {
    return create(
        slots, createJoinedPlan(slots, watts, ownSlotCount, freeze), freeze, ownSlotCount, true);
  }

  /**
   * Returns the splices that follow from {@code plans} alone and are not stored: those of round 0,
   * and of the moves from its default plan while no slot is frozen.
   */
  static Stream<Splice> streamImplicit(RunSlots slots, PlanSet plans) {
    Freeze none = slots.getNoFreeze();
    int[] defaultWatts = plans.getWatts(plans.getDefaultIndex());
    return IntStream.of(slots.countOwnSlots(plans, false), slots.countOwnSlots(plans, true))
        .distinct()
        .boxed()
        .flatMap(
            count -> {
              CountedPlan joined = createJoinedPlan(slots, defaultWatts, count, none);
              return Stream.of(true, false)
                  .limit(count < slots.getSlotCount() ? 2 : 1)
                  .map(repeats -> create(slots, joined, none, count, repeats));
            });
  }

  private static CountedPlan createJoinedPlan(
      RunSlots slots, int[] watts, int ownSlotCount, Freeze freeze) {
    int[] joined = slots.extendWatts(watts, ownSlotCount);
    Arrays.setAll(joined, slot -> freeze.isFrozen(slot) ? 0 : joined[slot]);
    return new CountedPlan(joined, 0, false, ownSlotCount, freeze);
  }

  private static Splice create(
      RunSlots slots, CountedPlan base, Freeze freeze, int ownSlotCount, boolean repeatsMorning) {
    int[] fixed = base.watts().clone();
    // Plans that end earlier than the counted one drop its load after their end.
    for (int slot = ownSlotCount; slot < base.ownSlotCount(); slot++) {
      fixed[slot] = freeze.isFrozen(slot) ? fixed[slot] : fixed[slots.getDaySlot(slot)];
    }
    boolean repeats = repeatsMorning || ownSlotCount >= freeze.endSlot();
    int[] variable =
        new Splice(ZEROS, freeze, ownSlotCount, repeats, base.joinFreeze())
            .computeWatts(slots, fixed.clone());
    Arrays.setAll(fixed, slot -> fixed[slot] - variable[slot]);
    boolean isZero = Arrays.stream(fixed).allMatch(watts -> watts == 0);
    return new Splice(isZero ? ZEROS : fixed, freeze, ownSlotCount, repeats, base.joinFreeze());
  }

  /** Returns whether this splice, which may be of another run, has the length of both arguments. */
  boolean fitsPlans(RunSlots slots, PlanSet plans) {
    return ownSlotCount <= slots.countOwnSlots(plans, false)
        && freeze.endSlot() <= slots.getSlotCount()
        && (fixedWatts.length == 0 || fixedWatts.length == slots.getSlotCount());
  }

  /** Returns whether {@code runFreeze} has each slot that this splice freezes. */
  boolean fitsFreeze(Freeze runFreeze) {
    return freeze.firstSlot() <= runFreeze.firstSlot() && freeze.endSlot() >= runFreeze.endSlot();
  }

  CountedPlan createPlan(RunSlots slots, PlanSet plans, int index) {
    return createPlan(plans, index, computeWatts(slots, plans.getWatts(index)));
  }

  /** {@code watts} is the result of {@link #computeWatts} for the candidate at {@code index}. */
  CountedPlan createPlan(PlanSet plans, int index, int[] watts) {
    return new CountedPlan(
        watts,
        plans.getLocalCost(index),
        index != plans.getDefaultIndex(),
        ownSlotCount,
        joinFreeze);
  }

  /** Returns the counted values of {@code candidate}, which is that array if they are the same. */
  int[] computeWatts(RunSlots slots, int[] candidate) {
    int slotCount = slots.getSlotCount();
    if (fixedWatts.length == 0
        && ownSlotCount == slotCount
        && candidate.length == slotCount
        && freeze.equals(slots.getNoFreeze())) {
      return candidate;
    }
    int[] watts = new int[slotCount];
    for (int slot = freeze.firstSlot(); slot < freeze.endSlot(); slot++) {
      if (slot < ownSlotCount) {
        watts[slot] = candidate[slot];
      } else if (repeatsMorning) {
        watts[slot] = watts[slots.getDaySlot(slot)];
      }
    }
    for (int slot = 0; slot < fixedWatts.length; slot++) {
      watts[slot] += fixedWatts[slot];
    }
    return watts;
  }

  boolean hasSameContent(Splice other) {
    return Arrays.equals(fixedWatts, other.fixedWatts)
        && freeze.equals(other.freeze)
        && ownSlotCount == other.ownSlotCount
        && repeatsMorning == other.repeatsMorning
        && joinFreeze.equals(other.joinFreeze);
  }
}
