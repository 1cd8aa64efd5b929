package org.treeplan.core.search;

import org.treeplan.core.optimize.Vectors;

/** The convex cost of the total, for a Newton step on its prices. Immutable. */
interface PriceTerm {

  /**
   * Returns the prices after a proximal step of {@code stiffness}, in price per watt, from {@code
   * prices} toward the term's gradient at {@code watts}.
   */
  double[] stepPrices(double[] prices, double[] watts, double stiffness);

  /** Returns the linear lower bound with the slope {@code prices} on the term, at {@code watts}. */
  double computeLowerBound(double[] prices, double[] watts);

  /**
   * Returns the augmented Lagrangian, whose gradient is {@link #stepPrices}. It is linear in {@code
   * watts} at a stiffness near 0, and the term itself at an infinite one.
   */
  default double computeEnvelope(double[] prices, double[] watts, double stiffness) {
    double[] next = stepPrices(prices, watts, stiffness);
    return computeLowerBound(next, watts)
        - Vectors.computeSquaredDistance(next, prices) / (2 * stiffness);
  }
}
