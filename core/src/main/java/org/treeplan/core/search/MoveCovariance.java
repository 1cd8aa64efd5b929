package org.treeplan.core.search;

import java.util.List;
import org.treeplan.core.optimize.Vectors;

/**
 * The covariance of recent moves, with a trace of 1. A change of the prices changes a total by a
 * multiple of it. It is not checkpointed: a few iterations refill it.
 */
final class MoveCovariance {
  /** The weight that old samples keep when one is added. */
  private static final double SAMPLE_DECAY = 0.97;

  /** Many samples at once replace less than their share, so that a full tree keeps some history. */
  private static final double DECAY_EXPONENT = 0.6;

  /** The identity counts as this many samples. */
  private static final double PRIOR_SAMPLE_COUNT = 4;

  private final double[][] sums;
  private double sampleCount;

  MoveCovariance(int slotCount) {
    sums = new double[slotCount][slotCount];
  }

  /** Adds the directions of {@code samples}, which count as {@code independentCount} samples. */
  void addSamples(List<double[]> samples, int independentCount) {
    double decay = StrictMath.pow(SAMPLE_DECAY, StrictMath.pow(independentCount, DECAY_EXPONENT));
    sampleCount = decay * sampleCount + independentCount;
    for (double[] row : sums) {
      Vectors.addScaled(row, decay - 1, row);
    }
    for (double[] sample : samples) {
      double weight =
          (double) independentCount / samples.size() / (1 + Vectors.computeDot(sample, sample));
      for (int slot = 0; slot < sample.length; slot++) {
        Vectors.addScaled(sums[slot], weight * sample[slot], sample);
      }
    }
  }

  /**
   * Returns a positive definite estimate. The fewer samples it has, the nearer it is to the
   * identity, and the less it trusts the correlation of distant slots.
   *
   * @param ridge the trace of the identity that is added
   * @param diagonalRidge the share by which the diagonal is raised
   */
  double[][] computeMatrix(double ridge, double diagonalRidge) {
    int slotCount = sums.length;
    double count = Math.max(sampleCount, 1);
    double taperSlotCount = slotCount * Math.sqrt(count);
    double[] factors =
        Vectors.createVector(slotCount, lag -> StrictMath.exp(-lag / taperSlotCount) / count);
    double[][] matrix = new double[slotCount][slotCount];
    for (int row = 0; row < slotCount; row++) {
      for (int column = 0; column < slotCount; column++) {
        matrix[row][column] = sums[row][column] * factors[Math.abs(row - column)];
      }
      matrix[row][row] +=
          diagonalRidge * matrix[row][row] + (ridge + PRIOR_SAMPLE_COUNT / count) / slotCount;
    }
    return matrix;
  }
}
