package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * The peak of a delivery day and its lookahead: the highest slot, minus an eighth of the amount by
 * which the day's own peak is lower. So the day is still leveled when the lookahead is higher.
 *
 * <p>The surrogate is a softmax in which the day has at least an eighth of the prices
 * (journal/0201-lookahead-peak.md).
 */
final class LookaheadPeakCost implements CostFunction {
  private static final int DAY_SHARE_DIVISOR = 8;

  private final PeakCost peak = new PeakCost();
  private final int lookaheadSlotCount;

  LookaheadPeakCost(int lookaheadSlotCount) {
    this.lookaheadSlotCount = lookaheadSlotCount;
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    BigInteger horizonPeak = peak.computeExact(watts);
    BigInteger dayPeak = peak.computeExact(Arrays.copyOf(watts, watts.length - lookaheadSlotCount));
    return horizonPeak.subtract(
        horizonPeak.subtract(dayPeak).divide(BigInteger.valueOf(DAY_SHARE_DIVISOR)));
  }

  @Override
  public double computeValue(double[] watts) {
    double horizonPeak = peak.computeValue(watts);
    return horizonPeak
        - Math.floor((horizonPeak - peak.computeValue(copyDay(watts))) / DAY_SHARE_DIVISOR);
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double value = peak.computeSurrogate(watts, smoothing, prices);
    double dayShare = 0;
    for (int slot = 0; slot < watts.length - lookaheadSlotCount; slot++) {
      dayShare += prices[slot];
    }
    if (dayShare * DAY_SHARE_DIVISOR >= 1) {
      return value;
    }
    double excess = computeExcess(watts, smoothing);
    return peak.computeSurrogate(addToLookahead(watts, -excess), smoothing, prices)
        + excess
        - excess / DAY_SHARE_DIVISOR;
  }

  @Override
  public double[] projectPeakPrices(double[] prices) {
    double[] nearest = peak.projectPeakPrices(prices.clone());
    double dayShare = 1.0 / DAY_SHARE_DIVISOR;
    if (Arrays.stream(copyDay(nearest)).sum() >= dayShare) {
      return nearest;
    }
    int daySlotCount = prices.length - lookaheadSlotCount;
    PeakCost.projectOnSimplex(prices, 0, daySlotCount, dayShare);
    return PeakCost.projectOnSimplex(prices, daySlotCount, prices.length, 1 - dayShare);
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return unitWatts;
  }

  @Override
  public boolean isPeak() {
    return true;
  }

  /** Returns by how much the lookahead must fall for a softmax to give the day its share. */
  private double computeExcess(double[] watts, double smoothing) {
    double[] day = copyDay(watts);
    double[] lookahead = Arrays.copyOfRange(watts, day.length, watts.length);
    return Math.max(
        0,
        peak.computeSurrogate(lookahead, smoothing, new double[lookahead.length])
            - peak.computeSurrogate(day, smoothing, new double[day.length])
            - smoothing * StrictMath.log(DAY_SHARE_DIVISOR - 1));
  }

  private double[] addToLookahead(double[] watts, double addend) {
    double[] sum = watts.clone();
    for (int slot = watts.length - lookaheadSlotCount; slot < watts.length; slot++) {
      sum[slot] += addend;
    }
    return sum;
  }

  private double[] copyDay(double[] watts) {
    return Arrays.copyOf(watts, watts.length - lookaheadSlotCount);
  }
}
