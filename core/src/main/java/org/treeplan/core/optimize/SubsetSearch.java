package org.treeplan.core.optimize;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;

/** A local search for the subset of deltas that minimizes the surrogate. Used once. */
final class SubsetSearch {
  private static final int MAX_SWEEP_COUNT = 24;
  private static final int PAIR_CANDIDATE_COUNT = 16;

  /** A sweep applies only flips with at least this share of its best gain. */
  private static final double MIN_GAIN_SHARE = 0.5;

  private final CostFunction function;
  private final double smoothing;
  private final double[] point;
  private final double[] trialPoint;
  private final double[] prices;

  /** The change of {@link #point} if an index is flipped; negated by every flip. */
  private final double[][] changes;

  private final List<long[]> deltas;
  private final int[] zones;
  private final GridPenalty.Evaluator grid;
  private final Weights weights;
  private final double localCostPrice;
  private final double localTermPrice;
  private long localCost;
  private double squaredLocalCost;
  private final BitSet selected = new BitSet();
  private double value;

  SubsetSearch(
      CostFunction function,
      Weights weights,
      Signal signal,
      GridPenalty penalty,
      List<long[]> deltas,
      int[] zones) {
    this.function = function;
    double offeredGain =
        -IntStream.range(0, zones.length)
            .mapToDouble(
                index ->
                    Certifier.computeWeightedWatts(signal.boundWeights(), deltas.get(index))
                        + Certifier.computeWeightedWatts(
                            penalty.getBoundWeights(zones[index]), deltas.get(index))
                        + signal.localCostPrice() * Aggregate.getLocalCost(deltas.get(index)))
            .sum();
    smoothing =
        signal.approvalSmoothing() + signal.approvalSmoothingPerGain() * Math.max(offeredGain, 0);
    // The offset stands for prices, so it is proportional to the smoothing.
    double offsetScale = smoothing / signal.approvalSmoothing();
    int slotCount = signal.approvalOffset().length;
    point =
        Vectors.createVector(
            slotCount,
            slot -> (double) signal.total()[slot] + offsetScale * signal.approvalOffset()[slot]);
    trialPoint = new double[slotCount];
    prices = new double[slotCount];
    changes = deltas.stream().map(Vectors::convertWatts).toArray(double[][]::new);
    this.deltas = deltas;
    this.zones = zones;
    this.weights = weights;
    localCostPrice = signal.localCostPrice();
    localTermPrice = function.getScale(slotCount, weights.unitWatts());
    localCost = Aggregate.getLocalCost(signal.total());
    squaredLocalCost = Aggregate.getSquaredLocalCost(signal.total());
    value = function.computeSurrogate(point, smoothing, prices);
    grid = penalty.new Evaluator(ZoneSignal.computePriceUnit(prices));
  }

  BitSet findSubset() {
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && changes.length > 0; sweep++) {
      double[] gains = Vectors.createVector(changes.length, this::computeGain);
      int[] order =
          IntStream.range(0, gains.length)
              .boxed()
              .sorted(Comparator.comparingDouble(index -> -gains[index]))
              .mapToInt(index -> index)
              .toArray();
      if (gains[order[0]] > 0) {
        double minGain = MIN_GAIN_SHARE * gains[order[0]];
        for (int index : order) {
          if (gains[index] >= minGain && computeGain(index) >= minGain) {
            flipIndex(index);
          }
        }
      } else if (!flipPairs(order, gains)) {
        break;
      }
    }
    return selected;
  }

  /** Tries the best single flips, each with the partner that the gradients predict to be best. */
  private boolean flipPairs(int[] order, double[] gains) {
    function.computeSurrogate(point, smoothing, prices);
    double[] basePrices = prices.clone();
    List<int[]> pairs = new ArrayList<>();
    for (int first : Arrays.copyOf(order, Math.min(order.length - 1, PAIR_CANDIDATE_COUNT))) {
      computeGain(first);
      Vectors.addScaled(prices, -1, basePrices);
      int partner = order[order.length - 1];
      double bestGain = Double.NEGATIVE_INFINITY;
      for (int second : order) {
        double gain = gains[second] - Vectors.computeDot(prices, changes[second]);
        if (second != first && gain > bestGain) {
          bestGain = gain;
          partner = second;
        }
      }
      pairs.add(new int[] {first, partner});
    }
    boolean improved = false;
    for (int[] pair : pairs) {
      if (computeGain(pair) > 0) {
        flipIndex(pair[0]);
        flipIndex(pair[1]);
        improved = true;
      }
    }
    return improved;
  }

  private double computeGain(int... indexes) {
    System.arraycopy(point, 0, trialPoint, 0, point.length);
    long trialCost = localCost;
    double trialSquaredCost = squaredLocalCost;
    for (int index : indexes) {
      Vectors.addScaled(trialPoint, 1, changes[index]);
      trialCost += getFlipSign(index) * Aggregate.getLocalCost(deltas.get(index));
      trialSquaredCost += getFlipSign(index) * Aggregate.getSquaredLocalCost(deltas.get(index));
    }
    double localCostChange =
        localCostPrice * (trialCost - localCost)
            + localTermPrice
                * (weights.computeLocalTerms(trialCost, trialSquaredCost)
                    - weights.computeLocalTerms(localCost, squaredLocalCost));
    return value
        - function.computeSurrogate(trialPoint, smoothing, prices)
        - localCostChange
        - grid.computeRise(zones, changes, indexes);
  }

  private void flipIndex(int index) {
    grid.addChange(zones[index], changes[index]);
    Vectors.addScaled(point, 1, changes[index]);
    Vectors.addScaled(changes[index], -2, changes[index]);
    localCost += getFlipSign(index) * Aggregate.getLocalCost(deltas.get(index));
    squaredLocalCost += getFlipSign(index) * Aggregate.getSquaredLocalCost(deltas.get(index));
    selected.flip(index);
    value = function.computeSurrogate(point, smoothing, prices);
  }

  private int getFlipSign(int index) {
    return selected.get(index) ? -1 : 1;
  }
}
