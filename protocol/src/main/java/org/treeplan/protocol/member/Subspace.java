package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.List;

/** The span of some vectors, as an orthonormal basis from Gram-Schmidt. Not thread-safe. */
final class Subspace {
  private final List<double[]> basis = new ArrayList<>();

  /** Adds {@code vector} and returns true if it is at least {@code minDistance} from the span. */
  boolean addVector(double[] vector, double minDistance) {
    double[] residual = computeResidual(vector);
    double norm = computeNorm(residual);
    if (norm < minDistance) {
      return false;
    }
    for (int index = 0; index < residual.length; index++) {
      residual[index] /= norm;
    }
    basis.add(residual);
    return true;
  }

  double computeDistance(double[] vector) {
    return computeNorm(computeResidual(vector));
  }

  static double computeNorm(double[] vector) {
    return Math.sqrt(computeDotProduct(vector, vector));
  }

  private double[] computeResidual(double[] vector) {
    if (basis.size() == vector.length) {
      return new double[vector.length];
    }
    double[] residual = vector.clone();
    for (double[] unit : basis) {
      double coefficient = computeDotProduct(residual, unit);
      for (int index = 0; index < residual.length; index++) {
        residual[index] -= coefficient * unit[index];
      }
    }
    return residual;
  }

  private static double computeDotProduct(double[] first, double[] second) {
    double sum = 0;
    for (int index = 0; index < first.length; index++) {
      sum += first[index] * second[index];
    }
    return sum;
  }
}
