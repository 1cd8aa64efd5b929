package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;

/**
 * The loads at which each agent could be counted, and a central local search over them that shares
 * no code with the product's search.
 *
 * @param options indexed by agent, option and slot. Option 0 is the agent's present load
 */
public record SelectionSpace(List<int[][]> options) {
  private static final int MAX_PASS_COUNT = 40;

  /** Returns the options before any run, over {@code slotCount} slots. */
  public static SelectionSpace createForPlans(
      List<PlanSet> plans, int daySlotCount, int slotCount) {
    return new SelectionSpace(
        plans.stream()
            .map(
                set ->
                    IntStream.concat(
                            IntStream.of(set.getDefaultIndex()),
                            IntStream.range(0, set.getPlanCount()))
                        .distinct()
                        .mapToObj(index -> extendPlan(set.getWatts(index), daySlotCount, slotCount))
                        .toArray(int[][]::new))
            .toList());
  }

  /**
   * Returns the options after the latest round of {@code run}. An agent that {@code canMove} and
   * does not wait may take each candidate that changes none of the first {@code frozenSlotCount}
   * slots.
   */
  public static SelectionSpace createForResult(
      RunTruth run, int frozenSlotCount, IntPredicate canMove) {
    return new SelectionSpace(
        IntStream.range(0, run.getAgentCount())
            .mapToObj(
                agent ->
                    Stream.concat(
                            Stream.of(run.getCountedPlan(agent).getWatts()),
                            canMove.test(agent)
                                ? streamAlternatives(run, agent, frozenSlotCount)
                                : Stream.empty())
                        .toArray(int[][]::new))
            .toList());
  }

  public int getSlotCount() {
    return options.get(0)[0].length;
  }

  /** Returns the present total of the agents that {@code includesAgent} selects. */
  public long[] computeTotal(IntPredicate includesAgent) {
    long[] total = new long[getSlotCount()];
    IntStream.range(0, options.size())
        .filter(includesAgent)
        .forEach(agent -> Arrays.setAll(total, slot -> total[slot] + options.get(agent)[0][slot]));
    return total;
  }

  /** Returns whether the local search finds a selection that meets all {@code limits}. */
  boolean canMeet(List<GroupLimit> limits) {
    List<long[]> totals = minimizeShortfall(limits);
    return IntStream.range(0, limits.size())
        .allMatch(index -> limits.get(index).streamShortfalls(totals.get(index)).sum() == 0);
  }

  /**
   * Returns the total of each of {@code limits} under one selection, in which no single agent
   * lowers the sum of the squared shortfalls, or after {@link #MAX_PASS_COUNT} passes.
   */
  public List<long[]> minimizeShortfall(List<GroupLimit> limits) {
    List<long[]> totals =
        limits.stream().map(limit -> computeTotal(limit.includesAgent())).toList();
    int[] selected = new int[options.size()];
    boolean hasChanged = true;
    for (int pass = 0; hasChanged && pass < MAX_PASS_COUNT; pass++) {
      hasChanged = false;
      for (int agent = 0; agent < selected.length; agent++) {
        int previous = selected[agent];
        selected[agent] = moveAgent(agent, previous, limits, totals);
        hasChanged |= selected[agent] != previous;
      }
    }
    return totals;
  }

  /** Returns the best option of {@code agent}, and applies the change to {@code totals}. */
  private int moveAgent(int agent, int current, List<GroupLimit> limits, List<long[]> totals) {
    int[][] watts = options.get(agent);
    int[] limitIndexes =
        IntStream.range(0, limits.size())
            .filter(index -> limits.get(index).includesAgent().test(agent))
            .toArray();
    double[] costs = new double[watts.length];
    for (int index : limitIndexes) {
      GroupLimit limit = limits.get(index);
      long[] total = totals.get(index);
      for (int option = 0; option < watts.length; option++) {
        for (int slot = 0; slot < total.length; slot++) {
          double shortfall =
              (double)
                  limit.computeShortfallWatts(
                      slot, total[slot] - watts[current][slot] + watts[option][slot]);
          costs[option] += shortfall * shortfall;
        }
      }
    }
    int best =
        IntStream.range(0, costs.length)
            .reduce(current, (lowest, option) -> costs[option] < costs[lowest] ? option : lowest);
    for (int index : limitIndexes) {
      long[] total = totals.get(index);
      Arrays.setAll(total, slot -> total[slot] - watts[current][slot] + watts[best][slot]);
    }
    return best;
  }

  private static Stream<int[]> streamAlternatives(RunTruth run, int agent, int frozenSlotCount) {
    Optional<CountedPlan.Candidate> selected = run.findCountedCandidate(agent);
    if (selected.isEmpty()) {
      return Stream.empty();
    }
    int[] counted = run.getCountedPlan(agent).getWatts();
    int daySlotCount = run.getRequest().getDaySlotCount();
    int[] before = extendPlan(selected.get().getWatts(), daySlotCount, counted.length);
    return run.listCandidates(agent).stream()
        .filter(candidate -> !candidate.equals(selected.get()))
        .map(candidate -> extendPlan(candidate.getWatts(), daySlotCount, counted.length))
        .filter(watts -> Arrays.equals(watts, 0, frozenSlotCount, before, 0, frozenSlotCount))
        .map(
            watts ->
                IntStream.range(0, counted.length)
                    .map(slot -> counted[slot] - before[slot] + watts[slot])
                    .toArray());
  }

  /** A plan that ends before the horizon repeats its morning. */
  private static int[] extendPlan(int[] watts, int daySlotCount, int slotCount) {
    return IntStream.range(0, slotCount)
        .map(slot -> watts[slot < watts.length ? slot : slot - daySlotCount])
        .toArray();
  }
}
