package org.treeplan.core.optimize;

import static java.lang.StrictMath.pow;

/**
 * The gains of one iteration of a {@link CyclePolicy}. The effect of each is in
 * journal/0141-tuned-numbers.md.
 *
 * @param damping see {@link Signal}
 * @param amplitudeGain a member's damping doubles at an amplitude of the smoothing divided by this
 * @param approvalSmoothingShare approval uses this share of the smoothing: it follows the prices if
 *     that is large, and the exact peak if it is small
 * @param choiceNoise see {@link Signal}
 * @param comfortShare the summed local cost is worth this share of the peak saved
 */
record CycleGains(
    PriceGains prices,
    double damping,
    double amplitudeGain,
    double approvalSmoothingShare,
    double choiceNoise,
    double comfortShare) {
  /** With fewer cohorts, the root has fewer proposals to choose from and takes smaller steps. */
  private static final double FULL_COHORT_COUNT = 78;

  /**
   * Returns gains that grow as the total gets level.
   *
   * @param errorShare from 1 at the start toward 0
   */
  static CycleGains createDescent(double errorShare, int cohortCount) {
    double size = Math.min(1, cohortCount / FULL_COHORT_COUNT);
    double stepScale = pow(size, 0.19);
    return new CycleGains(
        new PriceGains(
            /* residualRate= */ stepScale * 0.49 * pow(errorShare, -0.26),
            /* stepRate= */ stepScale * 0.59 * pow(errorShare, -0.54),
            /* forecastGain= */ stepScale * 0.22 * pow(errorShare, -1.1),
            /* regularization= */ 0.11,
            /* noise= */ stepScale * 0.25 * pow(errorShare, -0.7),
            /* violationStep= */ 4,
            /* needsFullCovariance= */ false),
        /* damping= */ 0.096 * pow(size, -0.35),
        /* amplitudeGain= */ 6.9 * pow(errorShare, -1.6) * pow(size, 0.63),
        /* approvalSmoothingShare= */ 0.019 * pow(size, -1.2),
        /* choiceNoise= */ 0.052 * size,
        /* comfortShare= */ 0.011);
  }

  /** Returns the gains after {@code cycleShare}, from 0 to 1, of a cycle. */
  static CycleGains createCycle(double cycleShare, int cohortCount) {
    double size = Math.min(1, cohortCount / FULL_COHORT_COUNT);
    double stepScale = pow(size, 0.86);
    Ramp ramp = new Ramp(cycleShare);
    return new CycleGains(
        new PriceGains(
            /* residualRate= */ stepScale * ramp.interpolate(0.23, 4),
            /* stepRate= */ stepScale * ramp.interpolate(8.6, 490),
            /* forecastGain= */ stepScale * ramp.interpolate(5.4, 1900),
            /* regularization= */ ramp.interpolate(0.004, 0.097) * pow(size, -1),
            /* noise= */ 0,
            /* violationStep= */ 0.2,
            /* needsFullCovariance= */ true),
        /* damping= */ 0.089,
        /* amplitudeGain= */ ramp.interpolate(45, 3100000 * size),
        /* approvalSmoothingShare= */ ramp.interpolate(1.7, 0.03 * size),
        /* choiceNoise= */ ramp.interpolate(0.022 * pow(size, 0.4), 0.52 * pow(size, -0.45)),
        /* comfortShare= */ ramp.interpolate(0.013, 0.0055));
  }
}
