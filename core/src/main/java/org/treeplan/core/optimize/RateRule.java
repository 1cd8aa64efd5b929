package org.treeplan.core.optimize;

/**
 * Lets the root set how many members move. A member proposes its best other plan with the
 * probability {@code exp(bias - price / temperature) / d^sizeExponent}, where {@code d} is the norm
 * of the change in watts. So a harmless change fills a pool that the gaining members alone cannot.
 *
 * @param temperature in the unit of the prices; 0 for no such rule
 * @param sizeExponent freezes the large changes
 */
public record RateRule(float temperature, float bias, float sizeExponent) {
  public static final RateRule NONE = new RateRule(0, 0, 0);

  RateRule multiplyPrices(double factor) {
    return new RateRule((float) (factor * temperature), bias, sizeExponent);
  }
}
