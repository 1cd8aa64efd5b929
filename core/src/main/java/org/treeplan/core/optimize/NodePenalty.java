package org.treeplan.core.optimize;

import org.treeplan.core.grid.Grid;

/**
 * The augmented Lagrangian term of one grid node's limits. Prices are in the unit of {@link
 * ZoneSignal}. Immutable.
 */
final class NodePenalty {
  /** The price of a limit that cannot be met. It is the same for all, as in the exact cost. */
  static final double MAX_PRICE = 30;

  private final NodeGains gains;
  private final double[] multipliers;
  private final double lowerWatts;
  private final double upperWatts;
  private final double marginWatts;

  /** A multiplier is positive for the import limit, and negative for the export limit. */
  NodePenalty(Grid.Node node, NodeGains gains, double[] multipliers) {
    this.gains = gains;
    this.multipliers = multipliers;
    lowerWatts = (double) -node.exportLimitWatts();
    upperWatts = (double) node.importLimitWatts();
    marginWatts = Math.min(gains.marginWatts(), (upperWatts - lowerWatts) / 2);
  }

  /** Returns the prices for the members, if the node's total is {@code watts}. */
  double[] computePrices(double[] watts) {
    return computePrices(watts, gains.stiffness());
  }

  /** Returns the multipliers after an iteration that has ended at {@code watts}. */
  double[] computeNextMultipliers(double[] watts, double attendance) {
    return computePrices(watts, attendance * gains.multiplierRate());
  }

  /** Returns the integral of {@link #computePrices}, plus the price of the violation. */
  double computeValue(double[] watts) {
    double squareSum = 0;
    double violationWatts = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      double price = Math.abs(computeUncappedPrice(slot, watts[slot], gains.stiffness()));
      if (price > 0) {
        squareSum += price > MAX_PRICE ? MAX_PRICE * (2 * price - MAX_PRICE) : price * price;
        violationWatts += Math.max(0, Math.max(watts[slot] - upperWatts, lowerWatts - watts[slot]));
      }
    }
    return squareSum / (2 * gains.stiffness()) + gains.violationPrice() * violationWatts;
  }

  private double[] computePrices(double[] watts, double stiffness) {
    return Vectors.createVector(
        watts.length,
        slot ->
            Math.max(
                -MAX_PRICE,
                Math.min(computeUncappedPrice(slot, watts[slot], stiffness), MAX_PRICE)));
  }

  private double computeUncappedPrice(int slot, double watts, double stiffness) {
    double importPrice = multipliers[slot] + stiffness * (watts - upperWatts + marginWatts);
    double exportPrice = multipliers[slot] + stiffness * (watts - lowerWatts - marginWatts);
    return importPrice > 0 ? importPrice : Math.min(exportPrice, 0);
  }
}
