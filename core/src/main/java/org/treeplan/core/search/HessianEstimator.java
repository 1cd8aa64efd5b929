package org.treeplan.core.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.treeplan.core.optimize.Vectors;

/**
 * Estimates the matrix by which the total falls when the weights of a logit choice rise. Its rows
 * and columns are {@link Features}.
 *
 * <p>The matrix is a multiple of the covariance of the proposals, of which there are hardly more
 * than slots. The sample covariance is therefore used only along smooth directions and along the
 * weights. The remainder is shrunk toward a band matrix in the differences of adjacent slots, where
 * the shift of a load is a few spikes. Damped BFGS updates then add the last observed responses.
 * See journal/1500-sampled-annealing.md. Not thread-safe.
 */
final class HessianEstimator {
  /** The smooth directions are this many piecewise linear functions of the slot. */
  private static final int KNOT_COUNT = 24;

  /** With this many samples, the covariance of distant differences counts half. */
  private static final double PRIOR_SAMPLE_COUNT = 250;

  /** The covariance of two differences is trusted up to about this lag. */
  private static final double BAND_SLOT_COUNT = 1.7;

  /** Multiplies the remainder, because a step that is too long costs more than a short one. */
  private static final double REMAINDER_FACTOR = 2.3;

  /** The share of the mean variance that is added to each slot, times the sample count. */
  private static final double RIDGE = 0.007;

  /**
   * Above this weight, the ridge limits the relative change of a weight and not the absolute one.
   */
  private static final double RIDGE_WEIGHT = 300;

  /** See {@link #addSamples}. */
  private static final double DECAY_SAMPLE_COUNT = 77;

  private static final int SECANT_COUNT = 4;

  /** The share of an observed response that replaces the predicted one. */
  private static final double SECANT_SHARE = 0.55;

  /** Powell's lower limit on the ratio of an observed curvature to the predicted one. */
  private static final double MIN_CURVATURE_RATIO = 0.2;

  /** A direction with a smaller share of its variance left depends on the earlier ones. */
  private static final double MIN_PIVOT_SHARE = 1e-9;

  private record Secant(double[] rise, double[] fall) {}

  private final int slotCount;
  private final double[][] mean;
  private final Deque<Secant> secants = new ArrayDeque<>();
  private double sampleCount;

  HessianEstimator(int slotCount) {
    this.slotCount = slotCount;
    mean = new double[slotCount + 1][slotCount + 1];
  }

  boolean isEmpty() {
    return sampleCount == 0;
  }

  /**
   * Adds the estimate {@code scale} times the covariance of {@code spread}.
   *
   * @param keptShare multiplies the weight of the earlier ones, per {@link #DECAY_SAMPLE_COUNT}
   *     samples
   */
  void addSamples(ProposalSpread spread, double scale, double keptShare) {
    int independentCount = spread.independentCount();
    sampleCount *= StrictMath.pow(keptShare, independentCount / DECAY_SAMPLE_COUNT);
    sampleCount += independentCount;
    double share = independentCount / sampleCount;
    for (double[] row : mean) {
      Vectors.addScaled(row, -share, row);
    }
    spread.deviations().forEach(deviation -> addOuterProduct(mean, share * scale, deviation));
  }

  /** Records that the total has fallen by {@code fall} after the weights rose by {@code rise}. */
  void addSecant(double[] rise, double[] fall) {
    secants.addLast(new Secant(rise, fall));
    if (secants.size() > SECANT_COUNT) {
      secants.removeFirst();
    }
  }

  void clear() {
    sampleCount = 0;
    clearSecants();
  }

  void clearSecants() {
    secants.clear();
  }

  /** Returns a positive semidefinite estimate at {@code weights}, divided by {@code gain}. */
  double[][] computeMatrix(double[] weights, double gain) {
    double[][] matrix = copyMatrix(mean);
    double trace = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      trace += mean[slot][slot];
    }
    for (int slot = 0; slot < slotCount; slot++) {
      double ratio = weights[slot] / RIDGE_WEIGHT;
      matrix[slot][slot] += RIDGE / sampleCount * trace / slotCount / (1 + ratio * ratio);
    }
    List<double[]> directions = listDirections(weights);
    double[][] remainder = removeDirections(matrix, directions);
    double[][] banded = removeDirections(shrinkToBand(remainder), directions);
    for (int row = 0; row < matrix.length; row++) {
      Vectors.addScaled(matrix[row], -1, remainder[row]);
      Vectors.addScaled(matrix[row], REMAINDER_FACTOR, banded[row]);
      Vectors.addScaled(matrix[row], 1 / gain - 1, matrix[row]);
    }
    secants.forEach(secant -> applySecant(matrix, secant));
    return matrix;
  }

  private List<double[]> listDirections(double[] weights) {
    int knotCount = Math.min(KNOT_COUNT, slotCount);
    double spacing = Math.max(1, (slotCount - 1.0) / Math.max(1, knotCount - 1));
    List<double[]> directions = new ArrayList<>();
    directions.add(weights);
    directions.add(Vectors.createVector(slotCount + 1, index -> index == slotCount ? 1 : 0));
    for (int knot = 0; knot < knotCount; knot++) {
      int center = knot;
      directions.add(
          Vectors.createVector(
              slotCount + 1,
              slot -> slot == slotCount ? 0 : Math.max(0, 1 - Math.abs(slot / spacing - center))));
    }
    return directions;
  }

  /** Returns {@code covariance} conditional on the projections on {@code directions}. */
  private static double[][] removeDirections(double[][] covariance, List<double[]> directions) {
    double[][] remainder = copyMatrix(covariance);
    for (double[] direction : directions) {
      double[] product = Vectors.multiplyMatrix(remainder, direction);
      double pivot = Vectors.computeDot(direction, product);
      double variance =
          Vectors.computeDot(direction, Vectors.multiplyMatrix(covariance, direction));
      if (pivot > MIN_PIVOT_SHARE * Math.abs(variance)) {
        addOuterProduct(remainder, -1 / pivot, product);
      }
    }
    return remainder;
  }

  /** The result has no entries for the local cost, which is among the removed directions. */
  private double[][] shrinkToBand(double[][] covariance) {
    double minShare = sampleCount / (sampleCount + PRIOR_SAMPLE_COUNT);
    double[] shares =
        Vectors.createVector(
            slotCount, lag -> minShare + (1 - minShare) * StrictMath.exp(-lag / BAND_SLOT_COUNT));
    double[][] banded = new double[slotCount + 1][slotCount + 1];
    double[] zeros = new double[slotCount];
    for (int row = 0; row < slotCount; row++) {
      double[] previous = row == 0 ? zeros : covariance[row - 1];
      double lastDifference = 0;
      double sum = 0;
      for (int column = 0; column < slotCount; column++) {
        double difference = covariance[row][column] - previous[column];
        sum += (difference - lastDifference) * shares[Math.abs(row - column)];
        lastDifference = difference;
        banded[row][column] = sum + (row == 0 ? 0 : banded[row - 1][column]);
      }
    }
    return banded;
  }

  private static void applySecant(double[][] matrix, Secant secant) {
    double[] predicted = Vectors.multiplyMatrix(matrix, secant.rise());
    double curvature = Vectors.computeDot(secant.rise(), predicted);
    if (curvature <= 0) {
      return;
    }
    double ratio = Vectors.computeDot(secant.rise(), secant.fall()) / curvature;
    double damping = ratio > MIN_CURVATURE_RATIO ? 1 : (1 - MIN_CURVATURE_RATIO) / (1 - ratio);
    double[] fall = Vectors.interpolate(predicted, secant.fall(), SECANT_SHARE * damping);
    addOuterProduct(matrix, -1 / curvature, predicted);
    addOuterProduct(matrix, 1 / Vectors.computeDot(secant.rise(), fall), fall);
  }

  private static void addOuterProduct(double[][] matrix, double factor, double[] vector) {
    for (int row = 0; row < matrix.length; row++) {
      Vectors.addScaled(matrix[row], factor * vector[row], vector);
    }
  }

  private static double[][] copyMatrix(double[][] matrix) {
    return Arrays.stream(matrix).map(double[]::clone).toArray(double[][]::new);
  }
}
