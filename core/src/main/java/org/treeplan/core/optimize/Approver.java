package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.plan.Aggregate;

/** The decisions of a collector. Stateless and thread-safe. */
public final class Approver {
  /** The proposals that the root should receive, and the limits for one collector. */
  private static final int ROOT_PROPOSAL_COUNT = 160;

  private static final int MIN_FORWARDED_COUNT = 13;
  private static final int MAX_FORWARDED_COUNT = 48;

  /** The expected share of a subtree's proposals that the root approves. */
  private static final double SUBTREE_GAIN = 0.5;

  /** Keeps the price of a plan of 1,440 slots of 10^9 W below 2^61. */
  private static final int MAX_PRICE = 1 << 20;

  private final ApproximateCost cost;
  private final boolean isClassic;

  public Approver(SearchSettings settings) {
    cost = ApproximateCost.of(settings.objective());
    isClassic = settings.isClassic();
  }

  /** Returns {@code signal} without what only collectors need, so that members can be sent it. */
  public Signal createPublicSignal(Signal signal) {
    long[] total = signal.total().clone();
    Arrays.fill(total, 0, isClassic ? 0 : Aggregate.getSlotCount(total), 0);
    return new Signal(
        total,
        new float[0],
        0,
        signal.forecast(),
        signal.forecastNoise(),
        signal.cohortsPerForecast(),
        signal.smoothing(),
        signal.damping(),
        signal.amplitudeGain(),
        signal.localCostPrice(),
        signal.boundWeights(),
        signal.limitPenalty());
  }

  /**
   * Returns the signal for one cohort's members. Cohorts get different prices, so that the root has
   * different proposals to combine.
   *
   * @param subtreeDelta the approved change of the cohort's subtree; zeros if it is not awaited
   * @param randomSeed differs between iterations
   */
  public MemberSignal createMemberSignal(
      Signal signal, long[] subtreeDelta, int cohort, long randomSeed) {
    long[] total = signal.total();
    if (isClassic) {
      return new MemberSignal(
          new int[0], 0, 0, 0, new int[0], 0, Aggregate.sum(List.of(total, subtreeDelta)));
    }
    SplittableRandom random =
        new SplittableRandom(
            new SplittableRandom(randomSeed).nextLong() + cohort / signal.cohortsPerForecast());
    double noiseRange = Math.sqrt(12) * signal.forecastNoise();
    double[] forecast =
        Vectors.createVector(
            signal.forecast().length,
            slot ->
                signal.forecast()[slot]
                    + SUBTREE_GAIN * subtreeDelta[slot]
                    + noiseRange * (random.nextDouble() - 0.5));
    double[] prices = computePrices(getSurrogate(signal), forecast, signal.smoothing());
    DoubleSummaryStatistics magnitudes = Arrays.stream(prices).map(Math::abs).summaryStatistics();
    double scale = magnitudes.getMax() > 0 ? MAX_PRICE / magnitudes.getMax() : 1;
    double damping = scale * signal.damping() * magnitudes.getAverage();
    return new MemberSignal(
        Arrays.stream(prices).mapToInt(price -> (int) Math.round(scale * price)).toArray(),
        (float) damping,
        (float) (damping * signal.amplitudeGain()),
        (float) (scale * signal.localCostPrice()),
        signal.boundWeights(),
        (float) (scale * cost.getScale(total)),
        Arrays.copyOfRange(
            total, cost.weights().alpha() > 0 ? prices.length : total.length, total.length));
  }

  /**
   * Returns disjoint groups of indexes into {@code deltas}. Each group is summed and goes up as one
   * proposal; the root applies all of them. Only the root rejects deltas, because only it sees
   * which of them compensate each other, and it returns one group per approved delta. Other
   * collectors merge adjacent deltas, which answer the same prices, if there are too many. In a
   * classic run, every collector returns its best subset as one group.
   *
   * @param deltas in ascending order of cohort
   * @param rosterShare the share of the roster in this collector's subtree; 1 at the root
   */
  public List<int[]> approve(Signal signal, List<long[]> deltas, double rosterShare) {
    if (isClassic) {
      int[] subset = ExactSubsetSearch.findSubset(cost, signal.total(), deltas);
      return subset.length == 0 ? List.of() : List.of(subset);
    }
    if (rosterShare >= 1) {
      return new SubsetSearch(getSurrogate(signal), cost.weights(), signal, deltas)
          .findSubset().stream().mapToObj(index -> new int[] {index}).toList();
    }
    int maxGroupCount =
        Math.max(
            MIN_FORWARDED_COUNT,
            Math.min(MAX_FORWARDED_COUNT, (int) (ROOT_PROPOSAL_COUNT * rosterShare)));
    int groupCount = Math.min(deltas.size(), maxGroupCount);
    return IntStream.range(0, groupCount)
        .mapToObj(
            group ->
                IntStream.range(
                        group * deltas.size() / groupCount,
                        (group + 1) * deltas.size() / groupCount)
                    .toArray())
        .toList();
  }

  /**
   * Returns the gradient at {@code forecast}. Slots far below the peak get a price of exactly 0.
   */
  static double[] computePrices(CostFunction function, double[] forecast, double smoothing) {
    double[] prices = new double[forecast.length];
    function.computeSurrogate(forecast, smoothing, prices);
    if (function.isPeak()) {
      double minPrice =
          1.5 * StrictMath.exp(-PriceEstimator.LOG_PRICE_RANGE) * Vectors.findMax(prices);
      Arrays.setAll(prices, slot -> Math.max(prices[slot] - minPrice, 0));
    }
    return prices;
  }

  private CostFunction getSurrogate(Signal signal) {
    return signal
        .limitPenalty()
        .map(penalty -> penalty.addTo(cost.function(), cost.limits()))
        .orElse(cost.function());
  }
}
