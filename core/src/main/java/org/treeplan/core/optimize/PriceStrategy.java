package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;

/** The private search: members respond to prices, and only the root rejects proposals. */
final class PriceStrategy implements SearchStrategy {
  /** The proposals that the root should receive, and the limits for one collector. */
  private static final int ROOT_PROPOSAL_COUNT = 160;

  private static final int MIN_FORWARDED_COUNT = 13;
  private static final int MAX_FORWARDED_COUNT = 48;

  /** The expected share of a subtree's proposals that the root approves. */
  private static final double SUBTREE_GAIN = 0.5;

  /** Keeps the price of a plan of 1,440 slots of 10^9 W below 2^61. */
  private static final int MAX_PRICE = 1 << 20;

  private static final int MAX_FORECAST_COUNT = 128;

  private final ApproximateCost cost;
  private final boolean isSeparable;

  PriceStrategy(Objective objective) {
    cost = ApproximateCost.of(objective);
    isSeparable = objective.isSeparable();
  }

  static int computeCohortsPerForecast(int cohortCount) {
    return 1 + cohortCount / MAX_FORECAST_COUNT;
  }

  @Override
  public SignalPolicy createPolicy(
      SearchContext context,
      Progress progress,
      long[] total,
      Optional<Controller.Checkpoint> checkpoint) {
    return context.effort() != Effort.INCREMENTAL
            && CyclePolicy.supportsObjective(context.settings().objective())
        ? new CyclePolicy(context, progress, total, checkpoint)
        : new AnnealingPolicy(context, progress, total, checkpoint);
  }

  @Override
  public Optional<Signal> createJoinSignal(int slotCount) {
    return Optional.empty();
  }

  @Override
  public MemberChooser.UnboundChooser createChooser() {
    return PriceChooser.createUnbound(cost.weights());
  }

  @Override
  public Signal createPublicSignal(Signal signal) {
    int slotCount = signal.forecast().length;
    long[] total = new long[signal.total().length];
    if (cost.weights().alpha() > 0) {
      System.arraycopy(signal.total(), slotCount, total, slotCount, total.length - slotCount);
    }
    return new Signal(
        total,
        new float[slotCount],
        0,
        isSeparable ? new float[slotCount] : signal.forecast(),
        isSeparable ? 0 : signal.forecastNoise(),
        signal.cohortsPerForecast(),
        isSeparable ? 1 : signal.smoothing(),
        signal.damping(),
        isSeparable ? 0 : signal.amplitudeGain(),
        signal.localCostPrice(),
        signal.boundWeights(),
        signal.limitPenalty(),
        signal.choiceNoise(),
        0);
  }

  @Override
  public MemberSignal createMemberSignal(
      Signal signal, ZoneSignal zone, long[] subtreeDelta, int cohort, long randomSeed) {
    long[] total = signal.total();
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

    zone.addPricesTo(prices);
    DoubleSummaryStatistics magnitudes = Arrays.stream(prices).map(Math::abs).summaryStatistics();
    double scale = magnitudes.getMax() > 0 ? MAX_PRICE / magnitudes.getMax() : 1;

    double damping = scale * signal.damping() * magnitudes.getAverage() * zone.dampingFactor();
    return new MemberSignal(
        Arrays.stream(prices).mapToInt(price -> (int) Math.round(scale * price)).toArray(),
        (float) damping,
        (float) (damping * zone.selectAmplitudeGain(signal)),
        (float) (scale * signal.localCostPrice()),
        zone.addBoundWeights(signal.boundWeights()),
        (float) (scale * cost.getScale(prices.length)),
        Arrays.copyOfRange(
            total,
            cost.weights().alpha() > 0 ? Aggregate.getSlotCount(total) : total.length,
            total.length),
        (float) (scale * signal.choiceNoise() * magnitudes.getAverage()));
  }

  @Override
  public List<int[]> approve(
      Signal signal, GridPenalty penalty, List<long[]> deltas, int[] zones, double rosterShare) {
    if (penalty.getRootSignal().isPresent()) {
      Signal rootSignal = penalty.getRootSignal().orElseThrow();
      return new SubsetSearch(
              getSurrogate(signal), cost.weights(), rootSignal, penalty, deltas, zones)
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
