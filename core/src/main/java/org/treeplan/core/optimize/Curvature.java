package org.treeplan.core.optimize;

/**
 * Prices that a member's own change raises: by a factor e per {@code widthWatts} toward the limit.
 * A member thereby sees whether its load fits into a slot, which a constant price cannot tell it.
 *
 * @param prices of a limit; negative at the lower one. Empty for those of the {@link Signal}
 * @param widthWatts 0 if all prices are constant
 */
public record Curvature(float[] prices, float widthWatts) {
  public static final Curvature NONE = new Curvature(new float[0], 0);

  /** Returns what the rise of the prices adds to the price of a change of plans; at least 0. */
  double computeSurcharge(int[] fromWatts, int[] toWatts) {
    double inverseWidth = 1.0 / widthWatts;
    double sum = 0;
    for (int slot = 0; slot < prices.length; slot++) {
      if (toWatts[slot] != fromWatts[slot]) {
        double exponent =
            (toWatts[slot] - fromWatts[slot]) * (prices[slot] < 0 ? -inverseWidth : inverseWidth);
        sum += Math.abs(prices[slot]) * (approximateExp(exponent) - 1 - exponent);
      }
    }
    return widthWatts * sum;
  }

  /** Returns {@code (1 + exponent / 16)^16}, which is convex like e^x, and finite for any plan. */
  private static double approximateExp(double exponent) {
    double power = Math.max(0, 1 + exponent / 16);
    power *= power;
    power *= power;
    power *= power;
    return power * power;
  }
}
