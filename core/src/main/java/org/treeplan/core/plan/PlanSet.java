package org.treeplan.core.plan;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.core.validation.Arguments;

/**
 * One agent's candidate plans for one day. Immutable and private to that agent: it is not a record,
 * so the wire codec cannot encode it.
 */
public final class PlanSet {
  public static final int MAX_PLAN_COUNT = 256;
  public static final int MAX_SLOT_COUNT = 1440;

  /** The largest magnitude of a slot's value. The difference of two values fits an {@code int}. */
  public static final int MAX_WATTS = 1_000_000_000;

  /** The largest magnitude of a local cost, in millionths. */
  public static final long MAX_LOCAL_COST = 1_000_000 * Aggregate.LOCAL_COST_SCALE;

  private final int[][] watts;
  private final long[] localCosts;
  private final int slotCount;
  private final int defaultIndex;
  private final Optional<Double> beta;

  /**
   * Takes ownership of the arrays.
   *
   * @param watts indexed by plan, then slot
   * @param localCosts one per plan, in millionths
   */
  public PlanSet(int[][] watts, long[] localCosts, int defaultIndex) {
    this(watts, localCosts, defaultIndex, Optional.empty());
  }

  /** Creates a plan set whose agent weights its local cost by {@code beta} instead of the run's. */
  public PlanSet(int[][] watts, long[] localCosts, int defaultIndex, Optional<Double> beta) {
    if (beta.isPresent() && !(beta.get() >= 0 && beta.get() <= 1)) {
      throw new IllegalArgumentException("beta is " + beta.get() + ", expected 0 to 1");
    }
    Arguments.requireRange("plan count", watts.length, 1, MAX_PLAN_COUNT);
    Arguments.requireRange("slot count", watts[0].length, 1, MAX_SLOT_COUNT);
    Arguments.requireRange("local cost count", localCosts.length, watts.length, watts.length);
    Arguments.requireRange("default index", defaultIndex, 0, watts.length - 1);
    for (int plan = 0; plan < watts.length; plan++) {
      Arguments.requireRange("slot count", watts[plan].length, watts[0].length, watts[0].length);
      Arguments.requireRange("local cost", localCosts[plan], -MAX_LOCAL_COST, MAX_LOCAL_COST);
      for (int value : watts[plan]) {
        Arguments.requireRange("watts", value, -MAX_WATTS, MAX_WATTS);
      }
    }
    this.watts = watts;
    slotCount = watts[0].length;
    this.localCosts = localCosts;
    this.defaultIndex = defaultIndex;
    this.beta = beta;
  }

  public Optional<Double> getBeta() {
    return beta;
  }

  /** Returns whether the home's own beta of 1 forbids every move to a higher local cost. */
  public boolean refusesHigherLocalCost() {
    return beta.filter(own -> own >= 1).isPresent();
  }

  public int getPlanCount() {
    return watts.length;
  }

  public int getSlotCount() {
    return slotCount;
  }

  public int getDefaultIndex() {
    return defaultIndex;
  }

  /** Returns the backing array of one plan, which the caller must not modify. */
  public int[] getWatts(int planIndex) {
    return watts[planIndex];
  }

  /**
   * Returns the plans at the ascending {@code indexes}, from {@code firstSlot} on. The first is the
   * default if this set's default is not among them.
   */
  public PlanSet selectPlans(int[] indexes, int firstSlot) {
    if (firstSlot == 0 && indexes.length == watts.length) {
      return this;
    }
    return new PlanSet(
        Arrays.stream(indexes)
            .mapToObj(index -> Arrays.copyOfRange(watts[index], firstSlot, getSlotCount()))
            .toArray(int[][]::new),
        Arrays.stream(indexes).mapToLong(this::getLocalCost).toArray(),
        Math.max(0, Arrays.binarySearch(indexes, defaultIndex)),
        beta);
  }

  public long getLocalCost(int planIndex) {
    return localCosts[planIndex];
  }

  /** Returns the square in millionths. */
  public long getSquaredLocalCost(int planIndex) {
    return Aggregate.computeSquare(localCosts[planIndex]);
  }

  /**
   * Adds {@code sign} (1 or -1) times a plan to the {@link Aggregate} at the start of {@code sum}.
   */
  public void addTo(long[] sum, int planIndex, int sign) {
    addTo(sum, planIndex, watts[planIndex], sign);
  }

  /**
   * Like {@link #addTo(long[], int, int)}, with the watts of {@code plan} instead of the stored
   * ones.
   */
  public void addTo(long[] sum, int planIndex, int[] plan, int sign) {
    Aggregate.addPlan(sum, plan, localCosts[planIndex], planIndex != defaultIndex, sign);
  }

  /**
   * Returns whether {@code other} is the same, including its local costs, beta and default plan.
   */
  public boolean hasSameContent(PlanSet other) {
    return beta.equals(other.beta)
        && defaultIndex == other.defaultIndex
        && Arrays.equals(localCosts, other.localCosts)
        && Arrays.deepEquals(watts, other.watts);
  }

  /** Returns a set whose plan at each index has the values that {@code getWatts} returns for it. */
  public PlanSet withWatts(IntFunction<int[]> getWatts) {
    return new PlanSet(
        IntStream.range(0, watts.length).mapToObj(getWatts).toArray(int[][]::new),
        localCosts,
        defaultIndex,
        beta);
  }
}
