package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;

/** The prices of a descent, and their Newton step after an iteration. Not thread-safe. */
final class PriceEstimator {
  static final double AVERAGE_RATE = 0.39;

  /** A step starts this share of the way back to the average, which undoes the last one's noise. */
  private static final double RETURN_SHARE = 0.44;

  /** The prices respond to the total plus this share of the rejected proposals. */
  private static final double REJECTED_SHARE = 0.14;

  /** The {@code watts} without the {@code priceRises}, and the predicted fall along those. */
  private record Prediction(double[] watts, double[] priceRises, double weightedFall) {}

  private final SearchParts parts;
  private final ResponseModel response;
  private double[] prices;
  private double[] averagePrices;

  /** The root mean square of the last change of the prices. */
  private double priceChange;

  private Optional<Prediction> prediction = Optional.empty();

  /** A hash of all proposals, which only the root knows. */
  private long ditherSeed;

  PriceEstimator(
      SearchParts parts, ResponseModel response, double[] prices, double[] averagePrices) {
    this.parts = parts;
    this.response = response;
    this.prices = prices;
    this.averagePrices = averagePrices;
  }

  /**
   * Returns {@code watts} plus secret noise of up to {@code rangeWatts} in each slot. Prices are
   * public, and would otherwise be an invertible function of the working total.
   */
  static double[] addDither(double[] watts, long secretSeed, double rangeWatts) {
    SplittableRandom random = new SplittableRandom(secretSeed);
    return Vectors.createVector(
        watts.length, slot -> watts[slot] + rangeWatts * random.nextDouble(-1, 1));
  }

  double[] getPrices() {
    return prices;
  }

  double[] getAveragePrices() {
    return averagePrices;
  }

  /** Takes prices that have been found otherwise, as both the latest and the average ones. */
  void replacePrices(double[] newPrices) {
    prices = newPrices;
    averagePrices = newPrices;
    prediction = Optional.empty();
  }

  /** Learns from the answer to {@link #getPrices}, which was given at {@code previousWatts}. */
  void updatePrices(double[] previousWatts, IterationOutcome outcome, List<ChoiceRule> rules) {

    double[] offered = previousWatts.clone();
    for (IterationOutcome.Proposal proposal : outcome.proposals()) {
      Vectors.addScaled(offered, 1, Vectors.convertWatts(proposal.delta()));
    }
    prediction
        .filter(last -> last.weightedFall() > 0 && !outcome.proposals().isEmpty())
        .ifPresent(
            last ->
                response.recordResponseRatio(
                    computeWeightedFall(last.priceRises(), last.watts(), offered)
                        / last.weightedFall()));
    double[] watts = Vectors.convertWatts(Aggregate.sum(outcome.zoneTotals()));
    double[] expected = addDither(Vectors.interpolate(watts, offered, REJECTED_SHARE), outcome);
    double[] start = Vectors.interpolate(prices, averagePrices, RETURN_SHARE);
    PriceSolver solver = response.createSolver(parts.createCostTerm(expected), rules, priceChange);
    double[] next = solver.solvePrices(start, expected);
    double[] rises = Vectors.createVector(next.length, slot -> next[slot] - start[slot]);
    double[] predicted = solver.predictWatts(start, next, expected);
    prediction =
        Optional.of(
            new Prediction(expected, rises, computeWeightedFall(rises, expected, predicted)));
    priceChange = Math.sqrt(Vectors.computeSquaredDistance(prices, next) / next.length);
    prices = next;
    averagePrices = Vectors.interpolate(averagePrices, prices, AVERAGE_RATE);
  }

  /** Returns {@code watts} plus secret noise of the size of one home's move. */
  double[] addDither(double[] watts, IterationOutcome outcome) {
    for (IterationOutcome.Proposal proposal : outcome.proposals()) {
      ditherSeed = 31 * ditherSeed + Arrays.hashCode(proposal.delta());
    }
    double moveWatts =
        Arrays.stream(parts.zones()).mapToDouble(ZoneState::moveWatts).average().orElseThrow();
    return addDither(watts, ditherSeed++, moveWatts / Math.sqrt(watts.length));
  }

  private static double computeWeightedFall(double[] weights, double[] from, double[] to) {
    return Vectors.computeDot(weights, from) - Vectors.computeDot(weights, to);
  }
}
