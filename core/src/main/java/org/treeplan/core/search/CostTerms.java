package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;

/** The cost and the limits of a run as {@link PriceTerm}s. The cost has index 0. Immutable. */
final class CostTerms {
  /** The root aims inside a limit by this many deviations of the proposals' noise in a slot. */
  private static final double MARGIN_DEVIATIONS = 3.2;

  /** The margin is at most this share of the node's mean load. */
  private static final double MAX_MARGIN_SHARE = 0.05;

  /** The price of a shortfall, relative to the mean price of the cost. */
  private static final double MAX_LIMIT_PRICE = 1000;

  /** A constant price changes few choices, so it counts only by this share. */
  private static final double CONSTANT_PRICE_SHARE = 0.05;

  private static final double MIN_BINDING_SHARE = 0.02;

  private final SearchProblem problem;
  private final CostFunction function;
  private final BitSet allZones;
  private final List<NodeLimit> limits;

  CostTerms(SearchProblem problem, List<NodeLimit> limits) {
    this.problem = problem;
    function = problem.getObjective().getCostFunction();
    allZones = problem.findZones(Grid.NO_NODE);
    this.limits = limits;
  }

  /** Returns the typical price of the cost, whose prices are {@code costPrices}. */
  double computePriceUnit(double[] costPrices) {
    if (function.isPeak()) {
      return 1.0 / costPrices.length;
    }
    double unit =
        Vectors.computeMeanDeviation(costPrices)
            + CONSTANT_PRICE_SHARE * Vectors.computeMeanMagnitude(costPrices);
    return unit > 0 ? unit : 1;
  }

  /**
   * Returns the terms near {@code zoneWatts}.
   *
   * @param marginFactor multiplies each limit's margin
   */
  List<PriceTerm> createTerms(
      double[][] zoneWatts, ResponseModel response, double priceUnit, double marginFactor) {
    List<PriceTerm> terms = new ArrayList<>();
    terms.add(
        function.isPeak()
            ? new PeakTerm(allZones, function)
            : SmoothTerm.create(
                allZones,
                function,
                Vectors.sumRows(zoneWatts, allZones),
                response.computeNoiseWatts(allZones)));
    for (NodeLimit limit : limits) {
      double[] watts = Vectors.sumRows(zoneWatts, limit.zones());
      double marginWatts =
          Math.min(
              MARGIN_DEVIATIONS * response.computeNoiseWatts(limit.zones()),
              MAX_MARGIN_SHARE * Vectors.computeMeanMagnitude(watts));
      terms.add(new LimitTerm(limit, marginFactor * marginWatts, MAX_LIMIT_PRICE * priceUnit));
    }
    return terms;
  }

  /** Returns the lower bound on the cost at {@code boundPrices}, without the homes' regret. */
  double computeLowerBound(
      List<long[]> zoneTotals, double[][] boundPrices, ResponseModel response, double priceUnit) {
    double[][] zoneWatts = Vectors.convertAllWatts(zoneTotals);
    List<PriceTerm> terms = createTerms(zoneWatts, response, priceUnit, 0);
    // The weighted local terms are taken as they are.
    double bound =
        problem.computeCost(zoneTotals).value()
            - function.computeValue(Vectors.convertWatts(Aggregate.sum(zoneTotals)));
    for (int index = 0; index < terms.size(); index++) {
      PriceTerm term = terms.get(index);
      bound +=
          term.computeLowerBound(boundPrices[index], Vectors.sumRows(zoneWatts, term.getZones()));
    }
    return bound;
  }

  /**
   * Returns the signal of {@code zone}, with the {@code prices} and {@code weights} of its limits.
   */
  ZoneSignal createZoneSignal(
      int zone, double[][] prices, int[][] weights, ChoiceRule rule, int poolMoverCount) {
    int[] weightSum = new int[weights[0].length];
    streamLimitTerms(zone)
        .forEach(term -> Arrays.setAll(weightSum, slot -> weightSum[slot] + weights[term][slot]));
    return new ZoneSignal(
        Vectors.compactVector(sumLimitPrices(prices, zone)),
        Arrays.stream(weightSum).allMatch(weight -> weight == 0) ? new int[0] : weightSum,
        rule,
        poolMoverCount);
  }

  /** Returns the indexes of the terms of the limits above {@code zone}. */
  private IntStream streamLimitTerms(int zone) {
    return IntStream.rangeClosed(1, limits.size())
        .filter(term -> limits.get(term - 1).zones().get(zone));
  }

  /** Returns what the limits above {@code zone} add to the cost's prices. */
  double[] sumLimitPrices(double[][] prices, int zone) {
    double[] sum = new double[prices[0].length];
    streamLimitTerms(zone).forEach(term -> Vectors.addScaled(sum, 1, prices[term]));
    return sum;
  }

  /** Returns by how much each zone's prices rise between {@code from} and {@code to}. */
  double[][] sumZoneRises(double[][] from, double[][] to) {
    double[][] rises = new double[allZones.length()][];
    for (int zone = 0; zone < rises.length; zone++) {
      rises[zone] = sumLimitPrices(to, zone);
      Vectors.addScaled(rises[zone], -1, sumLimitPrices(from, zone));
      Vectors.addScaled(rises[zone], 1, to[0]);
      Vectors.addScaled(rises[zone], -1, from[0]);
    }
    return rises;
  }

  /** Returns whether the limits have more than a negligible share of the zones' {@code prices}. */
  boolean hasBindingLimits(double[][] prices) {
    double limitSum = 0;
    for (int index = 0; index < limits.size(); index++) {
      limitSum +=
          limits.get(index).zones().cardinality() * Vectors.sumMagnitudes(prices[1 + index]);
    }
    return limitSum > MIN_BINDING_SHARE * allZones.cardinality() * Vectors.sumMagnitudes(prices[0]);
  }

  /** Returns whether a limit is violated although its price can rise no further. */
  boolean hasSaturatedLimit(List<long[]> zoneTotals, double[][] prices, double priceUnit) {
    return IntStream.range(0, limits.size())
        .filter(index -> limits.get(index).isViolated(zoneTotals))
        .anyMatch(
            index ->
                Arrays.stream(prices[1 + index])
                    .anyMatch(price -> Math.abs(price) >= MAX_LIMIT_PRICE * priceUnit));
  }

  /** Returns the zones under a limit that {@code zoneTotals} violate. */
  BitSet findViolatedZones(List<long[]> zoneTotals) {
    BitSet zones = new BitSet();
    limits.stream()
        .filter(limit -> limit.isViolated(zoneTotals))
        .map(NodeLimit::zones)
        .forEach(zones::or);
    return zones;
  }
}
