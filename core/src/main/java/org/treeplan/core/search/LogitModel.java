package org.treeplan.core.search;

import java.util.Arrays;
import org.treeplan.core.optimize.Vectors;

/**
 * The linear model of one Newton step: the {@link Features} of the total fall by {@code hessian}
 * times the rise of the weights since {@code origin}.
 *
 * @param sizeWatts estimates the sum of the homes' sizes
 */
record LogitModel(PeakTerm term, LogitPoint origin, double[][] hessian, double sizeWatts) {
  /** The Hessian has hardly any ridge, so the solver needs many steps. */
  private static final int SOLVER_STEP_COUNT = 400;

  /**
   * A step to {@code end}.
   *
   * @param rises of the weights
   * @param length the deviation of the change of a home's scores, in units of its noise
   */
  record Step(LogitPoint end, double[] rises, double length) {}

  /**
   * Returns the step to the optimal prices at {@code comfortPrice} and {@code temperature}, if the
   * total has {@code watts} at the origin and only {@code movingShare} of the homes respond.
   */
  Step solveStep(double[] watts, double movingShare, double comfortPrice, double temperature) {
    double[] rises = computeRises(new LogitPoint(origin.prices(), comfortPrice, temperature));
    double[] startWatts = watts.clone();
    Vectors.addScaled(startWatts, -movingShare, Vectors.multiplyMatrix(hessian, rises));
    PriceSolver solver =
        new PriceSolver(
            term,
            Arrays.stream(hessian, 0, hessian.length - 1)
                .map(Features::copyWatts)
                .toArray(double[][]::new),
            movingShare / temperature,
            SOLVER_STEP_COUNT);
    return createStep(
        new LogitPoint(solver.solvePrices(origin.prices(), startWatts), comfortPrice, temperature));
  }

  LogitModel withOrigin(LogitPoint newOrigin) {
    return new LogitModel(term, newOrigin, hessian, sizeWatts);
  }

  Step shortenStep(Step step, double maxLength) {
    return step.length() <= maxLength
        ? step
        : createStep(
            origin.interpolateWeights(
                step.end(), Vectors.roundCoarsely(maxLength / step.length())));
  }

  /** Returns the root mean square of the change of a slot, if all homes answer {@code step}. */
  double predictChangeWatts(Step step) {
    double[] change = Features.copyWatts(Vectors.multiplyMatrix(hessian, step.rises()));
    return Math.sqrt(Vectors.computeDot(change, change) / change.length);
  }

  private Step createStep(LogitPoint end) {
    double[] rises = computeRises(end);
    double square = Vectors.computeDot(rises, Vectors.multiplyMatrix(hessian, rises));
    return new Step(end, rises, Math.sqrt(Math.max(0, square) / sizeWatts));
  }

  private double[] computeRises(LogitPoint end) {
    double[] rises = end.computeWeights();
    Vectors.addScaled(rises, -1, origin.computeWeights());
    return rises;
  }
}
