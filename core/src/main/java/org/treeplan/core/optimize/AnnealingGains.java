package org.treeplan.core.optimize;

/**
 * The gains of an {@link AnnealingPolicy}.
 *
 * @param annealingExponent the smoothing falls as the iteration count to minus this power
 * @param approvalShare the share of approved proposals at which the damping is constant
 * @param approvalSmoothingShare approval uses this share of the smoothing, to be closer to the cost
 * @param amplitudeGain a member's damping doubles at an amplitude of the smoothing divided by this
 * @param amplitudeRampExponent a higher value applies the amplitude gain later
 * @param minDampingRatio the smallest factor by which one iteration may multiply the damping
 */
record AnnealingGains(
    PriceGains prices,
    double annealingExponent,
    double approvalShare,
    double approvalSmoothingShare,
    double amplitudeGain,
    double amplitudeRampExponent,
    double minDampingRatio) {

  /**
   * Many cohorts give the root many proposals to choose from and an accurate covariance, which
   * allows larger steps. The values were fitted at 2 and 78 cohorts
   * (journal/0010-price-controller.md).
   */
  static AnnealingGains create(int cohortCount) {
    Ramp ramp =
        new Ramp(Math.max(0, Math.min(1, StrictMath.log(cohortCount / 2.0) / StrictMath.log(32))));
    return new AnnealingGains(
        new PriceGains(
            /* residualRate= */ ramp.interpolate(0.41, 0.22),
            /* stepRate= */ ramp.interpolate(0.1, 0.6),
            /* forecastGain= */ ramp.interpolate(4.3, 1.3),
            /* regularization= */ ramp.interpolate(0.44, 0.13),
            /* noise= */ ramp.interpolate(0.2, 0.65),
            /* violationStep= */ 2,
            /* needsFullCovariance= */ false),
        /* annealingExponent= */ ramp.interpolate(1.1, 2.1),
        /* approvalShare= */ ramp.interpolate(0.7, 0.45),
        /* approvalSmoothingShare= */ ramp.interpolate(0.95, 0.35),
        /* amplitudeGain= */ ramp.interpolate(500, 100),
        /* amplitudeRampExponent= */ 8 * ramp.position(),
        /* minDampingRatio= */ ramp.interpolate(0.75, 1.0 / 3));
  }
}
