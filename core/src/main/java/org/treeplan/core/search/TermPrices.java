package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import org.treeplan.core.optimize.Vectors;

/** The prices of the cost or of a limit in a checkpoint; empty if all are 0. */
record TermPrices(float[] values) {
  static List<TermPrices> compactAll(double[][] prices) {
    return Arrays.stream(prices).map(Vectors::compactVector).map(TermPrices::new).toList();
  }

  static double[][] expandAll(List<TermPrices> prices, int slotCount) {
    return prices.stream()
        .map(term -> Vectors.expandVector(term.values, slotCount))
        .toArray(double[][]::new);
  }
}
