package org.treeplan.core.search;

/**
 * The cost or a limit in a refinement, as a smooth function of the sum of some zones. A home pays
 * the sum of the prices of all terms above its zone. Not thread-safe.
 */
interface SoftTerm extends SubsetSearch.Term {
  /**
   * The scales of the next iteration below a term.
   *
   * @param noiseWatts the deviation per slot of the sum of all proposals
   * @param homeWatts the mean load of a home
   */
  record Scales(double noiseWatts, double poolCount, double homeWatts) {}

  /** Sets the prices for the next iteration. {@code watts} has the dither. */
  void updatePrices(double[] watts, RefinementGains gains, Scales scales);

  double[] getPrices();

  /** Returns the change of a slot that raises its price by a factor e; 0 if none does. */
  double getWidthWatts();

  /** Learns from the total after an approval, with the dither, and from the rejected proposals. */
  void updateMultipliers(double[] watts, double[] rejectedWatts, RefinementGains gains);
}
