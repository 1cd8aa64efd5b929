package org.treeplan.core.optimize;

/**
 * What a member adds to the price of a change of norm {@code d}, in watts: {@code d * (noise * z +
 * u * (threshold + damping * d))}. The private random {@code z} is from -1 to 1 for each plan, and
 * {@code u} is from 0.1 to 1.1 for the member. All values are in the unit of the prices.
 *
 * @param noise makes identical members propose different changes, and indifferent ones move
 * @param threshold makes the probability of a move grow with its gain
 * @param damping per watt; it freezes the large changes
 * @param inheritedPlanPrice in an amendment, what a move from the inherited plan must gain
 */
public record ChoiceRule(
    float noise,
    float threshold,
    float damping,
    float inheritedPlanPrice,
    LogitRule logit,
    RateRule rate) {
  /** Chooses the cheapest plan. */
  public static final ChoiceRule NONE = new ChoiceRule(0, 0, 0, 0);

  public ChoiceRule(float noise, float threshold, float damping, float inheritedPlanPrice) {
    this(noise, threshold, damping, inheritedPlanPrice, LogitRule.NONE, RateRule.NONE);
  }

  ChoiceRule multiplyPrices(double factor) {
    return new ChoiceRule(
        (float) (factor * noise),
        (float) (factor * threshold),
        (float) (factor * damping),
        (float) (factor * inheritedPlanPrice),
        logit.multiplyPrices(factor),
        rate.multiplyPrices(factor));
  }
}
