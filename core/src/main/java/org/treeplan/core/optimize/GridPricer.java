package org.treeplan.core.optimize;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;

/** Combines the prices of all grid nodes into each zone's signal (journal/0220-node-prices.md). */
final class GridPricer {
  /** Multiplies the damping of a priced zone whose proposals were all rejected. */
  private static final double REJECTED_DAMPING_RATIO = 1.5;

  private static final double APPROVED_DAMPING_RATIO = 0.8;

  /** Multiplies the damping of a zone that had too few movers for a proposal. */
  private static final double UNOPENED_DAMPING_RATIO = 0.6;

  private static final double MIN_DAMPING_FACTOR = 1;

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
  private final int slotCount;
  private final List<int[]> paths;
  private final List<NodePricer> nodes;
  private final double maxNodeWeightSum;

  /** Per zone. They are not checkpointed: a few iterations restore them. */
  private final double[] dampingFactors;

  GridPricer(Grid grid, int agentCount, int slotCount, List<NodePricer.State> saved) {
    this.grid = grid;
    this.slotCount = slotCount;
    paths = IntStream.range(0, grid.getZoneCount()).mapToObj(grid::findPath).toList();
    maxNodeWeightSum =
        Certifier.computeMaxZoneWeightSum(agentCount)
            / Math.max(1, paths.stream().mapToInt(path -> path.length).max().orElseThrow());
    dampingFactors = Vectors.createVector(grid.getZoneCount(), zone -> 1);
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
  Prices computePrices(Signal signal, List<long[]> zoneTotals, boolean repeatsBestBound) {
    List<long[]> totals = grid.computeNodeTotals(zoneTotals);
    List<double[]> watts = totals.stream().map(Vectors::convertWatts).toList();
    List<NodePenalty> penalties = createPenalties(signal, zoneTotals);
    List<double[]> prices = mapNodes(node -> penalties.get(node).computePrices(watts.get(node)));
    List<int[]> weights =
        mapNodes(
            node ->
                signal.boundWeights().length == 0
                    ? new int[slotCount]
                    : Certifier.createNodeWeights(
                        nodes.get(node).getBoundPrices(repeatsBestBound), maxNodeWeightSum));
    List<ZoneSignal> zoneSignals =
        IntStream.range(0, paths.size()).mapToObj(zone -> sumPath(zone, prices, weights)).toList();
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
    updateDamping(sent, outcome);
  }

  /**
   * A zone often has a single proposal, so the root cannot shorten a step that overshoots the
   * zone's limits by approving a part of it.
   */
  private void updateDamping(Prices sent, IterationOutcome outcome) {
    BitSet openedZones = new BitSet();
    Arrays.stream(outcome.proposalZones()).forEach(openedZones::set);
    for (int zone = 0; zone < dampingFactors.length; zone++) {
      boolean isRejected =
          Arrays.equals(sent.zoneTotals().get(zone), outcome.zoneTotals().get(zone));
      double openedRatio = isRejected ? REJECTED_DAMPING_RATIO : APPROVED_DAMPING_RATIO;
      double ratio = openedZones.get(zone) ? openedRatio : UNOPENED_DAMPING_RATIO;
      dampingFactors[zone] =
          sent.zoneSignals().get(zone).prices().length == 0
              ? 1
              : Math.max(MIN_DAMPING_FACTOR, dampingFactors[zone] * ratio);
    }
  }

  private List<NodePenalty> createPenalties(Signal signal, List<long[]> zoneTotals) {
    List<long[]> zoneLoads =
        zoneTotals.stream()
            .map(total -> new long[] {1 + Arrays.stream(total, 0, slotCount).map(Math::abs).sum()})
            .toList();
    List<long[]> nodeLoads = grid.computeNodeTotals(zoneLoads);
    double cityLoad = (double) Aggregate.sum(zoneLoads)[0];
    return mapNodes(
        node ->
            nodes
                .get(node)
                .createPenalty(NodeGains.create(signal, nodeLoads.get(node)[0] / cityLoad)));
  }

  private ZoneSignal sumPath(int zone, List<double[]> prices, List<int[]> weights) {
    double[] priceSum = new double[slotCount];
    int[] weightSum = new int[slotCount];
    for (int node : paths.get(zone)) {
      Vectors.addScaled(priceSum, 1, prices.get(node));
      Arrays.setAll(weightSum, slot -> weightSum[slot] + weights.get(node)[slot]);
    }
    return new ZoneSignal(
        Vectors.compactVector(priceSum),
        Arrays.stream(weightSum).allMatch(weight -> weight == 0) ? new int[0] : weightSum,
        (float) dampingFactors[zone]);
  }

  private <T> List<T> mapNodes(IntFunction<T> mapper) {
    return IntStream.range(0, grid.nodes().size()).mapToObj(mapper).toList();
  }
}
