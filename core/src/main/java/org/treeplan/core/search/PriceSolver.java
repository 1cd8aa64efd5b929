package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import org.treeplan.core.optimize.Vectors;

/**
 * Finds the prices of all terms at which a linear model of the zones is optimal. In the model, a
 * zone's total falls by its response times the covariance times the rise of its prices. This is a
 * Newton step on the dual, solved by accelerated proximal gradient steps.
 */
final class PriceSolver {
  private final List<PriceTerm> terms;
  private final double[][] covariance;
  private final double[] responses;
  private final int stepCount;

  /** {@code responses} has one value per zone, in watts per unit of price. */
  PriceSolver(List<PriceTerm> terms, double[][] covariance, double[] responses, int stepCount) {
    this.stepCount = stepCount;
    this.terms = terms;
    this.covariance = covariance;
    this.responses = responses;
  }

  /** Returns each term's prices, given that the zones have {@code zoneWatts} at {@code start}. */
  double[][] solvePrices(double[][] start, double[][] zoneWatts) {
    double[] stiffnesses = computeStiffnesses();
    double[][] prices = start;
    double[][] extrapolated = start;
    for (int step = 0; step < stepCount; step++) {
      double[][] watts = predictWatts(start, extrapolated, zoneWatts);
      double[][] next = new double[terms.size()][];
      double[][] nextExtrapolated = new double[terms.size()][];
      double momentum = step / (step + 3.0);
      for (int index = 0; index < next.length; index++) {
        PriceTerm term = terms.get(index);
        next[index] =
            term.stepPrices(
                extrapolated[index], Vectors.sumRows(watts, term.getZones()), stiffnesses[index]);
        nextExtrapolated[index] = Vectors.interpolate(next[index], prices[index], -momentum);
      }
      prices = next;
      extrapolated = nextExtrapolated;
    }
    return prices;
  }

  /** Returns the zones' watts at {@code prices}, if they are {@code zoneWatts} at {@code start}. */
  double[][] predictWatts(double[][] start, double[][] prices, double[][] zoneWatts) {
    double[][] watts = Arrays.stream(zoneWatts).map(double[]::clone).toArray(double[][]::new);
    for (int index = 0; index < terms.size(); index++) {
      if (!Arrays.equals(prices[index], start[index])) {
        double[] change = new double[covariance.length];
        for (int slot = 0; slot < change.length; slot++) {
          double rise = prices[index][slot] - start[index][slot];
          if (rise != 0) {
            Vectors.addScaled(change, -rise, covariance[slot]);
          }
        }
        terms.get(index).getZones().stream()
            .forEach(zone -> Vectors.addScaled(watts[zone], responses[zone], change));
      }
    }
    return watts;
  }

  /** Returns the inverses of a block diagonal upper bound on the curvature of the dual. */
  private double[] computeStiffnesses() {
    double maxEigenvalue =
        Arrays.stream(covariance).mapToDouble(Vectors::sumMagnitudes).max().orElseThrow();
    int[] termCounts = new int[responses.length];
    terms.forEach(term -> term.getZones().stream().forEach(zone -> termCounts[zone]++));
    return terms.stream()
        .mapToDouble(
            term ->
                term.getZones().stream()
                    .mapToDouble(zone -> termCounts[zone] * responses[zone])
                    .sum())
        .map(response -> 1 / (maxEigenvalue * response))
        .toArray();
  }
}
