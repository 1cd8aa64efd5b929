package org.treeplan.core.optimize;

import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;

/** Estimates the prices of one grid node's limits by the method of multipliers. */
final class NodePricer {
  /** A barely feasible limit needs a large multiplier, but has only a small violation. */
  private static final double VIOLATED_GROWTH = 0.08;

  /** Undoes an overshoot of that growth, in a slot whose total stays clear of the margin. */
  private static final double SLACK_DECAY = 0.04;

  private static final double AVERAGE_RATE = 0.4;
  private static final double NEGLIGIBLE_PRICE = 1e-3;

  /** Each vector is empty if all its values are 0. */
  record State(float[] multipliers, float[] bestBoundPrices) {
    static final State INITIAL = new State(new float[0], new float[0]);
  }

  private final Grid.Node node;
  private double[] multipliers;
  private double[] averagePrices;
  private double[] bestBoundPrices;

  NodePricer(Grid.Node node, int slotCount, State state) {
    this.node = node;
    multipliers = Vectors.expandVector(state.multipliers(), slotCount);
    averagePrices = multipliers;
    bestBoundPrices = Vectors.expandVector(state.bestBoundPrices(), slotCount);
  }

  State getState() {
    return new State(Vectors.compactVector(multipliers), Vectors.compactVector(bestBoundPrices));
  }

  /** Returns the largest shortfall in a slot whose price can still rise. */
  double findOpenShortfall(long[] total) {
    return IntStream.range(0, multipliers.length)
        .filter(slot -> Math.abs(multipliers[slot]) < NodePenalty.MAX_PRICE)
        .mapToDouble(slot -> (double) Math.abs(total[slot] - node.clampWatts(total[slot])))
        .max()
        .orElse(0);
  }

  NodePenalty createPenalty(NodeGains gains) {
    return new NodePenalty(node, gains, multipliers);
  }

  double[] getBoundPrices(boolean repeatsBest) {
    return repeatsBest ? bestBoundPrices : averagePrices;
  }

  void retainBoundPrices() {
    bestBoundPrices = averagePrices;
  }

  /** Learns from the node's {@code total} after an iteration with {@code penalty}. */
  void update(NodePenalty penalty, long[] total, double attendance) {
    double[] previous = multipliers;
    multipliers = penalty.computeNextMultipliers(Vectors.convertWatts(total), attendance);
    averagePrices = averagePrices.clone();

    for (int slot = 0; slot < multipliers.length; slot++) {
      if (node.clampWatts(total[slot]) != total[slot]) {
        multipliers[slot] *= 1 + attendance * VIOLATED_GROWTH;
      } else if (Math.abs(multipliers[slot]) < Math.abs(previous[slot])) {
        multipliers[slot] *= 1 - attendance * SLACK_DECAY;
      }
      double average =
          averagePrices[slot] + AVERAGE_RATE * (multipliers[slot] - averagePrices[slot]);
      averagePrices[slot] = Math.abs(average) < NEGLIGIBLE_PRICE ? multipliers[slot] : average;
    }
  }
}
