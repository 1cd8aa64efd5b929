package org.treeplan.core.search;

import java.util.Arrays;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Vectors;

/**
 * Moves a classic search out of a local minimum. A new tree alone cannot, because no single agent
 * can improve the total there. So the agents also see the total with an offset that accumulates its
 * persistent error (journal/0061-reshuffling.md). A new root starts again without an offset.
 */
final class Reshuffler {
  private static final double OFFSET_GAIN = 0.05;
  private static final double OFFSET_DECAY = 0.9;
  private static final double STALL_GAIN = 0.5;

  private final CostFunction function;
  private final double[] offset;
  private boolean stalled;

  Reshuffler(CostFunction function, int slotCount) {
    this.function = function;
    offset = new double[slotCount];
  }

  boolean isStalled() {
    return stalled;
  }

  long[] addOffset(long[] total) {
    long[] result = total.clone();
    for (int slot = 0; slot < offset.length; slot++) {
      result[slot] += Math.round(offset[slot]);
    }
    return result;
  }

  void updateOffset(long[] total, boolean hasStalled, double smoothing) {
    stalled = hasStalled;
    if (!stalled && Vectors.computeDot(offset, offset) == 0) {
      return;
    }
    double[] error = estimateError(Vectors.convertWatts(total), smoothing);
    Arrays.setAll(
        offset,
        slot ->
            stalled
                ? offset[slot] + STALL_GAIN * error[slot]
                : OFFSET_DECAY * offset[slot] + OFFSET_GAIN * error[slot]);
  }

  /** Returns the negated Newton step along the gradient; for the variance, total minus mean. */
  private double[] estimateError(double[] watts, double smoothing) {
    double[] gradient = new double[watts.length];
    function.computeSurrogate(watts, smoothing, gradient);
    double norm = Math.sqrt(Vectors.computeDot(gradient, gradient));
    if (norm == 0) {
      return gradient;
    }
    double[] change = new double[watts.length];
    function.computeSurrogate(
        Vectors.createVector(watts.length, slot -> watts[slot] + gradient[slot] / norm),
        smoothing,
        change);
    Vectors.addScaled(change, -1, gradient);
    // The lower bound keeps the step of a nearly linear cost below the size of the total.
    double curvature =
        Math.max(
            Math.sqrt(Vectors.computeDot(change, change)),
            norm / Math.sqrt(1 + Vectors.computeDot(watts, watts)));
    return Vectors.createVector(watts.length, slot -> gradient[slot] / curvature);
  }
}
