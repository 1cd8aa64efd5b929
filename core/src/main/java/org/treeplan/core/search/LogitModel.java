package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.treeplan.core.optimize.Vectors;

/**
 * The linear model of one Newton step: a zone's {@link Features} fall by its share of the sizes,
 * times {@code hessian}, times the rise of its weights since {@code origin}.
 *
 * @param sizeShares each zone's share of {@code sizeWatts}
 * @param sizeWatts estimates the sum of the homes' sizes
 */
record LogitModel(
    CostTerms costTerms,
    List<PriceTerm> terms,
    LogitPoint origin,
    double[][] hessian,
    double[] sizeShares,
    double sizeWatts) {
  /** The Hessian has hardly any ridge, so the solver needs many steps. */
  private static final int SOLVER_STEP_COUNT = 400;

  /**
   * A step to {@code end}.
   *
   * @param rises of each zone's weights
   * @param length the deviation of the change of a home's scores, in units of its noise
   */
  record Step(LogitPoint end, double[][] rises, double length) {}

  /**
   * Returns the step to the optimal prices at {@code comfortPrice} and {@code temperature}, if the
   * zones have {@code zoneWatts} at the origin and only {@code movingShares} of each respond.
   */
  Step solveStep(
      double[][] zoneWatts,
      IntToDoubleFunction movingShares,
      double comfortPrice,
      double temperature) {
    double[][] rises = computeRises(new LogitPoint(origin.prices(), comfortPrice, temperature));
    double[] shares =
        Vectors.createVector(
            rises.length, zone -> sizeShares[zone] * movingShares.applyAsDouble(zone));
    double[][] watts = new double[rises.length][];
    for (int zone = 0; zone < watts.length; zone++) {
      watts[zone] = zoneWatts[zone].clone();
      Vectors.addScaled(watts[zone], -shares[zone], Vectors.multiplyMatrix(hessian, rises[zone]));
    }
    PriceSolver solver =
        new PriceSolver(
            terms,
            Arrays.stream(hessian, 0, hessian.length - 1)
                .map(Features::copyWatts)
                .toArray(double[][]::new),
            Vectors.multiplyVector(shares, 1 / temperature),
            SOLVER_STEP_COUNT);
    return createStep(
        new LogitPoint(solver.solvePrices(origin.prices(), watts), comfortPrice, temperature));
  }

  LogitModel withOrigin(LogitPoint newOrigin) {
    return new LogitModel(costTerms, terms, newOrigin, hessian, sizeShares, sizeWatts);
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
    double[] change =
        Features.copyWatts(
            Vectors.multiplyMatrix(hessian, Features.combineRows(step.rises(), sizeShares)));
    return Math.sqrt(Vectors.computeDot(change, change) / change.length);
  }

  private Step createStep(LogitPoint end) {
    double[][] rises = computeRises(end);
    double square = 0;
    for (int zone = 0; zone < rises.length; zone++) {
      square +=
          sizeShares[zone]
              * Vectors.computeDot(rises[zone], Vectors.multiplyMatrix(hessian, rises[zone]));
    }
    return new Step(end, rises, Math.sqrt(Math.max(0, square) / sizeWatts));
  }

  private double[][] computeRises(LogitPoint end) {
    return Features.addRows(
        end.computeWeights(costTerms, sizeShares.length),
        -1,
        origin.computeWeights(costTerms, sizeShares.length));
  }
}
