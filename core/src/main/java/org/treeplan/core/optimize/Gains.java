package org.treeplan.core.optimize;

/**
 * The controller gains of one iteration.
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
 * @param dampingGain how fast the damping falls when the root approves more than its target
 * @param decayGain how fast the smoothing falls when the root approves more than its target
 * @param decayRate the initial decay rate of the smoothing, divided by {@code annealingExponent}
 * @param noisePerDamping further noise in the logarithm of the prices, relative to the damping
 * @param initialDamping the damping of the first iteration, if the cost is the peak
 * @param initialForecastShare the share of the residual in that iteration's forecast
 * @param initialMultiplierShare the share of the residual in that iteration's multiplier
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
    double minDampingRatio,
    double dampingGain,
    double decayGain,
    double decayRate,
    double noisePerDamping,
    double initialDamping,
    double initialForecastShare,
    double initialMultiplierShare) {

  /**
   * Returns the gains outside the startup schedule. Many cohorts give the root many proposals to
   * choose from and an accurate covariance, which allows larger steps. The values were fitted at 2
   * and 78 cohorts (journal/0010-price-controller.md).
   */
  static Gains createSteady(int cohortCount) {
    double weight =
        Math.max(0, Math.min(1, StrictMath.log(cohortCount / 2.0) / StrictMath.log(32)));
    return new Gains(
        /* residualRate= */ interpolateGain(0.41, 0.22, weight),
        /* stepRate= */ interpolateGain(0.1, 0.6, weight),
        /* forecastGain= */ interpolateGain(4.3, 1.3, weight),
        /* regularization= */ interpolateGain(0.44, 0.13, weight),
        /* noise= */ interpolateGain(0.2, 0.65, weight),
        /* annealingExponent= */ interpolateGain(1.1, 2.1, weight),
        /* approvalShare= */ interpolateGain(0.7, 0.45, weight),
        /* approvalSmoothingShare= */ interpolateGain(0.95, 0.35, weight),
        /* amplitudeGain= */ interpolateGain(500, 100, weight),
        /* amplitudeRampExponent= */ 8 * weight,
        /* minDampingRatio= */ interpolateGain(0.75, 1.0 / 3, weight),
        /* dampingGain= */ 1.4,
        /* decayGain= */ 1,
        /* decayRate= */ 1.0 / 7,
        /* noisePerDamping= */ 0,
        /* initialDamping= */ 0.19,
        /* initialForecastShare= */ 0.08,
        /* initialMultiplierShare= */ 0);
  }

  /**
   * Returns the gains of the startup schedule (journal/0013-startup-schedule.md). At first the root
   * approves by price, so it accepts the large proposals of cohorts that were absent. At the end it
   * approves by the exact peak, and the forecast gain is high enough to correct single slots. The
   * end values apply from a third of the initial smoothing.
   *
   * @param remainingShare the smoothing as a share of its initial value
   */
  static Gains createStartup(double remainingShare) {
    double weight = Math.min(1, Math.abs(StrictMath.log(remainingShare)) / StrictMath.log(3));
    return new Gains(
        /* residualRate= */ interpolateGain(0.14, 0.36, weight),
        /* stepRate= */ interpolateGain(1.3, 4.7, weight),
        /* forecastGain= */ interpolateGain(0.46, 18, weight),
        /* regularization= */ interpolateGain(0.12, 0.27, weight),
        /* noise= */ interpolateGain(0.5, 1.2, weight),
        /* annealingExponent= */ 2.1,
        /* approvalShare= */ interpolateGain(0.97, 0.63, weight),
        /* approvalSmoothingShare= */ interpolateGain(3, 0.007, StrictMath.pow(weight, 2.3)),
        /* amplitudeGain= */ 125,
        /* amplitudeRampExponent= */ 2.4,
        /* minDampingRatio= */ 1.0 / 3,
        /* dampingGain= */ interpolateGain(0.54, 0.4, weight),
        /* decayGain= */ 0.17,
        /* decayRate= */ 0.113,
        /* noisePerDamping= */ 0.6,
        /* initialDamping= */ 0.054,
        /* initialForecastShare= */ 0.3,
        /* initialMultiplierShare= */ 0.065);
  }

  private static double interpolateGain(double start, double end, double weight) {
    return start * StrictMath.pow(end / start, weight);
  }
}
