package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

/** The slots that a run counts. A host creates it once for all its agents. Immutable. */
public final class RunSlots {
  private final RunRequest request;
  private final Freeze freeze;
  private final Freeze noFreeze;
  private final int[] daySlots;

  public RunSlots(RunRequest request) {
    this.request = request;
    freeze = request.getFreeze();
    noFreeze = new Freeze(0, request.getSlotCount());
    daySlots =
        request.includesLookahead()
            ? request.getHorizon().mapToDaySlots()
            : IntStream.range(0, request.getSlotCount()).toArray();
  }

  /** Returns the slots that have ended by {@code nowMillis}; 0 before the day. */
  public int countElapsedSlots(long nowMillis) {
    long count = (nowMillis - request.dayStartMillis()) / (1000L * request.slotSeconds());
    return (int) Math.max(0, Math.min(count, getSlotCount()));
  }

  public RunRequest getRequest() {
    return request;
  }

  /**
   * Returns whether the run can count {@code plans}. Without a calendar, another slot count means
   * other slots.
   */
  public boolean canCount(PlanSet plans) {
    return request.lookahead().isPresent()
        ? plans.getSlotCount() >= getDaySlotCount()
        : plans.getSlotCount() == getSlotCount();
  }

  /** Returns the whole plan of {@code selection} in these slots. */
  public CountedPlan countSelection(Selection selection) {
    int ownSlotCount = Math.min(selection.watts().length, getSlotCount());
    int index = selection.planIndex();
    return new CountedPlan(
        extendWatts(selection.watts(), ownSlotCount),
        selection.plans().map(plans -> plans.getLocalCost(index)).orElse(0L),
        selection.plans().filter(plans -> plans.getDefaultIndex() != index).isPresent(),
        ownSlotCount,
        noFreeze);
  }

  int getSlotCount() {
    return daySlots.length;
  }

  int getDaySlotCount() {
    return request.getDaySlotCount();
  }

  Freeze getFreeze() {
    return freeze;
  }

  /** Returns the freeze of a delta. Round 0 has all slots. */
  Freeze getDeltaFreeze(boolean hasRounds) {
    return hasRounds ? freeze : noFreeze;
  }

  Freeze getNoFreeze() {
    return noFreeze;
  }

  /** Returns the slot of the delivery day at the local time of {@code slot}. */
  int getDaySlot(int slot) {
    return daySlots[slot];
  }

  /** Returns in how many slots the run counts the submitted values of {@code plans}. */
  int countOwnSlots(PlanSet plans, boolean isDayOnly) {
    return isDayOnly ? getDaySlotCount() : Math.min(plans.getSlotCount(), getSlotCount());
  }

  /** Returns the first {@code ownSlotCount} of {@code watts}, continued with their own morning. */
  int[] extendWatts(int[] watts, int ownSlotCount) {
    return Horizon.fitValues(Arrays.copyOf(watts, ownSlotCount), daySlots);
  }

  /**
   * Returns whether a move repeats the change of a short plan's morning in the lookahead. Under
   * prices, a load that moves to the morning would then be paid twice.
   */
  boolean repeatsMorningInMoves() {
    return !request.search().objective().isPrice();
  }
}
