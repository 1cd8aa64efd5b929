package org.treeplan.core.optimize;

import java.util.Arrays;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;

/** The smooth cost around one iteration's working total. Not thread-safe. */
final class Surrogate {
  private final CostFunction function;
  private final double smoothing;
  private final double[] point;
  private final double[] prices;

  Surrogate(Objective objective, Signal signal) {
    function = objective.getCostFunction();
    smoothing = signal.smoothing();
    point = new double[signal.multiplier().length];
    Arrays.setAll(point, slot -> (double) signal.total()[slot] + signal.multiplier()[slot]);
    prices = new double[point.length];
  }

  void addDelta(long[] delta, double factor) {
    for (int slot = 0; slot < point.length; slot++) {
      point[slot] += factor * delta[slot];
    }
  }

  double computeValue() {
    return function.computeSurrogate(point, smoothing, prices);
  }

  float[] computePrices() {
    computeValue();
    float[] result = new float[prices.length];
    for (int slot = 0; slot < result.length; slot++) {
      result[slot] = (float) prices[slot];
    }
    return result;
  }
}
