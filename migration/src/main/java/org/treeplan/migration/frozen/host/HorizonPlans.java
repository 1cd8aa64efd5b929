package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.RunRequest;

/** A stored plan set as one run counts it: cropped or extended to the run's horizon. */
public final class HorizonPlans {

  private final PlanChain chain;
  private final PlanSet stored;
  private final int[] referenceWatts;
  private final RunRequest request;
  private final int[] daySlots;
  private final boolean exceedsHorizon;

  public HorizonPlans(PlanSet stored, RunRequest request) {
    this(PlanChain.of(stored), request);
  }

  HorizonPlans(PlanChain chain, RunRequest request) {
    this.chain = chain;
    stored = chain.plans();
    referenceWatts = chain.computeReferenceWatts();
    this.request = request;
    exceedsHorizon = stored.getSlotCount() > request.getSlotCount();
    daySlots =
        request.lookahead().isEmpty()
                || (stored.getSlotCount() == request.getSlotCount() && !request.includesLookahead())
            ? new int[0]
            : request.getHorizon().mapToDaySlots();
  }

  /**
   * Returns whether the run can count {@code plans}. Without a calendar, another slot count means
   * other slots.
   */
  public static boolean canCount(PlanSet plans, RunRequest request) {
    return request.lookahead().isPresent()
        ? plans.getSlotCount() >= request.getDaySlotCount()
        : plans.getSlotCount() == request.getSlotCount();
  }

  /**
   * Returns a plan for each slot of the run. A shorter plan continues with its own morning. Under
   * prices it takes the reference's, or load that it moves to the morning would be paid twice.
   */
  int[] getCountedWatts(int index) {
    if (daySlots.length == 0) {
      return stored.getWatts(index);
    }
    return Horizon.fitValues(stored.getWatts(index), getExtensionSource(index), daySlots);
  }

  /**
   * Returns {@code index}, or the default plan's if that plan moves energy past the run's horizon.
   */
  int toEligibleIndex(int index) {
    if (!exceedsHorizon) {
      return index;
    }
    int[] defaultWatts = stored.getWatts(stored.getDefaultIndex());
    long wattSum = 0;
    for (int slot = request.getSlotCount(); slot < defaultWatts.length; slot++) {
      wattSum += stored.getWatts(index)[slot] - defaultWatts[slot];
    }
    return wattSum == 0
            || EnergyTolerance.toWattHours((double) Math.abs(wattSum), request.slotSeconds())
                <= EnergyTolerance.computeWattHours(
                    defaultWatts, request.getDaySlotCount(), request.slotSeconds())
        ? index
        : stored.getDefaultIndex();
  }

  /** Adds {@code sign} (1 or -1) times the counted plan {@code index} to an aggregate. */
  void addPlan(long[] aggregate, int index, int sign) {
    stored.addTo(aggregate, index, getCountedWatts(index), sign);
  }

  /** Like {@link #addPlan}, for the reference of the {@link PlanChain}. */
  void addReference(long[] aggregate, int sign) {
    if (chain.hasOwnReference()) {
      addOwnReference(aggregate, sign);
      return;
    }
    if (chain.parent().isPresent()) {
      HorizonPlans parent = new HorizonPlans(chain.parent().get(), request);
      parent.addReference(aggregate, sign);
      if (chain.parentIndex() == PlanChain.SAME_REFERENCE) {
        return;
      }
      parent.addPlan(aggregate, chain.parentIndex(), -sign);
    }
    addPlan(aggregate, stored.getDefaultIndex(), sign);
  }

  /** Adds the default plan minus its included shift, which counts one moved home. */
  private void addOwnReference(long[] aggregate, int sign) {
    int[] watts = getCountedWatts(chain.parentIndex());
    long[] costs =
        IntStream.of(stored.getDefaultIndex(), chain.parentIndex())
            .mapToLong(stored::getLocalCost)
            .sorted()
            .toArray();
    PlanSet shift = new PlanSet(new int[][] {watts, watts}, costs, 0);
    stored.addTo(aggregate, stored.getDefaultIndex(), watts, sign);
    shift.addTo(aggregate, 1, -sign);
    shift.addTo(aggregate, 0, sign);
  }

  /** Returns the plans to choose from. The default plan takes the index of each ineligible one. */
  PlanSet createCandidates() {
    if (daySlots.length == 0) {
      return stored;
    }
    int[] indexes = IntStream.range(0, stored.getPlanCount()).map(this::toEligibleIndex).toArray();
    return new PlanSet(
        Arrays.stream(indexes).mapToObj(this::getCountedWatts).toArray(int[][]::new),
        Arrays.stream(indexes).mapToLong(stored::getLocalCost).toArray(),
        stored.getDefaultIndex(),
        stored.getBeta());
  }

  /**
   * Returns the index of the stored plan that {@code chooser} takes. It receives the unfrozen slots
   * of the candidates that agree with plan {@code followedIndex}.
   */
  public int choosePlan(int followedIndex, ToIntFunction<PlanSet> chooser) {
    int[] indexes = findAgreeingPlans(stored.getWatts(toEligibleIndex(followedIndex)));
    return toEligibleIndex(
        indexes[
            chooser.applyAsInt(
                createCandidates().selectPlans(indexes, request.getFrozenSlotCount()))]);
  }

  /** Returns whether two whole plans differ at most in the slots that {@code request} freezes. */
  public static boolean agreeInUnfrozenSlots(RunRequest request, int[] first, int[] second) {
    int start = request.getFrozenSlotCount();
    int end = freezesNextDay(request) ? request.getDaySlotCount() : first.length;
    return first.length == second.length && Arrays.equals(first, start, end, second, start, end);
  }

  private static boolean freezesNextDay(RunRequest request) {
    return request.amendment().filter(Amendment::freezesNextDay).isPresent();
  }

  /**
   * Returns the end of the frozen slots after midnight that the stored plans share with {@code
   * watts}.
   */
  private int getFrozenEnd(int[] watts) {
    return freezesNextDay(request)
        ? Math.min(stored.getSlotCount(), watts.length)
        : request.getDaySlotCount();
  }

  private boolean agreeInFrozenSlots(int[] first, int[] second, int end) {
    int count = request.getFrozenSlotCount();
    int dayEnd = request.getDaySlotCount();
    return Arrays.equals(first, 0, count, second, 0, count)
        && Arrays.equals(first, dayEnd, end, second, dayEnd, end);
  }

  /**
   * Returns the candidates that equal the stored plan {@code followedWatts} in all frozen slots.
   */
  int[] findAgreeingPlans(int[] followedWatts) {
    int end = getFrozenEnd(followedWatts);
    return IntStream.range(0, stored.getPlanCount())
        .filter(
            index ->
                agreeInFrozenSlots(stored.getWatts(toEligibleIndex(index)), followedWatts, end))
        .filter(index -> !raisesBill(stored.getWatts(index), followedWatts))
        .toArray();
  }

  /** Returns whether only the repeated morning could make {@code watts} the cheaper plan. */
  private boolean raisesBill(int[] watts, int[] followedWatts) {
    Objective objective = request.search().objective();
    return request.pricesMorningTwice()
        && objective.isSeparable()
        && watts.length < request.getSlotCount()
        && IntStream.range(0, watts.length)
                .mapToDouble(
                    slot -> (double) objective.curve()[slot] * (watts[slot] - followedWatts[slot]))
                .sum()
            > 0;
  }

  /** Returns the stored plans without their load after midnight. */
  PlanSet cropToDay() {
    return stored.withWatts(
        index -> Arrays.copyOf(stored.getWatts(index), request.getDaySlotCount()));
  }

  private int[] getExtensionSource(int index) {
    return request.countsUnderPrices() ? referenceWatts : stored.getWatts(index);
  }
}
