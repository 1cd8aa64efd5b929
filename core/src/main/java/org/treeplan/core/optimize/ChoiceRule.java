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
 * @param abstentionProbability with which a member keeps its working plan, whatever it would gain
 * @param retentionProbability with which a member keeps a counted shift that its latest plans lack
 * @param permitsReturn whether a member may move back to its inherited plan
 */
public record ChoiceRule(
    float noise,
    float threshold,
    float damping,
    float inheritedPlanPrice,
    float abstentionProbability,
    float retentionProbability,
    boolean permitsReturn) {
  /** Chooses the cheapest plan. */
  public static final ChoiceRule NONE = new ChoiceRule(0, 0, 0, 0);

  /** Keeps the working plan at any prices. */
  public static final ChoiceRule NO_MOVE = new ChoiceRule(0, Float.MAX_VALUE, 0, 0);

  public ChoiceRule(float noise, float threshold, float damping, float inheritedPlanPrice) {
    this(noise, threshold, damping, inheritedPlanPrice, 0, 0, false);
  }

  public ChoiceRule withAbstention(float probability) {
    return new ChoiceRule(
        noise,
        threshold,
        damping,
        inheritedPlanPrice,
        probability,
        retentionProbability,
        permitsReturn);
  }

  public ChoiceRule withRetention(float probability) {
    return new ChoiceRule(
        noise,
        threshold,
        damping,
        inheritedPlanPrice,
        abstentionProbability,
        probability,
        permitsReturn);
  }

  public ChoiceRule withReturn(boolean isPermitted) {
    return new ChoiceRule(
        noise,
        threshold,
        damping,
        inheritedPlanPrice,
        abstentionProbability,
        retentionProbability,
        isPermitted);
  }

  ChoiceRule multiplyPrices(double factor) {
    return new ChoiceRule(
        (float) (factor * noise),
        (float) (factor * threshold),
        (float) (factor * damping),
        (float) (factor * inheritedPlanPrice),
        abstentionProbability,
        retentionProbability,
        permitsReturn);
  }
}
