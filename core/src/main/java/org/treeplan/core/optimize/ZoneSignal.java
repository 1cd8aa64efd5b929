package org.treeplan.core.optimize;

/**
 * What the grid nodes above one zone add to the {@link Signal}. Each vector has one value per slot,
 * or is empty if all are 0.
 *
 * @param prices relative to the mean magnitude of the city's prices
 * @param boundWeights in the unit of {@link Signal#boundWeights}
 * @param dampingFactor multiplies {@link Signal#damping}
 * @param amplitudeGain replaces {@link Signal#amplitudeGain}, unless {@code prices} is empty
 */
public record ZoneSignal(
    float[] prices, int[] boundWeights, float dampingFactor, float amplitudeGain) {
  public static final ZoneSignal NONE = new ZoneSignal(new float[0], new int[0], 1, 0);

  /** Returns whether this applies to a signal of {@code slotCount} slots. */
  public boolean hasSlotCount(int slotCount) {
    return (prices.length == 0 || prices.length == slotCount)
        && (boundWeights.length == 0 || boundWeights.length == slotCount);
  }

  /** Returns the price that 1 in {@link #prices} stands for. */
  static double computePriceUnit(double[] cityPrices) {
    double sum = 0;
    for (double price : cityPrices) {
      sum += Math.abs(price);
    }
    return sum > 0 ? sum / cityPrices.length : 1;
  }

  double selectAmplitudeGain(Signal signal) {
    return prices.length == 0 ? signal.amplitudeGain() : amplitudeGain;
  }

  void addPricesTo(double[] cityPrices) {
    double unit = computePriceUnit(cityPrices);
    for (int slot = 0; slot < prices.length; slot++) {
      cityPrices[slot] += unit * prices[slot];
    }
  }

  int[] addBoundWeights(int[] cityWeights) {
    int[] sum = cityWeights.clone();
    for (int slot = 0; slot < Math.min(sum.length, boundWeights.length); slot++) {
      sum[slot] += boundWeights[slot];
    }
    return sum;
  }
}
