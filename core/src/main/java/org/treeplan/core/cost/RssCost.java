package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.OptionalDouble;

/** The residual sum of squares between the normalized total and the normalized target. */
final class RssCost implements CostFunction {
  private final long[] target;
  private final double[] normalizedTarget;
  private final Normalization normalization;

  RssCost(long[] target, Normalization normalization) {
    this.target = target;
    this.normalization = normalization;
    normalizedTarget = Arrays.stream(target).asDoubleStream().toArray();
    normalization.normalizeCurve(normalizedTarget, normalizedTarget);
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    Normalization.ExactCurve total = normalization.normalizeExactly(watts);
    Normalization.ExactCurve goal = normalization.normalizeExactly(target);
    return total
        .computeDot(total)
        .add(goal.computeDot(goal))
        .subtract(total.computeDot(goal).shiftLeft(1));
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double[] normalized = new double[watts.length];
    double factor = normalization.normalizeCurve(watts, normalized);
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      double residual = normalized[slot] - normalizedTarget[slot];
      prices[slot] = 2 * residual * ExactMath.FIXED_POINT_SCALE;
      sum += residual * residual;
    }
    normalization.applyChainRule(normalized, factor, prices);
    return sum * ExactMath.FIXED_POINT_SCALE;
  }

  @Override
  public OptionalDouble findNonconvexMinimum(int slotCount) {
    return OptionalDouble.of(0);
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return ExactMath.FIXED_POINT_SCALE;
  }
}
