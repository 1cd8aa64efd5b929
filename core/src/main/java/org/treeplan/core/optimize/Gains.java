package org.treeplan.core.optimize;

/**
 * The controller gains that depend on the cohort count. Many cohorts give the root many proposals
 * to choose from and an accurate covariance, which allows larger steps. The values were fitted at 2
 * and 78 cohorts (journal/0010-price-controller.md) and are interpolated geometrically.
 *
 * @param residualRate the share of the residual that is added to the multiplier
 * @param stepRate the share of the preconditioned residual that is added to the multiplier
 * @param forecastGain the share of the preconditioned residual that is added to the forecast
 * @param regularization the preconditioner's ridge, relative to the mean eigenvalue
 * @param noise the forecast noise, relative to the root mean square of the residual
 * @param annealingExponent the smoothing falls as the iteration count to minus this power
 * @param approvalShare the share of approved proposals at which the damping is constant
 * @param approvalSmoothingShare approval uses this share of the smoothing, to be closer to the cost
 * @param amplitudeGain a member's damping doubles at an amplitude of the smoothing divided by this
 * @param amplitudeRampExponent a higher value applies the amplitude gain later
 * @param minDampingRatio the smallest factor by which one iteration may multiply the damping
 */
record Gains(
    double residualRate,
    double stepRate,
    double forecastGain,
    double regularization,
    double noise,
    double annealingExponent,
    double approvalShare,
    double approvalSmoothingShare,
    double amplitudeGain,
    double amplitudeRampExponent,
    double minDampingRatio) {

  static Gains create(int cohortCount) {
    double weight =
        Math.max(0, Math.min(1, StrictMath.log(cohortCount / 2.0) / StrictMath.log(32)));
    return new Gains(
        interpolateGain(0.41, 0.22, weight),
        interpolateGain(0.1, 0.6, weight),
        interpolateGain(4.3, 1.3, weight),
        interpolateGain(0.44, 0.13, weight),
        interpolateGain(0.2, 0.65, weight),
        interpolateGain(1.1, 2.1, weight),
        interpolateGain(0.7, 0.45, weight),
        interpolateGain(0.95, 0.35, weight),
        interpolateGain(500, 100, weight),
        8 * weight,
        interpolateGain(0.75, 1.0 / 3, weight));
  }

  private static double interpolateGain(double fewCohorts, double manyCohorts, double weight) {
    return fewCohorts * StrictMath.pow(manyCohorts / fewCohorts, weight);
  }
}
