package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.List;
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
  private static final double AVERAGE_RATE = 0.4;

  /**
   * A slot with a negligible price would exceed the peak for dozens of iterations before its price
   * matters. If its residual is above this many deviations, its price takes the violation step.
   */
  private static final double VIOLATION_DEVIATIONS = 2;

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

  /**
   * The distance of a total from the one at which the estimated prices would be optimal.
   *
   * @param weights the surrogate's curvature per slot, with a sum of about 1
   * @param deviation the weighted root mean square of {@code watts}
   * @param proposalWatts the same for the mean proposal
   */
  record Residual(double[] watts, double[] weights, double deviation, double proposalWatts) {}

  private final boolean isPeak;
  private final CostFunction function;
  private final Preconditioner preconditioner = new Preconditioner();
  private State state;

  /** The moving average of the prices before the current estimate. */
  private double[] averagePrices;

  PriceEstimator(
      CostFunction function, State initialState, Optional<Controller.Checkpoint> checkpoint) {
    this.function = function;
    isPeak = function.isPeak();
    state = checkpoint.map(Controller.Checkpoint::prices).orElse(initialState);
    averagePrices =
        checkpoint
            .map(Controller.Checkpoint::averagePrices)
            .orElse(new double[initialState.forecast().length]);
  }

  /**
   * Returns uniform prices.
   *
   * @param forecastShare the share of the total's deviation from its mean in the first forecast
   * @param noise the forecast noise, relative to the root mean square of that deviation
   */
  static State createInitialState(
      CostFunction function, long[] total, double forecastShare, double noise) {
    double[] watts = Vectors.convertWatts(total);
    double spread = computeSpread(watts);
    double mean = Arrays.stream(watts).average().orElseThrow();
    double[] multiplier = Vectors.createVector(watts.length, slot -> function.isPeak() ? 0 : mean);
    double smoothing = INITIAL_SMOOTHING_SHARE * spread;
    Residual residual = computeResidual(function, watts, multiplier, smoothing, List.of());
    double[] forecast = multiplier.clone();
    Vectors.addScaled(forecast, forecastShare, residual.watts());
    return new State(multiplier, forecast, noise * residual.deviation(), smoothing, spread);
  }

  State getState() {
    return state;
  }

  double[] getAveragePrices() {
    return averagePrices;
  }

  double getMaxSmoothing() {
    return INITIAL_SMOOTHING_SHARE * state.spread();
  }

  float[] computeApprovalOffset(double approvalSmoothingShare) {
    double[] multiplier = state.multiplier();
    double share = isPeak ? approvalSmoothingShare : 0;
    return Vectors.toFloats(
        Vectors.createVector(multiplier.length, slot -> share * multiplier[slot]));
  }

  int[] computeBoundWeights() {
    return Certifier.createWeights(computeAveragePrices());
  }

  /** Returns the residual of the total after approval. */
  Residual computeResidual(IterationOutcome outcome) {
    return computeResidual(Vectors.convertWatts(outcome.total()), outcome.proposals());
  }

  Residual computeResidual(double[] totalWatts, List<long[]> proposals) {
    return computeResidual(function, totalWatts, state.multiplier(), state.smoothing(), proposals);
  }

  /** Moves the multiplier along the residual, in proportion to the attendance. */
  void update(PriceGains gains, Residual residual, IterationOutcome outcome) {
    averagePrices = computeAveragePrices();
    double[] multiplier = state.multiplier().clone();
    double attendance = outcome.computeAttendance();
    preconditioner.addProposals(outcome.proposals());
    double[] step =
        preconditioner.computeStep(residual.watts(), residual.weights(), gains.regularization());
    double stepScale = gains.needsFullCovariance() ? preconditioner.computeFillShare() : 1;
    Vectors.addScaled(multiplier, attendance * gains.residualRate(), residual.watts());
    Vectors.addScaled(multiplier, attendance * stepScale * gains.stepRate(), step);
    if (isPeak) {
      adjustPeakMultiplier(multiplier, residual, gains.violationStep());
    }
    double[] forecast = multiplier.clone();
    Vectors.addScaled(forecast, stepScale * gains.forecastGain(), step);
    double noise = gains.noise() * Math.max(residual.deviation(), residual.proposalWatts());
    state = new State(multiplier, forecast, noise, state.smoothing(), state.spread());
  }

  /** Raises the spread to that of {@code total}, if that is larger. */
  void raiseSpread(long[] total) {
    double spread = Math.max(state.spread(), computeSpread(Vectors.convertWatts(total)));
    state =
        new State(
            state.multiplier(), state.forecast(), state.forecastNoise(), state.smoothing(), spread);
  }

  /** Changes the smoothing and keeps the prices. */
  void setSmoothing(double smoothing) {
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

  /** Returns the moving average of the estimated prices, including the current estimate. */
  private double[] computeAveragePrices() {
    double[] prices = PriceStrategy.computePrices(function, state.multiplier(), state.smoothing());
    double[] average =
        Vectors.createVector(
            prices.length,
            slot ->
                prices[slot] == 0
                    ? 0
                    : averagePrices[slot] + AVERAGE_RATE * (prices[slot] - averagePrices[slot]));
    double sum = Arrays.stream(average).map(Math::abs).sum();
    return sum == 0 ? average : Vectors.createVector(average.length, slot -> average[slot] / sum);
  }

  /** Raises the negligible prices of violated slots, and limits the range of the prices. */
  private void adjustPeakMultiplier(double[] multiplier, Residual residual, double violationStep) {
    double[] weights = residual.weights();
    double negligibleWeight = NEGLIGIBLE_WEIGHT_SHARE * Vectors.computeDot(weights, weights);
    for (int slot = 0; slot < multiplier.length; slot++) {
      if (residual.watts()[slot] > VIOLATION_DEVIATIONS * residual.deviation()) {
        multiplier[slot] +=
            violationStep * state.smoothing() / (1 + weights[slot] / negligibleWeight);
      }
    }
    double max = Vectors.findMax(multiplier);
    Arrays.setAll(
        multiplier, slot -> Math.max(multiplier[slot] - max, -LOG_PRICE_RANGE * state.smoothing()));
  }

  private static Residual computeResidual(
      CostFunction function,
      double[] total,
      double[] multiplier,
      double smoothing,
      List<long[]> proposals) {
    double[] watts = total.clone();
    Vectors.addScaled(
        watts,
        -1,
        function.computeLevelOffsets(
            Vectors.createVector(total.length, slot -> total[slot] + multiplier[slot]), smoothing));
    double[] weights = Vectors.createVector(watts.length, slot -> 1.0 / watts.length);
    double[] target = multiplier.clone();
    if (function.isPeak()) {
      function.computeSurrogate(
          Vectors.createVector(watts.length, slot -> watts[slot] + multiplier[slot]),
          smoothing,
          weights);
      // A slot that is below the level at a price of 0 has no error.
      double[] prices = PriceStrategy.computePrices(function, multiplier, smoothing);
      double level = Vectors.computeDot(weights, watts);
      Arrays.setAll(
          weights, slot -> prices[slot] == 0 && watts[slot] < level - 1 ? 0 : weights[slot]);
      Arrays.fill(target, Vectors.computeDot(weights, watts) / Arrays.stream(weights).sum());
    }
    double[] residual = Vectors.createVector(watts.length, slot -> watts[slot] - target[slot]);
    double proposalWatts =
        proposals.stream()
            .mapToDouble(delta -> Vectors.computeNorm(Vectors.convertWatts(delta), weights))
            .average()
            .orElse(0);
    return new Residual(residual, weights, Vectors.computeNorm(residual, weights), proposalWatts);
  }

  private static double computeSpread(double[] watts) {
    double mean = Arrays.stream(watts).average().orElseThrow();
    return Math.max(Vectors.findMax(watts) - mean, 1 + 0.05 * Math.abs(mean));
  }
}
