package org.treeplan.core.search;

import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Vectors;

/** The peak. Its prices are not negative and add up to 1. */
record PeakTerm(CostFunction function) implements PriceTerm {
  @Override
  public double[] stepPrices(double[] prices, double[] watts, double stiffness) {
    double[] next = prices.clone();
    Vectors.addScaled(next, stiffness, watts);
    return function.projectPeakPrices(next);
  }

  @Override
  public double computeLowerBound(double[] prices, double[] watts) {
    return Vectors.computeDot(prices, watts);
  }
}
