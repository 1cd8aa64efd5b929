package org.treeplan.core.optimize;

/**
 * The gains of one step of the {@link PriceEstimator}.
 *
 * @param residualRate the share of the residual that is added to the multiplier
 * @param stepRate the share of the preconditioned residual that is added to the multiplier
 * @param forecastGain the share of the preconditioned residual that is added to the forecast
 * @param regularization the preconditioner's ridge, relative to the mean eigenvalue
 * @param noise the forecast noise, relative to the root mean square of the residual
 * @param violationStep added to the logarithm of a negligible price whose slot exceeds the peak
 * @param needsFullCovariance whether the step shrinks with the preconditioner's sample count,
 *     because it would otherwise diverge at a new root
 */
record PriceGains(
    double residualRate,
    double stepRate,
    double forecastGain,
    double regularization,
    double noise,
    double violationStep,
    boolean needsFullCovariance) {
  /** Multiplies both gains of the preconditioned residual by {@code factor}. */
  PriceGains scaleStep(double factor) {
    return new PriceGains(
        residualRate,
        factor * stepRate,
        factor * forecastGain,
        regularization,
        noise,
        violationStep,
        needsFullCovariance);
  }
}
