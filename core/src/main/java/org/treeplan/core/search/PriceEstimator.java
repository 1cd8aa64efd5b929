package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Vectors;

/** The prices of all terms, and their Newton step after an iteration. Not thread-safe. */
final class PriceEstimator {
  static final double AVERAGE_RATE = 0.39;

  /** A step starts this share of the way back to the average, which undoes the last one's noise. */
  private static final double RETURN_SHARE = 0.44;

  /** The prices respond to the total plus this share of the rejected proposals. */
  private static final double REJECTED_SHARE = 0.14;

  /**
   * Each zone's {@code watts} without the {@code priceRises}, and the predicted fall along those.
   */
  private record Prediction(double[][] watts, double[][] priceRises, double weightedFall) {}

  private final CostTerms costTerms;
  private final ResponseModel response;
  private double[][] prices;
  private double[][] averagePrices;

  /** The root mean square of the last change of each zone's prices. */
  private double[] priceChanges;

  private Optional<Prediction> prediction = Optional.empty();

  /** A hash of all proposals, which only the root knows. */
  private long ditherSeed;

  PriceEstimator(CostTerms costTerms, ResponseModel response, int slotCount, PriceState state) {
    this.costTerms = costTerms;
    this.response = response;
    prices = TermPrices.expandAll(state.prices(), slotCount);
    averagePrices = TermPrices.expandAll(state.averagePrices(), slotCount);
    priceChanges = new double[state.zones().size()];
  }

  double[][] getPrices() {
    return prices;
  }

  double[][] getAveragePrices() {
    return averagePrices;
  }

  /** Takes prices that have been found otherwise, as both the latest and the average ones. */
  void replacePrices(double[][] newPrices) {
    prices = newPrices.clone();
    averagePrices = newPrices.clone();
    prediction = Optional.empty();
  }

  /** Restarts the cost's prices. Those of a peak mislead a descent if they were for other homes. */
  void resetPrices(double[] neutralPrices) {
    prices[0] = neutralPrices;
    averagePrices[0] = neutralPrices;
    prediction = Optional.empty();
  }

  /**
   * Learns from the answer to {@link #getPrices}, which the zones gave at {@code previousWatts}.
   *
   * @param createTerms returns the terms near given watts of the zones
   */
  void updatePrices(
      double[][] previousWatts,
      IterationOutcome outcome,
      Gains gains,
      List<ChoiceRule> rules,
      Function<double[][], List<PriceTerm>> createTerms) {
    double[][] offered = Arrays.stream(previousWatts).map(double[]::clone).toArray(double[][]::new);
    for (IterationOutcome.Proposal proposal : outcome.proposals()) {
      Vectors.addScaled(offered[proposal.zone()], 1, Vectors.convertWatts(proposal.delta()));
    }
    prediction
        .filter(last -> last.weightedFall() > 0 && !outcome.proposals().isEmpty())
        .ifPresent(
            last ->
                response.recordResponseRatio(
                    sumWeightedFalls(last.priceRises(), last.watts(), offered)
                        / last.weightedFall()));
    double[][] expected =
        Vectors.interpolateRows(
            Vectors.convertAllWatts(outcome.zoneTotals()), offered, REJECTED_SHARE);
    addDither(expected, outcome);
    double[][] start = Vectors.interpolateRows(prices, averagePrices, RETURN_SHARE);
    PriceSolver solver =
        response.createSolver(createTerms.apply(expected), gains, rules, priceChanges);
    double[][] next = solver.solvePrices(start, expected);
    double[][] rises = costTerms.sumZoneRises(start, next);
    double[][] predicted = solver.predictWatts(start, next, expected);
    prediction =
        Optional.of(new Prediction(expected, rises, sumWeightedFalls(rises, expected, predicted)));
    priceChanges =
        Arrays.stream(costTerms.sumZoneRises(prices, next))
            .mapToDouble(rise -> Math.sqrt(Vectors.computeDot(rise, rise) / rise.length))
            .toArray();
    prices = next;
    averagePrices = Vectors.interpolateRows(averagePrices, prices, AVERAGE_RATE);
  }

  /**
   * Adds secret noise of the size of one home's move. Prices are public, and would otherwise be an
   * invertible function of the working total.
   */
  void addDither(double[][] zoneWatts, IterationOutcome outcome) {
    for (IterationOutcome.Proposal proposal : outcome.proposals()) {
      ditherSeed = 31 * ditherSeed + Arrays.hashCode(proposal.delta());
    }
    SplittableRandom random = new SplittableRandom(ditherSeed++);
    for (int zone = 0; zone < zoneWatts.length; zone++) {
      double[] watts = zoneWatts[zone];
      double rangeWatts = response.getZones().get(zone).moveWatts() / Math.sqrt(watts.length);
      Arrays.setAll(watts, slot -> watts[slot] + rangeWatts * random.nextDouble(-1, 1));
    }
  }

  private static double sumWeightedFalls(double[][] weights, double[][] from, double[][] to) {
    return IntStream.range(0, weights.length)
        .mapToDouble(
            zone ->
                Vectors.computeDot(weights[zone], from[zone])
                    - Vectors.computeDot(weights[zone], to[zone]))
        .sum();
  }
}
