package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;

/**
 * What the descent, the annealing and the refinement of one run share.
 *
 * @param zones mutable; each phase replaces the entries
 * @param scaleWatts see {@link PriceState}
 */
record SearchParts(
    SearchProblem problem,
    List<NodeLimit> limits,
    Certifier certifier,
    LocalCostPricer localCostPricer,
    ZoneState[] zones,
    double scaleWatts) {
  /** A constant price changes few choices, so it counts only by this share. */
  private static final double CONSTANT_PRICE_SHARE = 0.05;

  /** Returns the typical price of the cost, whose prices are {@code costPrices}. */
  double computePriceUnit(double[] costPrices) {
    if (problem.getCostFunction().isPeak()) {
      return 1.0 / costPrices.length;
    }
    double unit =
        Vectors.computeMeanDeviation(costPrices)
            + CONSTANT_PRICE_SHARE * Vectors.computeMeanMagnitude(costPrices);
    return unit > 0 ? unit : 1;
  }

  /** Returns the typical price of a change with a norm of 1 W. */
  double computePriceNorm(double[] prices) {
    return problem.getCostFunction().isPeak()
        ? Math.sqrt(Vectors.computeDot(prices, prices))
        : computePriceUnit(prices) * Math.sqrt(prices.length);
  }

  /** Returns the cost near {@code watts}. */
  PriceTerm createCostTerm(double[] watts) {
    CostFunction function = problem.getCostFunction();
    return function.isPeak()
        ? new PeakTerm(function)
        : SmoothTerm.create(function, watts, computeNoiseWatts(watts.length));
  }

  /** Returns the lower bound at the last weights without the regret, unless they test a limit. */
  OptionalDouble estimateBound(List<long[]> zoneTotals) {
    double[] watts = Vectors.convertWatts(Aggregate.sum(zoneTotals));
    // The weighted local terms are taken as they are.
    double localTerms =
        problem.computeCost(zoneTotals).value() - problem.getCostFunction().computeValue(watts);
    return certifier.findBoundPrices().stream()
        .mapToDouble(
            prices ->
                localTerms
                    + createCostTerm(watts).computeLowerBound(prices[0], watts)
                    + certifier.computeSlackTerm(zoneTotals))
        .findFirst();
  }

  /** Returns the weights of a signal whose limits have no prices. */
  int[] selectCostWeights(Schedule schedule, double[] costPrices) {
    double[][] prices = new double[1 + limits.size()][];
    Arrays.fill(prices, new double[costPrices.length]);
    prices[0] = costPrices;
    return certifier.selectWeights(schedule, prices)[0];
  }

  double priceLocalCosts(Signal signal, long[] delta) {
    return signal
        .localCostPrices()
        .computePrice(
            problem.getObjective().weights(),
            (double) Aggregate.getLocalCost(delta),
            Aggregate.getSquaredLocalCost(delta));
  }

  /** Returns the deviation per slot of the sum of the next proposals. */
  private double computeNoiseWatts(int slotCount) {
    double variance = 0;
    for (int zone = 0; zone < zones.length; zone++) {
      double moveWatts = zones[zone].moveWatts();
      variance += zones[zone].estimateMovers(problem.zoneMinMovers()[zone]) * moveWatts * moveWatts;
    }
    return Math.sqrt(variance / slotCount);
  }
}
