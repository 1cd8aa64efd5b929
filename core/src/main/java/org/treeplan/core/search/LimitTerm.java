package org.treeplan.core.search;

import java.util.BitSet;

/**
 * The shortfall of a limit. A price is positive at the upper limit and negative at the lower one.
 * Its magnitude rises linearly from 0 at the margin to {@code maxPrice} at the limit, so a node
 * that cannot keep its margin is still leveled. It doubles beyond {@link
 * NodeLimit#initialShortfallWatts}.
 *
 * @param marginWatts leaves room for the noise of the proposals
 */
record LimitTerm(NodeLimit node, double marginWatts, double maxPrice) implements PriceTerm {
  @Override
  public BitSet getZones() {
    return node.zones();
  }

  @Override
  public double[] stepPrices(double[] prices, double[] watts, double stiffness) {
    double[] next = new double[prices.length];
    for (int slot = 0; slot < next.length; slot++) {
      double marginPrice = stiffness * computeMarginWatts(slot);
      double upperPrice = prices[slot] + stiffness * computeExcessWatts(slot, watts, 1);
      double lowerPrice = prices[slot] + stiffness * computeExcessWatts(slot, watts, -1);
      if (upperPrice + marginPrice > 0) {
        next[slot] = solveMagnitude(upperPrice, marginPrice, stiffness);
      } else if (lowerPrice - marginPrice < 0) {
        next[slot] = -solveMagnitude(-lowerPrice, marginPrice, stiffness);
      }
    }
    return next;
  }

  @Override
  public double computeLowerBound(double[] prices, double[] watts) {
    double bound = 0;
    for (int slot = 0; slot < prices.length; slot++) {
      if (prices[slot] != 0) {
        double marginPrice = Math.min(Math.abs(prices[slot]), maxPrice);
        bound +=
            prices[slot] * computeExcessWatts(slot, watts, prices[slot])
                + computeMarginWatts(slot) * marginPrice * (1 - marginPrice / (2 * maxPrice))
                - (Math.abs(prices[slot]) - marginPrice) * node.initialShortfallWatts();
      }
    }
    return bound;
  }

  /**
   * {@code price} is the step's result for a limit without a margin and without a maximum price.
   */
  private double solveMagnitude(double price, double marginPrice, double stiffness) {
    if (price < maxPrice) {
      return (price + marginPrice) / (1 + marginPrice / maxPrice);
    }
    double excessPrice = price - maxPrice - stiffness * node.initialShortfallWatts();
    return maxPrice + Math.max(0, Math.min(excessPrice, maxPrice));
  }

  private double computeExcessWatts(int slot, double[] watts, double price) {
    return watts[slot] - (double) node.getPricedWatts(slot, price);
  }

  private double computeMarginWatts(int slot) {
    double rangeWatts =
        (double) node.getPricedWatts(slot, 1) - (double) node.getPricedWatts(slot, -1);
    return rangeWatts < 2 * marginWatts ? rangeWatts / 2 : marginWatts;
  }
}
