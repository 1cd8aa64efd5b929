package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

/**
 * Decides which of its latest candidates a home follows: its counted plan if they have it, and
 * otherwise one that suits the prices. Results are indexes into the whole plan set. Thread-safe.
 */
public final class FollowRule {
  /** The mean weight of a candidate's distance from the counted plan, against its price. */
  private static final double DISTANCE_WEIGHT = 0.3;

  /** Prices whose deviations from their mean have a smaller norm are flat. The largest is 1. */
  private static final double MIN_PRICE_NORM = 1e-6;

  /** A waiting home assumes that this share of the homes answers a price as it does. */
  private static final double HERD_SHARE = 0.05;

  private final RunSlots slots;
  private final Candidates candidates;
  private final PlanSet plans;
  private final int ownSlotCount;
  private final int startIndex;

  /** {@code slots} must be able to count the {@code candidates}. */
  public FollowRule(RunSlots slots, Candidates candidates, boolean isDayOnly) {
    this.slots = slots;
    this.candidates = candidates;
    plans = candidates.plans();
    ownSlotCount = slots.countOwnSlots(plans, isDayOnly);
    startIndex = findStartIndex(candidates);
  }

  /** Returns the default plan, or if that is not eligible the nearest candidate that is. */
  public static int findStartIndex(Candidates candidates) {
    PlanSet plans = candidates.plans();
    int[] defaultWatts = plans.getWatts(plans.getDefaultIndex());
    return Arrays.binarySearch(candidates.eligibleIndexes(), plans.getDefaultIndex()) >= 0
        ? plans.getDefaultIndex()
        : findMinimum(
            Arrays.stream(candidates.eligibleIndexes()),
            index -> computeDistance(plans.getWatts(index), defaultWatts));
  }

  /**
   * Returns an eligible candidate that has the local cost of {@code counted}, and its power in all
   * unfrozen slots; of several, the nearest in the frozen slots. The home waits if there is none.
   */
  public OptionalInt findCountedIndex(CountedPlan counted) {
    return Arrays.stream(candidates.eligibleIndexes())
        .filter(index -> plans.getLocalCost(index) == counted.localCost())
        .filter(createMatcher(counted))
        .boxed()
        .min(
            Comparator.<Integer>comparingDouble(index -> computeFrozenDistance(counted, index))
                .thenComparing(index -> !keepsUncountedEnergy(index))
                .thenComparing(index -> (index != plans.getDefaultIndex()) != counted.isMoved()))
        .map(OptionalInt::of)
        .orElseGet(OptionalInt::empty);
  }

  /** Returns whether a candidate has the power of {@code counted} in all unfrozen slots. */
  public boolean hasCountedWatts(CountedPlan counted, int index) {
    return createMatcher(counted).test(index);
  }

  /**
   * Returns the slot after the day's last frozen one in which a candidate lacks the power of {@code
   * counted}, or 0. The slots before a home has joined count its standard profile.
   */
  public int findDeviationEndSlot(CountedPlan counted, int index) {
    int[] watts = plans.getWatts(index);
    int endSlot = slots.getFreeze().firstSlot();
    while (endSlot > counted.joinFreeze().firstSlot()
        && watts[endSlot - 1] == counted.watts()[endSlot - 1]) {
      endSlot--;
    }
    return endSlot;
  }

  /**
   * Returns the candidate that a waiting home follows.
   *
   * @param counted empty at the standard profile, and if the plan is lost
   */
  public int chooseWaitingIndex(
      AgentIdentity identity, Optional<CountedPlan> counted, Optional<RoundTotal> total) {
    int[] indexes = streamOfferedIndexes().toArray();
    if (indexes.length == 1) {
      return indexes[0];
    }
    long seed = new TokenKey(identity, slots.getRequest().date()).deriveFollowingSeed();
    Optional<RoundTotal> usable =
        total.filter(known -> known.watts().length == slots.getSlotCount());
    return counted
        .map(
            plan ->
                candidates.preferredIndex().isPresent()
                    ? chooseKeptIndex(plan, usable, indexes)
                    : chooseRevisedIndex(plan, usable, seed))
        .or(() -> usable.map(known -> recommendIndex(indexes, known, seed)))
        .orElse(startIndex);
  }

  /**
   * Returns the candidate to which an update takes a home from {@code counted}: the one that it
   * follows, unless another changes fewer parts. A needless change of a part that few other homes
   * change would keep the home out of the update.
   */
  int chooseUpdateIndex(int followedIndex, CountedPlan counted) {
    Splice splice = Splice.createForUpdate(slots, counted, ownSlotCount);
    // The night of a short plan follows from its morning, so it is no reason for another candidate.
    boolean isShort = Math.max(ownSlotCount, counted.ownSlotCount()) <= slots.getDaySlotCount();
    PlanParts parts = PlanParts.createForUpdate(slots, /* hasRounds= */ true).withDayOnly(isShort);
    IntFunction<int[]> getWatts = index -> splice.computeWatts(slots, plans.getWatts(index));
    IntUnaryOperator countParts =
        index -> Integer.bitCount(parts.findChangedParts(counted.watts(), getWatts.apply(index)));
    int minCount = streamAcceptedIndexes().map(countParts).min().orElseThrow();
    return countParts.applyAsInt(followedIndex) <= minCount
        ? followedIndex
        : findMinimum(
            streamAcceptedIndexes().filter(index -> countParts.applyAsInt(index) == minCount),
            index -> computeDistance(getWatts.apply(index), counted.watts()));
  }

  Candidates getCandidates() {
    return candidates;
  }

  int getOwnSlotCount() {
    return ownSlotCount;
  }

  int getStartIndex() {
    return startIndex;
  }

  /** Returns whether any candidate, eligible or not, has the power of {@code counted}. */
  boolean hasSubmitted(CountedPlan counted) {
    return IntStream.range(0, plans.getPlanCount()).anyMatch(createMatcher(counted));
  }

  /** Returns the ascending candidates to which the run may take the home. */
  IntStream streamOfferedIndexes() {
    return Arrays.stream(candidates.eligibleIndexes()).filter(this::keepsUncountedEnergy);
  }

  private IntPredicate createMatcher(CountedPlan counted) {
    Splice splice = Splice.createForUpdate(slots, counted, ownSlotCount);
    return index ->
        Arrays.equals(splice.computeWatts(slots, plans.getWatts(index)), counted.watts());
  }

  /** Candidates may differ in frozen slots that have not elapsed, where no total would show it. */
  private double computeFrozenDistance(CountedPlan counted, int index) {
    return computeFrozenNorm(counted, index, difference -> difference);
  }

  /** Like {@link #computeFrozenDistance}, in the slots with more power than {@code counted}. */
  private double computeFrozenExcess(CountedPlan counted, int index) {
    return computeFrozenNorm(counted, index, difference -> Math.max(0, difference));
  }

  private double computeFrozenNorm(
      CountedPlan counted, int index, DoubleUnaryOperator mapDifference) {
    int[] watts = plans.getWatts(index);
    double sum = 0;
    for (int slot = counted.joinFreeze().firstSlot();
        slot < slots.getFreeze().firstSlot();
        slot++) {
      double difference = mapDifference.applyAsDouble((double) watts[slot] - counted.watts()[slot]);
      sum += difference * difference;
    }
    return Math.sqrt(sum);
  }

  private boolean sharesFrozenSlots(int index, int otherIndex) {
    int count = slots.getFreeze().firstSlot();
    return Arrays.equals(plans.getWatts(index), 0, count, plans.getWatts(otherIndex), 0, count);
  }

  /** No cost has the energy after the counted slots, so a run would move load there. */
  private boolean keepsUncountedEnergy(int index) {
    int[] startWatts = plans.getWatts(startIndex);
    long wattSum = 0;
    for (int slot = ownSlotCount; slot < startWatts.length; slot++) {
      wattSum += plans.getWatts(index)[slot] - startWatts[slot];
    }
    int slotSeconds = slots.getRequest().slotSeconds();
    return wattSum == 0
        || EnergyTolerance.toWattHours((double) Math.abs(wattSum), slotSeconds)
            <= EnergyTolerance.computeWattHours(startWatts, slots.getDaySlotCount(), slotSeconds);
  }

  /**
   * Returns the preferred candidate, unless another adds less load under caps, or as much and has
   * clearly less misplaced energy.
   */
  private int chooseKeptIndex(CountedPlan counted, Optional<RoundTotal> total, int[] indexes) {
    int slotSeconds = slots.getRequest().slotSeconds();
    double toleranceWattHours =
        EnergyTolerance.computeWattHours(counted.watts(), slots.getDaySlotCount(), slotSeconds);
    int preferredIndex = candidates.preferredIndex().orElseThrow();
    long minCappedWatts =
        Arrays.stream(indexes)
            .mapToLong(index -> sumCappedExcess(index, counted, total))
            .min()
            .orElseThrow();
    return findMinimum(
        Arrays.stream(indexes)
            .filter(index -> sumCappedExcess(index, counted, total) == minCappedWatts),
        index ->
            EnergyTolerance.toWattHours(
                    (double) sumMisplacedWatts(plans.getWatts(index), counted.watts()), slotSeconds)
                - (index == preferredIndex ? toleranceWattHours : 0));
  }

  private long sumCappedExcess(int index, CountedPlan counted, Optional<RoundTotal> total) {
    int[] watts = plans.getWatts(index);
    long sum = 0;
    for (int slot = 0; total.isPresent() && slot < ownSlotCount; slot++) {
      long rise = (long) watts[slot] - counted.watts()[slot];
      sum += rise > 0 && isCapped(slots.getRequest(), total.get(), slot, rise) ? rise : 0;
    }
    return sum;
  }

  /** Returns the load above {@code countedWatts} that would fit below them in other slots. */
  private long sumMisplacedWatts(int[] watts, int[] countedWatts) {
    long excess = 0;
    long room = 0;
    for (int slot = 0; slot < ownSlotCount; slot++) {
      excess += Math.max(0, (long) watts[slot] - countedWatts[slot]);
      room += Math.max(0, (long) countedWatts[slot] - watts[slot]);
    }
    return Math.min(excess, room);
  }

  /**
   * Minimizes {@code p.x / |p - mean(p)| + w |x - counted|}. The weight {@code w} has private
   * noise, so that equal homes do not all make the same change. Prices ignore limits and the home's
   * own effect, so no candidate may give the total a higher cost than the nearest does.
   */
  private int chooseRevisedIndex(CountedPlan counted, Optional<RoundTotal> total, long seed) {
    Splice splice = Splice.createForMoves(slots, counted, ownSlotCount);
    PlanSet spliced = plans.withWatts(index -> splice.computeWatts(slots, plans.getWatts(index)));
    IntToDoubleFunction distance =
        index -> computeDistance(spliced.getWatts(index), counted.watts());
    // No total counts a change in a frozen slot, so a gain in other slots must not add load there.
    double maxFrozenExcess =
        computeFrozenExcess(
            counted,
            findMinimum(streamAcceptedIndexes(), index -> computeFrozenDistance(counted, index)));
    int nearestIndex =
        findMinimum(
            streamAcceptedIndexes()
                .filter(index -> computeFrozenExcess(counted, index) <= maxFrozenExcess),
            index ->
                StrictMath.hypot(
                    distance.applyAsDouble(index), computeFrozenDistance(counted, index)));
    if (total.isEmpty() || hasCountedWatts(counted, nearestIndex)) {
      return nearestIndex;
    }
    double[] prices = computeNormalizedPrices(total.get());
    Cost maxCost = computeCost(total.get(), counted, spliced.getWatts(nearestIndex));
    double weight = DISTANCE_WEIGHT * (0.5 + new SplittableRandom(seed).nextDouble());
    return findMinimum(
        streamAcceptedIndexes()
            .filter(index -> sharesFrozenSlots(index, nearestIndex))
            .filter(
                index ->
                    keepsLimits(
                        total.get(), spliced.getWatts(nearestIndex), spliced.getWatts(index)))
            .filter(
                index ->
                    computeCost(total.get(), counted, spliced.getWatts(index)).compareTo(maxCost)
                        <= 0),
        index ->
            weight * distance.applyAsDouble(index)
                + IntStream.range(0, prices.length)
                    .mapToDouble(slot -> prices[slot] * spliced.getWatts(index)[slot])
                    .sum());
  }

  /**
   * Returns whether many homes could go from {@code nearestWatts} to {@code watts}. A cap lowers
   * the total of its slots and so their prices, which would otherwise draw the waiting homes into
   * them.
   */
  private boolean keepsLimits(RoundTotal total, int[] nearestWatts, int[] watts) {
    Limits limits = total.objective().limits();
    for (int slot = 0; slot < watts.length; slot++) {
      long rise = (long) watts[slot] - nearestWatts[slot];
      if ((rise > 0 && isCapped(slots.getRequest(), total, slot, rise))
          || (rise < 0 && computeHerdWatts(total, slot, rise) < limits.getLowerWatts(slot))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether a cap may break if many homes add {@code addedWatts} in {@code slot}. A home
   * knows neither its node nor that node's total, so any node's cap counts.
   */
  public static boolean isCapped(RunRequest request, RoundTotal total, int slot, long addedWatts) {
    return computeHerdWatts(total, slot, addedWatts)
            > total.objective().limits().getUpperWatts(slot)
        || request.terms().nodeCaps().stream()
            .anyMatch(cap -> slot >= cap.firstSlot() && slot < cap.getEndSlot());
  }

  private static long computeHerdWatts(RoundTotal total, int slot, long addedWatts) {
    long herdCount = 1 + (long) (HERD_SHARE * total.objective().weights().agentCount());
    return total.watts()[slot] + herdCount * addedWatts;
  }

  /** Returns the offered candidates whose local cost the household accepts, the start first. */
  private IntStream streamAcceptedIndexes() {
    return IntStream.concat(IntStream.of(startIndex), streamOfferedIndexes())
        .filter(
            index ->
                !plans.refusesHigherLocalCost()
                    || plans.getLocalCost(index) <= plans.getLocalCost(startIndex));
  }

  /** Returns {@code p / |p - mean(p)|} in the unfrozen slots, or zeros at flat prices. */
  private double[] computeNormalizedPrices(RoundTotal total) {
    Freeze freeze = slots.getFreeze();
    Objective objective = total.objective().withFrozenSlotCount(freeze.firstSlot());
    double[] unfrozen =
        Arrays.copyOf(
            RecommendationChooser.computeRelativePrices(
                objective.dropFrozenSlots(), objective.dropFrozenSlots(total.watts())),
            freeze.endSlot() - freeze.firstSlot());
    double mean = Arrays.stream(unfrozen).average().orElse(0);
    double norm =
        Math.sqrt(Arrays.stream(unfrozen).map(price -> (price - mean) * (price - mean)).sum());
    double[] prices = new double[slots.getSlotCount()];
    for (int index = 0; norm >= MIN_PRICE_NORM && index < unfrozen.length; index++) {
      prices[freeze.firstSlot() + index] = unfrozen[index] / norm;
    }
    return prices;
  }

  /** Returns the cost of {@code total} with {@code watts} instead of the counted plan. */
  private static Cost computeCost(RoundTotal total, CountedPlan counted, int[] watts) {
    long[] changed = Arrays.copyOf(total.watts(), Aggregate.getWidth(watts.length));
    for (int slot = 0; slot < watts.length; slot++) {
      changed[slot] += watts[slot] - counted.watts()[slot];
    }
    return total.objective().computeCost(changed);
  }

  private int recommendIndex(int[] indexes, RoundTotal total, long seed) {
    int[] startWatts = slots.extendWatts(plans.getWatts(startIndex), ownSlotCount);
    var start = new CountedPlan(startWatts, 0, false, ownSlotCount, slots.getNoFreeze());
    Splice splice = Splice.createForMoves(slots, start, ownSlotCount);
    int firstSlot = slots.getFreeze().firstSlot();
    Objective objective = total.objective().withFrozenSlotCount(firstSlot);
    var offered =
        new PlanSet(
            Arrays.stream(indexes)
                .mapToObj(index -> splice.computeWatts(slots, plans.getWatts(index)))
                .map(watts -> Arrays.copyOfRange(watts, firstSlot, watts.length))
                .toArray(int[][]::new),
            Arrays.stream(indexes).mapToLong(plans::getLocalCost).toArray(),
            Arrays.binarySearch(indexes, startIndex),
            plans.getBeta());
    return indexes[
        RecommendationChooser.choosePlan(
            objective.dropFrozenSlots(), offered, objective.dropFrozenSlots(total.watts()), seed)];
  }

  /** Returns the first of {@code indexes} with the least {@code score}. */
  private static int findMinimum(IntStream indexes, IntToDoubleFunction score) {
    return indexes.boxed().min(Comparator.comparingDouble(score::applyAsDouble)).orElseThrow();
  }

  private static double computeDistance(int[] first, int[] second) {
    double sum = 0;
    for (int slot = 0; slot < first.length; slot++) {
      double difference = (double) first[slot] - second[slot];
      sum += difference * difference;
    }
    return Math.sqrt(sum);
  }
}
