package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.OptionalDouble;

/** The negated Pearson correlation of the total and the target; 0 if either is constant. */
final class CorrelationCost implements CostFunction {
  private final long[] target;
  private final double[] normalizedTarget;

  CorrelationCost(long[] target) {
    this.target = target;
    normalizedTarget = Arrays.stream(target).asDoubleStream().toArray();
    Normalization.STANDARD.normalizeCurve(normalizedTarget, normalizedTarget);
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    return Normalization.STANDARD
        .normalizeExactly(watts)
        .computeDot(Normalization.STANDARD.normalizeExactly(target))
        .negate();
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double[] normalized = new double[watts.length];
    double factor = Normalization.STANDARD.normalizeCurve(watts, normalized);
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      prices[slot] = -normalizedTarget[slot] * ExactMath.FIXED_POINT_SCALE;
      sum += prices[slot] * normalized[slot];
    }
    Normalization.STANDARD.applyChainRule(normalized, factor, prices);
    return sum;
  }

  @Override
  public OptionalDouble findNonconvexMinimum(int slotCount) {
    return OptionalDouble.of(-getScale(slotCount, 1));
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return (double) ExactMath.FIXED_POINT_SCALE * slotCount;
  }
}
