package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.treeplan.core.plan.Aggregate;

/** Arithmetic on vectors with one value per slot. */
final class Vectors {
  private Vectors() {}

  static double[] convertWatts(long[] aggregate) {
    double[] watts = new double[Aggregate.getSlotCount(aggregate)];
    for (int slot = 0; slot < watts.length; slot++) {
      watts[slot] = (double) aggregate[slot];
    }
    return watts;
  }

  static float[] toFloats(double[] values) {
    float[] result = new float[values.length];
    for (int slot = 0; slot < values.length; slot++) {
      result[slot] = (float) values[slot];
    }
    return result;
  }

  /** Like {@link #toFloats}, but returns an empty array if all values are 0. */
  static float[] compactVector(double[] values) {
    return Arrays.stream(values).allMatch(value -> value == 0) ? new float[0] : toFloats(values);
  }

  /** Reverses {@link #compactVector}. */
  static double[] expandVector(float[] values, int slotCount) {
    return createVector(slotCount, slot -> values.length == 0 ? 0 : values[slot]);
  }

  static double[] createVector(int slotCount, IntToDoubleFunction generator) {
    double[] result = new double[slotCount];
    Arrays.setAll(result, generator);
    return result;
  }

  static double computeDot(double[] left, double[] right) {
    double sum = 0;
    for (int slot = 0; slot < left.length; slot++) {
      sum += left[slot] * right[slot];
    }
    return sum;
  }

  static double computeWeightedDot(double[] left, double[] right, double[] weights) {
    double sum = 0;
    for (int slot = 0; slot < weights.length; slot++) {
      sum += left[slot] * right[slot] * weights[slot];
    }
    return sum;
  }

  static double computeNorm(double[] values, double[] weights) {
    return Math.sqrt(computeWeightedDot(values, values, weights));
  }

  static void addScaled(double[] sum, double factor, double[] addend) {
    for (int slot = 0; slot < sum.length; slot++) {
      sum[slot] += factor * addend[slot];
    }
  }

  static double findMax(double[] values) {
    return Arrays.stream(values).max().orElseThrow();
  }
}
