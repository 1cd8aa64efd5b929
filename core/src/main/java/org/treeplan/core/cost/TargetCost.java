package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;

/** The sum of the squared differences between the total and a target, in watts squared. */
final class TargetCost implements CostFunction {
  private final long[] target;

  TargetCost(long[] target) {
    this.target = target;
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    long[] differences = new long[watts.length];
    Arrays.setAll(differences, slot -> watts[slot] - target[slot]);
    return ExactMath.computeDot(differences, differences);
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      double difference = watts[slot] - target[slot];
      prices[slot] = 2 * difference;
      sum += difference * difference;
    }
    return sum;
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return unitWatts * unitWatts;
  }
}
