package org.treeplan.core.optimize;

import java.util.List;
import java.util.SplittableRandom;
import org.treeplan.core.plan.Aggregate;

/**
 * What the members of one cohort answer in one iteration.
 *
 * @param prices per watt in each slot, at most 2^20 in magnitude
 * @param boundWeights see {@link Signal}
 * @param curvature in the unit of {@code prices}, which include its own
 * @param total in a classic run the working total plus the subtree's change; otherwise empty
 */
public record MemberSignal(
    int[] prices,
    int[] boundWeights,
    ChoiceRule rule,
    LocalCostPrices localCostPrices,
    long[] total,
    Curvature curvature) {
  /** Keeps the price of a plan of 1,440 slots of 10^9 W below 2^61. */
  private static final int MAX_PRICE = 1 << 20;

  /**
   * Returns the signal of {@code cohort}.
   *
   * @param subtreeDelta the approved change of the cohort's subtree, which only a classic run uses
   * @param randomSeed differs between iterations
   */
  public static MemberSignal create(
      Signal signal, ZoneSignal zone, long[] subtreeDelta, int cohort, long randomSeed) {
    SplittableRandom random =
        new SplittableRandom(
            new SplittableRandom(randomSeed).nextLong() + cohort / signal.cohortsPerDraw());
    double[] prices = new double[signal.prices().length];
    float[] curved = zone.curvature().prices();
    double maxPrice = 0;
    for (int slot = 0; slot < prices.length; slot++) {
      prices[slot] =
          (double) signal.prices()[slot]
              + (zone.prices().length == 0 ? 0 : zone.prices()[slot])
              + (curved.length == 0 ? 0 : curved[slot])
              + signal.priceNoise() * random.nextDouble(-1, 1);
      maxPrice = Math.max(maxPrice, Math.abs(prices[slot]));
    }
    double scale = maxPrice > 0 ? MAX_PRICE / maxPrice : 1;
    int[] scaledPrices = new int[prices.length];
    for (int slot = 0; slot < prices.length; slot++) {
      scaledPrices[slot] = (int) Math.round(scale * prices[slot]);
    }
    return new MemberSignal(
        scaledPrices,
        zone.addBoundWeights(signal),
        zone.rule().multiplyPrices(scale),
        signal.localCostPrices().multiplyPrices(scale),
        signal.total().length == 0
            ? signal.total()
            : Aggregate.sum(List.of(signal.total(), subtreeDelta)),
        scaleCurvature(signal, zone.curvature(), scale));
  }

  private static Curvature scaleCurvature(Signal signal, Curvature curvature, double scale) {
    if (!(curvature.widthWatts() > 0)) {
      return Curvature.NONE;
    }
    float[] prices = curvature.prices().length == 0 ? signal.prices() : curvature.prices();
    return new Curvature(
        Vectors.toFloats(Vectors.createVector(prices.length, slot -> scale * prices[slot])),
        curvature.widthWatts());
  }
}
