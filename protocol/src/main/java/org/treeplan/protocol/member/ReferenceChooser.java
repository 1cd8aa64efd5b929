package org.treeplan.protocol.member;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;

/**
 * Chooses the reference of the {@code revised} plans, so that their offset never repeats a counted
 * shift. A batch and a move are opened independently, so a total may get either without the other.
 *
 * @param shifts those that a batch may be committed with, the working one first
 */
record ReferenceChooser(
    LoadedPlans revised, Candidates candidates, Optional<LoadedPlans> anchor, List<Shift> shifts) {
  /** Returns empty if the reference is the default plan. */
  Optional<PlanChain> chooseChain() {
    PlanSet stored = revised.source().getStored();
    List<LoadedPlans> countedSets =
        Stream.concat(anchor.stream(), shifts.stream().map(Shift::set)).toList();
    for (LoadedPlans counted : countedSets) {
      PlanChain chain = counted.source().getChain();
      if (revised.source().hasWatts(stored.getDefaultIndex(), chain.computeReferenceWatts())) {
        return Optional.empty();
      } else if (shifts.stream().anyMatch(shift -> keepsCountedLoad(counted, shift))) {
        return Optional.of(chain.keepReference(stored));
      }
    }
    return shifts.stream()
        .flatMap(counted -> findIncludedShift(counted).stream())
        .findFirst()
        .flatMap(
            included ->
                findOwnReference(included)
                    .or(
                        () ->
                            included
                                .set()
                                .source()
                                .getChain()
                                .includeShift(stored, included.index())));
  }

  /**
   * Returns whether a candidate is the reference of {@code counted} plus {@code shift}, and needs
   * no offset.
   */
  private boolean keepsCountedLoad(LoadedPlans counted, Shift shift) {
    PlanChain chain = counted.source().getChain();
    PlanChain shiftChain = shift.set().source().getChain();
    int[] watts = chain.computeReferenceWatts().clone();
    int[] selectedWatts = shiftChain.plans().getWatts(shift.index());
    int[] referenceWatts = shiftChain.computeReferenceWatts();
    for (int slot = 0; slot < Math.min(watts.length, selectedWatts.length); slot++) {
      watts[slot] += selectedWatts[slot] - referenceWatts[slot];
    }
    return candidates
        .streamIndexes()
        .filter(index -> revised.source().hasWatts(index, watts))
        .anyMatch(index -> hasRevisedDefault(counted) || isUnchangedSelection(index, shift));
  }

  /**
   * Returns whether candidate {@code index} is still the plan of {@code shift}, under prices. An
   * offset would need a move that undoes it, and the search would make no other change to hide the
   * rest of its batch.
   */
  private boolean isUnchangedSelection(int index, Shift shift) {
    return candidates.isPriced()
        && index == shift.index()
        && revised.plans().getLocalCost(index) == shift.set().plans().getLocalCost(index)
        && revised.source().toEligibleIndex(index) == index
        && candidates.acceptsLocalCost(index);
  }

  /** Returns whether the revised default plan is a candidate of {@code counted}. */
  private boolean hasRevisedDefault(LoadedPlans counted) {
    PlanSet plans = counted.source().getStored();
    return streamIndexes(counted)
        .anyMatch(
            index -> revised.source().hasWatts(revised.getDefaultIndex(), plans.getWatts(index)));
  }

  /** Finds a revised plan that is the default plan without {@code included}, also in its cost. */
  private Optional<PlanChain> findOwnReference(Shift included) {
    PlanSet stored = revised.source().getStored();
    PlanChain counted = included.set().source().getChain();
    long expectedCost =
        stored.getLocalCost(stored.getDefaultIndex())
            - counted.plans().getLocalCost(included.index())
            + counted.computeReferenceCost();
    return streamIndexes(revised)
        .filter(
            index ->
                streamUnfrozenSlots()
                    .allMatch(
                        slot -> revised.getShiftWatts(index, slot) == -included.getWatts(slot)))
        .mapToObj(index -> PlanChain.withOwnReference(stored, index))
        .filter(chain -> chain.computeReferenceCost() == expectedCost)
        .findFirst();
  }

  /**
   * Returns the candidate with the smallest offset, among those whose shift the new default plan
   * includes and that keep the {@code counted} shift, which would otherwise be lost.
   */
  private Optional<Shift> findIncludedShift(Shift counted) {
    LoadedPlans set = counted.set();
    if (keepsShift(counted, new Shift(revised, revised.getDefaultIndex()))) {
      return Optional.empty();
    }

    return streamIndexes(set)
        .mapToObj(index -> new Shift(set, index))
        .filter(included -> includesPart(included, 1) && includesPart(included, -1))
        .filter(included -> keepsShift(counted, included))
        .min(
            Comparator.comparingDouble(this::computeSquaredOffset)
                .thenComparing(included -> included.index() != counted.index()))
        .or(() -> findInheritedShift(counted));
  }

  /**
   * Once a default plan includes a shift, so do its revisions. Their offset would repeat it
   * otherwise.
   */
  private Optional<Shift> findInheritedShift(Shift counted) {
    return findDefaultShift(counted.set())
        .or(
            () ->
                anchor
                    .flatMap(ReferenceChooser::findDefaultShift)
                    .filter(included -> keepsShift(counted, included)));
  }

  private static Optional<Shift> findDefaultShift(LoadedPlans set) {
    return set.digest() == set.storedDigest()
        ? Optional.empty()
        : Optional.of(new Shift(set, set.getDefaultIndex()));
  }

  /**
   * Returns whether a candidate has the {@code counted} shift if the default has {@code included}.
   */
  private boolean keepsShift(Shift counted, Shift included) {
    return candidates
        .streamIndexes()
        .anyMatch(
            index ->
                streamUnfrozenSlots()
                    .allMatch(
                        slot ->
                            revised.getShiftWatts(index, slot) + included.getWatts(slot)
                                == counted.getWatts(slot)));
  }

  /**
   * Returns whether the new default plan has the load that {@code shift} adds ({@code sign} 1), or
   * lacks the load that it removes (-1). Only the steps between slots are compared, which another
   * forecast of the base load hardly changes.
   */
  private boolean includesPart(Shift shift, int sign) {
    return sumSquaredSteps(slot -> computeOffset(shift, slot))
        <= sumSquaredSteps(
            slot -> computeOffset(shift, slot) + sign * Math.max(0, sign * shift.getWatts(slot)));
  }

  private double sumSquaredSteps(IntToLongFunction watts) {
    return streamUnfrozenSlots()
        .skip(1)
        .mapToDouble(
            slot -> Math.pow((double) (watts.applyAsLong(slot) - watts.applyAsLong(slot - 1)), 2))
        .sum();
  }

  private double computeSquaredOffset(Shift included) {
    return streamUnfrozenSlots()
        .mapToDouble(slot -> Math.pow((double) computeOffset(included, slot), 2))
        .sum();
  }

  private long computeOffset(Shift included, int slot) {
    return revised.getReferenceWatts(slot)
        - included.set().plans().getWatts(included.index())[slot];
  }

  /** Omits the extension of short plans, which follows from their other slots. */
  private IntStream streamUnfrozenSlots() {
    return IntStream.range(
        revised.frozenSlotCount(),
        Math.min(revised.plans().getSlotCount(), revised.source().getStored().getSlotCount()));
  }

  private static IntStream streamIndexes(LoadedPlans set) {
    return IntStream.range(0, set.plans().getPlanCount())
        .filter(index -> set.source().toEligibleIndex(index) == index);
  }
}
