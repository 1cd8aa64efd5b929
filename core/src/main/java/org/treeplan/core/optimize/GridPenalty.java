package org.treeplan.core.optimize;

import java.util.List;
import java.util.Optional;

/**
 * What the grid's limits add to the cost by which the root approves one iteration's proposals. It
 * holds the nodes' working totals, so it has no wire format and stays at the root. Immutable.
 */
public final class GridPenalty {
  /** The penalty of all approvals other than the root's decision. */
  public static final GridPenalty NONE =
      new GridPenalty(List.of(), List.of(), List.of(), List.of());

  private final List<int[]> paths;
  private final List<ZoneSignal> zoneSignals;
  private final List<NodePenalty> nodes;
  private final List<double[]> nodeWatts;
  private Optional<Signal> rootSignal = Optional.empty();

  GridPenalty(
      List<int[]> paths,
      List<ZoneSignal> zoneSignals,
      List<NodePenalty> nodes,
      List<double[]> nodeWatts) {
    this.paths = paths;
    this.zoneSignals = zoneSignals;
    this.nodes = nodes;
    this.nodeWatts = nodeWatts;
  }

  /** Returns a copy with which the root approves by {@code signal}, which has the working total. */
  GridPenalty withRootSignal(Signal signal) {
    GridPenalty copy = new GridPenalty(paths, zoneSignals, nodes, nodeWatts);
    copy.rootSignal = Optional.of(signal);
    return copy;
  }

  Optional<Signal> getRootSignal() {
    return rootSignal;
  }

  NodePenalty getNode(int node) {
    return nodes.get(node);
  }

  int[] getBoundWeights(int zone) {
    return nodes.isEmpty() ? new int[0] : zoneSignals.get(zone).boundWeights();
  }

  private int[] getPath(int zone) {
    return nodes.isEmpty() ? new int[0] : paths.get(zone);
  }

  /** The node totals during one {@link SubsetSearch}. */
  final class Evaluator {
    private final double priceUnit;

    private final double[][] totals;
    private final double[] values;

    Evaluator(double priceUnit) {
      this.priceUnit = priceUnit;

      totals = nodeWatts.stream().map(double[]::clone).toArray(double[][]::new);
      values = Vectors.createVector(totals.length, node -> computeValue(node, totals[node]));
    }

    /** Returns the rise of the penalty if each of {@code changes} is added to its zone. */
    double computeRise(int[] zones, double[][] changes, int... indexes) {
      double rise = 0;
      for (int position = 0; position < indexes.length; position++) {
        for (int node : getPath(zones[indexes[position]])) {
          double[] trial = totals[node].clone();
          int firstPosition = position;
          for (int other = 0; other < indexes.length; other++) {
            if (suppliesZone(node, zones[indexes[other]])) {
              Vectors.addScaled(trial, 1, changes[indexes[other]]);
              firstPosition = Math.min(firstPosition, other);
            }
          }
          rise += firstPosition == position ? computeValue(node, trial) - values[node] : 0;
        }
      }
      return rise;
    }

    void addChange(int zone, double[] change) {
      for (int node : getPath(zone)) {
        Vectors.addScaled(totals[node], 1, change);
        values[node] = computeValue(node, totals[node]);
      }
    }

    private boolean suppliesZone(int node, int zone) {
      for (int other : getPath(zone)) {
        if (other == node) {
          return true;
        }
      }
      return false;
    }

    private double computeValue(int node, double[] watts) {
      return priceUnit * nodes.get(node).computeValue(watts);
    }
  }
}
