package org.treeplan.testkit.field;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.Population;

/**
 * Scores a run by what the homes are told to do, so that a home that waits or is left out earns
 * nothing.
 *
 * @param plans the last plans of each home
 * @param isFixed selects the homes that the faults have kept from moving. They are scored, and
 *     fixed in the bound, at their counted load
 * @param grid with the agent ids of a simulation. The bound ignores it
 */
record FieldScore(List<PlanSet> plans, IntPredicate isFixed, GridDefinition grid) {
  private static final double TARGET_GAP = 0.01;

  /**
   * What a run has left behind. Times are in seconds from its start, and loads are indexed by home
   * and slot.
   *
   * @param commitSeconds one per round
   * @param loadRound returns the counted loads of a round
   * @param instructions what each home follows at the cutoff
   */
  record Result(double[] commitSeconds, IntFunction<int[][]> loadRound, int[][] instructions) {}

  /**
   * Time to 1% runs from {@code lastArrivalSeconds}, and is omitted if that is empty. Throws if a
   * connected home's instruction is none of its last plans.
   */
  Map<String, Number> computeFigures(Result result, OptionalDouble lastArrivalSeconds) {
    double[] commitSeconds = result.commitSeconds();
    int[][] last = result.loadRound().apply(commitSeconds.length - 1);
    int[] invalid = findFreeAgents(agent -> !isCandidate(agent, result.instructions()[agent]));
    if (invalid.length > 0) {
      throw new IllegalStateException(
          "the instructions of %s homes (first: %s) are none of their last plans"
              .formatted(invalid.length, invalid[0]));
    }
    double bound = computeBound(streamAgents(), last);
    long defaultPeak = computePeak(agent -> FieldConditions.getDefaultWatts(plans.get(agent)));
    ToDoubleFunction<IntFunction<int[]>> computeGap =
        loads -> (computePeak(loads) - bound) / (defaultPeak - bound);
    double gap =
        computeGap.applyAsDouble(
            agent -> isFixed.test(agent) ? last[agent] : result.instructions()[agent]);
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("gap_percent", (float) (100 * gap));
    figures.put(
        "committed_gap_percent", (float) (100 * computeGap.applyAsDouble(agent -> last[agent])));
    if (gap <= TARGET_GAP && lastArrivalSeconds.isPresent()) {

      figures.put(
          "time_to_1_percent_s",
          computeTimeToTarget(
              commitSeconds,
              Math.max(commitSeconds[0], lastArrivalSeconds.getAsDouble()),
              number -> {
                int[][] round = result.loadRound().apply(number);
                return computeGap.applyAsDouble(
                        agent ->
                            predictInstruction(
                                agent, round[agent], last[agent], result.instructions()[agent]))
                    <= TARGET_GAP;
              }));
    }
    figures.put(
        "not_counted_exactly",
        findFreeAgents(agent -> !Arrays.equals(last[agent], result.instructions()[agent])).length);
    if (!grid.nodes().isEmpty()) {
      List<Integer> overloaded =
          findOverloadedNodes(
              agent -> isFixed.test(agent) ? last[agent] : result.instructions()[agent]);
      figures.put("overloaded_nodes", overloaded.size());
      figures.put("committed_overloaded_nodes", findOverloadedNodes(agent -> last[agent]).size());
      figures.put(
          "infeasible_nodes", overloaded.stream().filter(node -> isInfeasible(node, last)).count());
    }
    figures.put("bound_watts", (long) bound);
    figures.put("committed_peak_watts", computePeak(agent -> last[agent]));
    figures.put("followed_peak_watts", computePeak(agent -> result.instructions()[agent]));
    figures.put("round_0_s", (float) commitSeconds[0]);
    figures.put("last_round_s", (float) commitSeconds[commitSeconds.length - 1]);
    return figures;
  }

  /** Takes the number of polls that each home has answered. */
  Map<String, Number> summarizePolls(int[] pollCounts) {
    int[] sorted =
        Arrays.stream(findFreeAgents(agent -> true))
            .map(agent -> pollCounts[agent])
            .sorted()
            .toArray();
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("polls_mean", (float) Arrays.stream(sorted).average().orElseThrow());
    figures.put("polls_p95", sorted[sorted.length * 95 / 100]);
    return figures;
  }

  /**
   * Bisects, because loading a round queries every home. Where the gap rises, the result can only
   * be too late.
   */
  private static float computeTimeToTarget(
      double[] commitSeconds, double originSeconds, IntPredicate isWithinTarget) {
    int low =
        (int) Arrays.stream(commitSeconds).filter(seconds -> seconds <= originSeconds).count() - 1;
    int high = commitSeconds.length - 1;
    while (low < high) {
      int middle = (low + high) / 2;
      if (isWithinTarget.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return (float) Math.max(0, commitSeconds[high] - originSeconds);
  }

  /**
   * Hosts keep no instruction of an earlier round. A home that waits is scored at its default plan,
   * or at its final instruction if it waits until the end.
   */
  private int[] predictInstruction(
      int agent, int[] countedWatts, int[] lastCountedWatts, int[] finalInstruction) {
    if (isFixed.test(agent) || isCandidate(agent, countedWatts)) {
      return countedWatts;
    }
    return Arrays.equals(countedWatts, lastCountedWatts)
        ? finalInstruction
        : FieldConditions.getDefaultWatts(plans.get(agent));
  }

  private boolean isCandidate(int agent, int[] watts) {
    return Arrays.stream(Workload.listWatts(plans.get(agent)))
        .anyMatch(plan -> Arrays.equals(plan, watts));
  }

  private int[] findFreeAgents(IntPredicate condition) {
    return streamAgents().filter(isFixed.negate().and(condition)).toArray();
  }

  private long computePeak(IntFunction<int[]> wattsByAgent) {
    long[] total = new long[plans.get(0).getSlotCount()];
    streamAgents()
        .mapToObj(wattsByAgent)
        .forEach(watts -> Arrays.setAll(total, slot -> total[slot] + watts[slot]));
    return Arrays.stream(total).max().orElseThrow();
  }

  /** Returns a bound on the peak of {@code agents}, with the fixed ones at {@code counted}. */
  private double computeBound(IntStream agents, int[][] counted) {
    return PeakBound.computeBound(
        agents
            .mapToObj(
                agent ->
                    isFixed.test(agent)
                        ? new int[][] {counted[agent]}
                        : Workload.listWatts(plans.get(agent)))
            .toList());
  }

  private boolean isInfeasible(int node, int[][] counted) {
    return computeBound(streamAgentsBelow(node), counted)
        > grid.listNodes().get(node).importLimitWatts();
  }

  private IntStream streamAgentsBelow(int node) {
    Grid tree = createTree();
    Set<String> ids =
        IntStream.range(0, tree.getZoneCount())
            .filter(zone -> Arrays.stream(tree.findPath(zone)).anyMatch(above -> above == node))
            .boxed()
            .flatMap(zone -> grid.nodes().get(zone).agentIds().stream())
            .collect(Collectors.toSet());
    return streamAgents().filter(agent -> ids.contains(Population.formatAgentId(agent)));
  }

  private List<Integer> findOverloadedNodes(IntFunction<int[]> wattsByAgent) {
    Map<String, Integer> agentsById =
        streamAgents().boxed().collect(Collectors.toMap(Population::formatAgentId, agent -> agent));
    List<long[]> totals = new ArrayList<>();
    for (GridDefinition.Entry node : grid.nodes()) {
      long[] total = new long[Aggregate.getWidth(plans.get(0).getSlotCount())];
      for (String id : node.agentIds()) {
        int[] watts = wattsByAgent.apply(Objects.requireNonNull(agentsById.get(id)));
        IntStream.range(0, watts.length).forEach(slot -> total[slot] += watts[slot]);
      }
      totals.add(total);
    }
    return createTree().findViolations(totals, 0).stream().map(Grid.Violation::nodeIndex).toList();
  }

  /** Returns the grid in which each node is a zone. */
  private Grid createTree() {
    return new Grid(grid.listNodes(), IntStream.range(0, grid.nodes().size()).boxed().toList());
  }

  private IntStream streamAgents() {
    return IntStream.range(0, plans.size());
  }
}
