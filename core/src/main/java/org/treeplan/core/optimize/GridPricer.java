package org.treeplan.core.optimize;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;

/** Combines the prices of all grid nodes into each zone's signal (journal/0220-node-prices.md). */
final class GridPricer {

  /**
   * The grid's part of one iteration.
   *
   * @param zoneTotals before the iteration
   * @param slackTerm see {@link Certifier}
   */
  record Prices(
      List<long[]> zoneTotals,
      List<ZoneSignal> zoneSignals,
      GridPenalty penalty,
      BigInteger slackTerm) {}

  private final Grid grid;

  private final int agentCount;
  private final int slotCount;
  private final List<int[]> paths;
  private final List<NodePricer> nodes;
  private final double maxNodeWeightSum;

  private final ZoneDamping damping;

  /** An amendment for a cap on the city could not commit it after a node's shortfall has risen. */
  private final boolean keepsShortfall;

  GridPricer(SearchContext context, int slotCount, List<NodePricer.State> saved) {
    grid = context.grid();
    Objective objective = context.settings().objective();
    agentCount = objective.weights().agentCount();
    keepsShortfall = context.effort() == Effort.INCREMENTAL && !objective.limits().isEmpty();
    this.slotCount = slotCount;
    paths = IntStream.range(0, grid.getZoneCount()).mapToObj(grid::findPath).toList();
    maxNodeWeightSum =
        Certifier.computeMaxZoneWeightSum(agentCount)
            / Math.max(1, paths.stream().mapToInt(path -> path.length).max().orElseThrow());
    damping = new ZoneDamping(grid, context.effort());
    nodes =
        mapNodes(
            node ->
                new NodePricer(
                    grid.nodes().get(node),
                    slotCount,
                    saved.isEmpty() ? NodePricer.State.INITIAL : saved.get(node)));
  }

  List<NodePricer.State> getState() {
    return nodes.stream().map(NodePricer::getState).toList();
  }

  /** With {@code repeatsBestBound}, the bound has the prices of {@link #retainBoundPrices}. */
  Prices computePrices(
      Signal signal, double rigidity, List<long[]> zoneTotals, boolean repeatsBestBound) {
    List<long[]> totals = grid.computeNodeTotals(zoneTotals);
    List<double[]> watts = totals.stream().map(Vectors::convertWatts).toList();
    double homeWatts =
        zoneTotals.stream().mapToDouble(GridPricer::computeMeanMagnitude).sum() / agentCount;
    List<NodeGains> gains =
        mapNodes(
            node ->
                NodeGains.create(
                    signal,
                    rigidity,
                    nodes.get(node).findOpenShortfall(totals.get(node)),
                    computeMeanMagnitude(totals.get(node)),
                    homeWatts));
    List<NodePenalty> penalties =
        mapNodes(
            node ->
                nodes
                    .get(node)
                    .createPenalty(
                        keepsShortfall
                            ? gains.get(node).withMaxViolationPrice()
                            : gains.get(node)));
    List<double[]> prices = mapNodes(node -> penalties.get(node).computePrices(watts.get(node)));
    List<int[]> weights =
        mapNodes(
            node ->
                signal.boundWeights().length == 0
                    ? new int[slotCount]
                    : Certifier.createNodeWeights(
                        nodes.get(node).getBoundPrices(repeatsBestBound), maxNodeWeightSum));
    List<ZoneSignal> zoneSignals =
        IntStream.range(0, paths.size())
            .mapToObj(zone -> sumPath(zone, prices, weights, gains))
            .toList();
    return new Prices(
        zoneTotals.stream().map(long[]::clone).toList(),
        zoneSignals,
        new GridPenalty(paths, zoneSignals, penalties, watts),
        Certifier.computeSlackTerm(grid, weights, totals));
  }

  /** Keeps the prices of the latest bound, which is the best so far. */
  void retainBoundPrices() {
    nodes.forEach(NodePricer::retainBoundPrices);
  }

  void update(Prices sent, IterationOutcome outcome) {
    List<long[]> totals = grid.computeNodeTotals(outcome.zoneTotals());

    for (int node = 0; node < nodes.size(); node++) {
      nodes
          .get(node)
          .update(sent.penalty().getNode(node), totals.get(node), outcome.computeAttendance());
    }
    damping.updateFactors(sent.zoneSignals(), sent.zoneTotals(), outcome);
  }

  private static double computeMeanMagnitude(long[] total) {
    return 1 + Arrays.stream(Aggregate.getWatts(total)).map(Math::abs).average().orElseThrow();
  }

  private ZoneSignal sumPath(
      int zone, List<double[]> prices, List<int[]> weights, List<NodeGains> gains) {
    double[] priceSum = new double[slotCount];
    int[] weightSum = new int[slotCount];
    for (int node : paths.get(zone)) {
      Vectors.addScaled(priceSum, 1, prices.get(node));
      Arrays.setAll(weightSum, slot -> weightSum[slot] + weights.get(node)[slot]);
    }
    return new ZoneSignal(
        Vectors.compactVector(priceSum),
        Arrays.stream(weightSum).allMatch(weight -> weight == 0) ? new int[0] : weightSum,
        (float) damping.getFactor(zone),
        (float)
            Arrays.stream(paths.get(zone))
                .mapToDouble(node -> gains.get(node).amplitudeGain())
                .min()
                .orElse(0));
  }

  private <T> List<T> mapNodes(IntFunction<T> mapper) {
    return IntStream.range(0, grid.nodes().size()).mapToObj(mapper).toList();
  }
}
