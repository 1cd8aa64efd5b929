package org.treeplan.core.optimize;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Estimates how the total responds to prices from the covariance of recent proposals, and turns a
 * residual into a Newton step. It is not checkpointed: a few iterations refill it.
 */
final class Preconditioner {
  private static final int MAX_SAMPLE_COUNT = 240;
  private static final int MAX_SOLVER_STEPS = 20;
  private static final double SOLVER_TOLERANCE = 1e-4;

  /** Slots with less than this share of the mean weight get a proportionally smaller step. */
  private static final double MIN_WEIGHT_SHARE = 0.01;

  private final Deque<double[]> samples = new ArrayDeque<>();

  double computeFillShare() {
    return (double) samples.size() / MAX_SAMPLE_COUNT;
  }

  void addProposals(List<long[]> proposals) {
    if (proposals.isEmpty()) {
      return;
    }
    List<double[]> deltas = proposals.stream().map(Vectors::convertWatts).toList();
    double[] sum = new double[deltas.get(0).length];
    deltas.forEach(delta -> Vectors.addScaled(sum, 1, delta));
    for (double[] delta : deltas) {
      Vectors.addScaled(delta, -1.0 / (deltas.size() + 1), sum);
      double norm = Math.sqrt(Vectors.computeDot(delta, delta)) + 1;
      samples.addLast(Vectors.createVector(delta.length, slot -> delta[slot] / norm));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
  }

  /**
   * Solves {@code (I + C W / regularization) step = residual} by conjugate gradients in the inner
   * product of W. W is the diagonal of {@code weights}, which sum to 1, and the covariance C is
   * scaled so that the mean eigenvalue of C W over the weighted slots is 1.
   */
  double[] computeStep(double[] residual, double[] weights, double regularization) {
    int slotCount = residual.length;
    double trace =
        samples.stream()
            .mapToDouble(sample -> Vectors.computeWeightedDot(sample, sample, weights))
            .sum();
    double[] step = new double[slotCount];
    if (trace == 0) {
      return step;
    }
    double scale = 1 / (regularization * trace * Vectors.computeDot(weights, weights));
    double[] remainder = residual.clone();
    double[] direction = residual.clone();
    double error = Vectors.computeWeightedDot(remainder, remainder, weights);
    double tolerance = SOLVER_TOLERANCE * error;
    for (int i = 0; i < MAX_SOLVER_STEPS && error > tolerance; i++) {
      double[] weighted =
          Vectors.createVector(slotCount, slot -> scale * weights[slot] * direction[slot]);
      double[] product = direction.clone();
      for (double[] sample : samples) {
        Vectors.addScaled(product, Vectors.computeDot(sample, weighted), sample);
      }
      double stepLength = error / Vectors.computeWeightedDot(direction, product, weights);
      Vectors.addScaled(step, stepLength, direction);
      Vectors.addScaled(remainder, -stepLength, product);
      double errorRatio = Vectors.computeWeightedDot(remainder, remainder, weights) / error;
      Arrays.setAll(direction, slot -> remainder[slot] + errorRatio * direction[slot]);
      error *= errorRatio;
    }
    return Vectors.createVector(
        slotCount,
        slot -> step[slot] * weights[slot] / (weights[slot] + MIN_WEIGHT_SHARE / slotCount));
  }
}
