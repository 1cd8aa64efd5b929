package org.treeplan.core.optimize;

import java.util.Optional;

/**
 * What the root sends to every collector in one iteration. Vectors have one value per slot.
 *
 * @param total the working total, in the {@link org.treeplan.core.plan.Aggregate} layout
 * @param approvalOffset watts that are added to the total when proposals are compared
 * @param approvalSmoothing the surrogate's temperature, in watts, when proposals are compared
 * @param forecast the total, in watts, whose gradient the members receive as prices
 * @param forecastNoise the standard deviation, in watts, of each cohort's change to the forecast
 * @param cohortsPerForecast the number of adjacent cohorts that draw the same change
 * @param smoothing the surrogate's temperature, in watts, at the forecast
 * @param damping relative to the mean magnitude of the prices
 * @param amplitudeGain the relative increase of the damping per watt of a member's amplitude
 * @param localCostPrice surrogate units per millionth of local cost
 * @param boundWeights the prices of the certificate; empty if this iteration computes none
 * @param limitPenalty present if the objective has limits
 * @param choiceNoise the range of a member's private noise on the score of a change, per watt of
 *     the change's norm and relative to the mean magnitude of the prices. It makes identical
 *     members propose different changes
 * @param approvalSmoothingPerGain the increase of {@code approvalSmoothing} per watt that all
 *     proposals together save at {@code boundWeights}, so that valuable large changes are approved
 */
public record Signal(
    long[] total,
    float[] approvalOffset,
    double approvalSmoothing,
    float[] forecast,
    double forecastNoise,
    int cohortsPerForecast,
    double smoothing,
    double damping,
    double amplitudeGain,
    double localCostPrice,
    int[] boundWeights,
    Optional<LimitPenalty> limitPenalty,
    double choiceNoise,
    double approvalSmoothingPerGain) {
  static Signal createUnpriced(long[] total) {
    return new Signal(
        total, new float[0], 0, new float[0], 0, 1, 0, 0, 0, 0, new int[0], Optional.empty(), 0, 0);
  }
}
