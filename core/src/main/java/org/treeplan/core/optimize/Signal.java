package org.treeplan.core.optimize;

import org.treeplan.core.plan.Aggregate;

/**
 * What the root publishes in one iteration. Vectors have one value per slot. Outside a classic run,
 * nothing in it determines the working total.
 *
 * @param total in a classic run the working total, as an {@link Aggregate}; otherwise empty
 * @param prices in cost per watt; empty in a classic run
 * @param priceNoise the largest random change that a cohort adds to a price, so that the root has
 *     different proposals to combine
 * @param cohortsPerDraw the number of adjacent cohorts that draw the same change
 * @param boundWeights the integer prices at which members report their regret
 */
public record Signal(
    long[] total,
    float[] prices,
    float priceNoise,
    int cohortsPerDraw,
    int[] boundWeights,
    LocalCostPrices localCostPrices) {
  /** Returns the signal of a classic run. */
  public static Signal createUnpriced(long[] total) {
    return new Signal(total, new float[0], 0, 1, new int[0], LocalCostPrices.NONE);
  }
}
