package org.treeplan.core.cost;

import java.math.BigInteger;

/** The sum over the slots of price times power. Prices are in millionths. */
final class PriceCost implements CostFunction {
  private final long[] slotPrices;

  PriceCost(long[] slotPrices) {
    this.slotPrices = slotPrices;
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    return ExactMath.computeDot(slotPrices, watts);
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      prices[slot] = (double) slotPrices[slot];
      sum += prices[slot] * watts[slot];
    }
    return sum;
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return Objective.PRICE_SCALE * unitWatts;
  }
}
