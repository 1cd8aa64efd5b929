package org.treeplan.core.optimize;

/**
 * Makes a member's choice a function of the prices alone, and the sum of many choices a smooth one.
 * The member subtracts from each plan's price {@code temperature * size * g}. Its {@code size} is
 * the largest distance of a plan from its first, in watts, and {@code g} is private Gumbel noise.
 *
 * @param temperature in the unit of the prices; 0 for no such noise
 * @param clock a member redraws its noise once per unit, at a private phase
 * @param inverseFreezeWatts a change of norm {@code d} costs {@code u * (d * inverseFreezeWatts)^2}
 *     in units of {@code g}, with the {@code u} of {@link ChoiceRule}
 */
public record LogitRule(float temperature, float clock, float inverseFreezeWatts) {
  public static final LogitRule NONE = new LogitRule(0, 0, 0);

  LogitRule multiplyPrices(double factor) {
    return new LogitRule((float) (factor * temperature), clock, inverseFreezeWatts);
  }
}
