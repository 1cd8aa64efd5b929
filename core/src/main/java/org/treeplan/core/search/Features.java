package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;

/** Arithmetic on vectors with the watts of each slot and then the local cost, one row per zone. */
final class Features {
  private Features() {}

  static double[] convertAggregate(long[] aggregate) {
    int slotCount = Aggregate.getSlotCount(aggregate);
    double[] features = Arrays.copyOf(Vectors.convertWatts(aggregate), slotCount + 1);
    features[slotCount] = (double) Aggregate.getLocalCost(aggregate);
    return features;
  }

  static double[][] convertTotals(List<long[]> zoneTotals) {
    return zoneTotals.stream().map(Features::convertAggregate).toArray(double[][]::new);
  }

  static double[] copyWatts(double[] features) {
    return Arrays.copyOf(features, features.length - 1);
  }

  static double getLocalCost(double[] features) {
    return features[features.length - 1];
  }

  /** Returns the sum of {@code rows}, each multiplied by its value in {@code factors}. */
  static double[] combineRows(double[][] rows, double[] factors) {
    double[] sum = new double[rows[0].length];
    for (int row = 0; row < rows.length; row++) {
      Vectors.addScaled(sum, factors[row], rows[row]);
    }
    return sum;
  }

  static double[] sumRows(double[][] rows) {
    return combineRows(rows, Vectors.createVector(rows.length, row -> 1));
  }

  /** Returns {@code rows + factor * addends}. */
  static double[][] addRows(double[][] rows, double factor, double[][] addends) {
    double[][] sums = Arrays.stream(rows).map(double[]::clone).toArray(double[][]::new);
    for (int row = 0; row < sums.length; row++) {
      Vectors.addScaled(sums[row], factor, addends[row]);
    }
    return sums;
  }
}
