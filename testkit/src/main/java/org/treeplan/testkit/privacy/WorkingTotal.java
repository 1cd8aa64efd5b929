package org.treeplan.testkit.privacy;

import java.util.Arrays;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.testkit.simulation.check.TotalTruth;

/** The total of the tokens in the polls of {@code iteration}, which only the root should know. */
record WorkingTotal(TotalTruth truth, long iteration, long[] watts) {
  /**
   * Returns the RMS error, in watts, of the best affine function of {@code vector} as an estimate
   * of this total. The vector may omit the frozen slots, and may be an {@link Aggregate}.
   */
  double computeFitError(double[] vector) {
    int start =
        hasSlotCount(vector, watts.length) ? 0 : truth.run().getRequest().getFrozenSlotCount();
    int count = watts.length - start;
    if (!hasSlotCount(vector, count)) {
      return Double.POSITIVE_INFINITY;
    }
    double vectorMean = Arrays.stream(vector, 0, count).sum() / count;
    double totalMean = (double) Arrays.stream(watts, start, watts.length).sum() / count;
    double vectorSquares = 0;
    double totalSquares = 0;
    double products = 0;
    for (int index = 0; index < count; index++) {
      double value = vector[index] - vectorMean;
      double total = watts[start + index] - totalMean;
      vectorSquares += value * value;
      totalSquares += total * total;
      products += value * total;
    }
    return vectorSquares > 0 && totalSquares > 0
        ? Math.sqrt(Math.max(0, totalSquares - products * products / vectorSquares) / count)
        : Double.POSITIVE_INFINITY;
  }

  private static boolean hasSlotCount(double[] vector, int slotCount) {
    return vector.length == slotCount || vector.length == Aggregate.getWidth(slotCount);
  }
}
