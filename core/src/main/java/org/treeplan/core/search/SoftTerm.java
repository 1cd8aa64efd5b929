package org.treeplan.core.search;

import java.util.BitSet;

/**
 * The cost or a limit in a refinement, as a smooth function of the sum of some zones. A home pays
 * the sum of the prices of all terms above its zone. Not thread-safe.
 */
abstract class SoftTerm implements SubsetSearch.Term {
  /**
   * The scales of the next iteration below a term.
   *
   * @param noiseWatts the deviation per slot of the sum of all proposals
   * @param homeWatts the mean load of a home
   */
  record Scales(double noiseWatts, double poolCount, double homeWatts) {}

  private final BitSet zones;
  protected double[] prices;
  protected double widthWatts;

  /** The width at which {@link #computeValue} judges a single proposal. */
  protected double approvalWidthWatts;

  SoftTerm(BitSet zones, int slotCount) {
    this.zones = zones;
    prices = new double[slotCount];
  }

  @Override
  public BitSet getZones() {
    return zones;
  }

  double[] getPrices() {
    return prices;
  }

  /** Returns the change of a slot that raises its price by a factor e; 0 if none does. */
  double getWidthWatts() {
    return widthWatts;
  }

  /** Sets the prices for the next iteration. {@code watts} has the dither. */
  abstract void updatePrices(double[] watts, RefinementGains gains, Scales scales);

  /** Learns from the total after an approval, with the dither, and from the rejected proposals. */
  abstract void updateMultipliers(double[] watts, double[] rejectedWatts, RefinementGains gains);
}
