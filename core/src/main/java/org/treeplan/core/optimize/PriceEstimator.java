package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.Optional;
import org.treeplan.core.cost.CostFunction;

/**
 * Estimates the prices of the optimum by a preconditioned method of multipliers. Prices are stored
 * as the total, in watts, at which the surrogate has them as its gradient.
 */
final class PriceEstimator {
  /** The natural logarithm of the largest ratio of two prices of the peak. */
  static final double LOG_PRICE_RANGE = 8;

  private static final double INITIAL_SMOOTHING_SHARE = 0.27;
  private static final double MIN_SMOOTHING_PER_PROPOSAL_WATT = 5;

  /**
   * A slot with a negligible price would exceed the peak for dozens of iterations before its price
   * matters. If its residual is above this many deviations, its price grows by up to e^2 instead.
   */
  private static final double VIOLATION_DEVIATIONS = 2;

  private static final double VIOLATION_LOG_PRICE_STEP = 2;
  private static final double NEGLIGIBLE_WEIGHT_SHARE = 0.01;

  /**
   * @param spread the peak minus the mean of the initial total, which is the scale of the problem
   */
  record State(
      double[] multiplier,
      double[] forecast,
      double forecastNoise,
      double smoothing,
      double spread) {}

  private final boolean isPeak;
  private final CostFunction function;
  private final Preconditioner preconditioner = new Preconditioner();
  private State state;

  PriceEstimator(CostFunction function, Gains gains, long[] total, Optional<State> saved) {
    this.function = function;
    isPeak = function.isPeak();
    state = saved.orElseGet(() -> createInitialState(gains, Vectors.convertWatts(total)));
  }

  State getState() {
    return state;
  }

  /** Starts at 0: a large site's move is approved only while the residual is as large as it. */
  double computeAmplitudeGain(Gains gains) {
    return StrictMath.pow(1 - computeRemainingShare(), gains.amplitudeRampExponent())
        * gains.amplitudeGain()
        / (isPeak ? state.smoothing() : state.spread());
  }

  float[] computeApprovalOffset(Gains gains) {
    double[] multiplier = state.multiplier();
    double share = isPeak ? gains.approvalSmoothingShare() : 0;
    return Vectors.toFloats(
        Vectors.createVector(multiplier.length, slot -> share * multiplier[slot]));
  }

  /**
   * Moves the multiplier toward the total after approval, and anneals the smoothing. Both steps are
   * proportional to the attendance.
   *
   * @param minSmoothing annealing pauses at or below this value
   */
  void update(Gains gains, IterationOutcome outcome, double extraDecayRate, double minSmoothing) {
    double[] watts = Vectors.convertWatts(outcome.total());
    double[] multiplier = state.multiplier().clone();
    double smoothing = state.smoothing();
    double attendance = outcome.computeAttendance();
    double[] weights = computeWeights(watts, multiplier, smoothing);
    double[] residual = computeResidual(watts, multiplier, weights);
    double deviation = Vectors.computeNorm(residual, weights);
    preconditioner.addProposals(outcome.proposals());
    double[] step = preconditioner.computeStep(residual, weights, gains.regularization());
    Vectors.addScaled(multiplier, attendance * gains.residualRate(), residual);
    Vectors.addScaled(multiplier, attendance * gains.stepRate(), step);
    if (isPeak) {
      adjustPeakMultiplier(multiplier, residual, weights, deviation);
    }
    double[] forecast = multiplier.clone();
    Vectors.addScaled(forecast, gains.forecastGain(), step);
    double proposalWatts =
        outcome.proposals().stream()
            .mapToDouble(delta -> Vectors.computeNorm(Vectors.convertWatts(delta), weights))
            .average()
            .orElse(0);
    double noise = gains.noise() * Math.max(deviation, proposalWatts);
    state = new State(multiplier, forecast, noise, smoothing, state.spread());

    double floor = Math.max(minSmoothing, 1 + MIN_SMOOTHING_PER_PROPOSAL_WATT * proposalWatts);
    double annealed =
        smoothing * StrictMath.exp(-attendance * (computeDecayRate(gains) + extraDecayRate));
    setSmoothing(Math.max(annealed, Math.min(smoothing, floor)));
  }

  /** Returns the smoothing as a share of its initial value. */
  double computeRemainingShare() {
    return state.smoothing() / (INITIAL_SMOOTHING_SHARE * state.spread());
  }

  /** Returns the rate of a power law in the iteration count, as a function of the smoothing. */
  private double computeDecayRate(Gains gains) {
    return gains.decayRate()
        * gains.annealingExponent()
        * StrictMath.pow(computeRemainingShare(), 1 / gains.annealingExponent());
  }

  /** Raises the negligible prices of violated slots, and limits the range of the prices. */
  private void adjustPeakMultiplier(
      double[] multiplier, double[] residual, double[] weights, double deviation) {
    double negligibleWeight = NEGLIGIBLE_WEIGHT_SHARE * Vectors.computeDot(weights, weights);
    for (int slot = 0; slot < multiplier.length; slot++) {
      if (residual[slot] > VIOLATION_DEVIATIONS * deviation) {
        multiplier[slot] +=
            VIOLATION_LOG_PRICE_STEP * state.smoothing() / (1 + weights[slot] / negligibleWeight);
      }
    }
    double max = Vectors.findMax(multiplier);
    Arrays.setAll(
        multiplier, slot -> Math.max(multiplier[slot] - max, -LOG_PRICE_RANGE * state.smoothing()));
  }

  /**
   * Raises the smoothing to {@code minSmoothing}, but not above that of a start at {@code total}.
   */
  void raiseSmoothing(long[] total, double minSmoothing) {
    double spread = Math.max(state.spread(), computeSpread(Vectors.convertWatts(total)));
    state =
        new State(
            state.multiplier(), state.forecast(), state.forecastNoise(), state.smoothing(), spread);
    setSmoothing(
        Math.max(state.smoothing(), Math.min(minSmoothing, INITIAL_SMOOTHING_SHARE * spread)));
  }

  /** Changes the smoothing and keeps the prices. */
  private void setSmoothing(double smoothing) {
    State old = state;
    double ratio = isPeak ? smoothing / old.smoothing() : 1;
    int slotCount = old.multiplier().length;
    state =
        new State(
            Vectors.createVector(slotCount, slot -> ratio * old.multiplier()[slot]),
            Vectors.createVector(slotCount, slot -> ratio * old.forecast()[slot]),
            ratio * old.forecastNoise(),
            smoothing,
            old.spread());
  }

  private State createInitialState(Gains gains, double[] watts) {
    double spread = computeSpread(watts);
    double smoothing = INITIAL_SMOOTHING_SHARE * spread;
    double mean = Arrays.stream(watts).average().orElseThrow();
    double[] multiplier = Vectors.createVector(watts.length, slot -> isPeak ? 0 : mean);
    double[] weights = computeWeights(watts, multiplier, smoothing);
    double[] residual = computeResidual(watts, multiplier, weights);
    double[] forecast = multiplier.clone();
    Vectors.addScaled(forecast, isPeak ? gains.initialForecastShare() : 1, residual);
    Vectors.addScaled(multiplier, gains.initialMultiplierShare(), residual);
    return new State(
        multiplier,
        forecast,
        gains.noise() * Vectors.computeNorm(residual, weights),
        smoothing,
        spread);
  }

  /** Returns the surrogate's curvature per slot, scaled to a sum of 1. */
  private double[] computeWeights(double[] watts, double[] multiplier, double smoothing) {
    double[] weights = Vectors.createVector(watts.length, slot -> 1.0 / watts.length);
    if (isPeak) {
      function.computeSurrogate(
          Vectors.createVector(watts.length, slot -> watts[slot] + multiplier[slot]),
          smoothing,
          weights);
    }
    return weights;
  }

  /** Returns the total minus the total at which the estimated prices would be optimal. */
  private double[] computeResidual(double[] watts, double[] multiplier, double[] weights) {
    double level = Vectors.computeDot(weights, watts);
    return Vectors.createVector(
        watts.length, slot -> watts[slot] - (isPeak ? level : multiplier[slot]));
  }

  private static double computeSpread(double[] watts) {
    double mean = Arrays.stream(watts).average().orElseThrow();
    return Math.max(Vectors.findMax(watts) - mean, 1 + 0.05 * Math.abs(mean));
  }
}
