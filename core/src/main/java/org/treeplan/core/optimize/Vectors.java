package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;

/** Arithmetic on vectors with one value per slot. */
public final class Vectors {
  private Vectors() {}

  public static double[] convertWatts(long[] aggregate) {
    double[] watts = new double[Aggregate.getSlotCount(aggregate)];
    for (int slot = 0; slot < watts.length; slot++) {
      watts[slot] = (double) aggregate[slot];
    }
    return watts;
  }

  public static float[] toFloats(double[] values) {
    float[] result = new float[values.length];
    for (int slot = 0; slot < values.length; slot++) {
      result[slot] = (float) values[slot];
    }
    return result;
  }

  /** Like {@link #toFloats}, but returns an empty array if all values are 0. */
  public static float[] compactVector(double[] values) {
    return Arrays.stream(values).allMatch(value -> value == 0) ? new float[0] : toFloats(values);
  }

  /** Reverses {@link #compactVector}. */
  public static double[] expandVector(float[] values, int slotCount) {
    return createVector(slotCount, slot -> values.length == 0 ? 0 : values[slot]);
  }

  public static double[] createVector(int slotCount, IntToDoubleFunction generator) {
    double[] result = new double[slotCount];
    Arrays.setAll(result, generator);
    return result;
  }

  public static double computeDot(double[] left, double[] right) {
    double sum = 0;
    for (int slot = 0; slot < left.length; slot++) {
      sum += left[slot] * right[slot];
    }
    return sum;
  }

  public static double computeSquaredDistance(double[] left, double[] right) {
    double sum = 0;
    for (int slot = 0; slot < left.length; slot++) {
      sum += (left[slot] - right[slot]) * (left[slot] - right[slot]);
    }
    return sum;
  }

  public static double sumMagnitudes(double[] values) {
    return Arrays.stream(values).map(Math::abs).sum();
  }

  public static double computeMeanMagnitude(double[] values) {
    return sumMagnitudes(values) / values.length;
  }

  public static double computeMeanDeviation(double[] values) {
    double mean = Arrays.stream(values).average().orElseThrow();
    return Arrays.stream(values).map(value -> Math.abs(value - mean)).average().orElseThrow();
  }

  public static double[][] convertAllWatts(List<long[]> aggregates) {
    return aggregates.stream().map(Vectors::convertWatts).toArray(double[][]::new);
  }

  public static double[] sumRows(double[][] rows, BitSet indexes) {
    double[] sum = new double[rows[0].length];
    for (int row = indexes.nextSetBit(0); row >= 0; row = indexes.nextSetBit(row + 1)) {
      addScaled(sum, 1, rows[row]);
    }
    return sum;
  }

  /** Keeps 5 significant bits, so that a published scalar does not follow single homes. */
  public static double roundCoarsely(double value) {
    int exponent = Math.getExponent(value) - 4;
    return Math.scalb(Math.rint(Math.scalb(value, -exponent)), exponent);
  }

  public static double interpolateGeometrically(double from, double to, double share) {
    return from * StrictMath.pow(to / from, share);
  }

  public static double[][] interpolateRows(double[][] from, double[][] to, double share) {
    return IntStream.range(0, from.length)
        .mapToObj(row -> interpolate(from[row], to[row], share))
        .toArray(double[][]::new);
  }

  /** Returns the point that is {@code share} of the way from {@code from} to {@code to}. */
  public static double[] interpolate(double[] from, double[] to, double share) {
    double[] result = new double[from.length];
    for (int slot = 0; slot < from.length; slot++) {
      result[slot] = from[slot] + share * (to[slot] - from[slot]);
    }
    return result;
  }

  public static void addScaled(double[] sum, double factor, double[] addend) {
    for (int slot = 0; slot < sum.length; slot++) {
      sum[slot] += factor * addend[slot];
    }
  }

  public static double[] multiplyVector(double[] values, double factor) {
    return createVector(values.length, index -> factor * values[index]);
  }

  public static double[] multiplyMatrix(double[][] matrix, double[] vector) {
    return createVector(matrix.length, row -> computeDot(matrix[row], vector));
  }

  public static double findMax(double[] values) {
    return Arrays.stream(values).max().orElseThrow();
  }
}
