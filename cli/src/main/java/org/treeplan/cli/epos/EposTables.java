package org.treeplan.cli.epos;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.ledgerapi.RoundView;

/** Collects runs into the three result tables of I-EPOS, with one row per iteration. */
public final class EposTables {
  public static final List<String> FILE_NAMES =
      List.of("global-cost.csv", "selected-plans.csv", "global-response.csv");

  private final List<double[]> costsByRun = new ArrayList<>();
  private final StringBuilder selections = new StringBuilder();
  private final StringBuilder responses = new StringBuilder();

  /**
   * Adds a run whose cluster is still up. An iteration without a round repeats the previous one.
   */
  public void addRun(SolveResult result, SearchSettings search, double wattsPerUnit) {
    int run = costsByRun.size();
    Objective objective = search.objective();
    if (run == 0) {
      appendRow(
          selections,
          "Run,Iteration",
          result.selections().stream().map(agent -> "agent-" + agent.agentId()));
      appendRow(
          responses,
          "Run,Iteration",
          IntStream.range(0, result.run().slotCount()).mapToObj(slot -> "dim-" + slot));
      if (objective.curve().length > 0 && !objective.name().equals("price")) {
        appendRow(
            responses,
            "-1,-1",
            Arrays.stream(objective.curve()).mapToObj(watts -> watts / wattsPerUnit));
      }
    }
    Map<Integer, RoundView> roundsByIteration = new HashMap<>();
    result
        .rounds()
        .forEach(
            round ->
                roundsByIteration.put(Math.min(round.iteration(), search.maxIterations()), round));
    double[] costs = new double[search.maxIterations() + 1];
    RoundView round = result.rounds().get(0);
    List<HostSelections.AgentEntry> agents = List.of();
    for (int iteration = 0; iteration < costs.length; iteration++) {
      if (roundsByIteration.containsKey(iteration)) {
        round = roundsByIteration.get(iteration);
        agents = result.source().fetchVerifiedSelections(round);
      }
      costs[iteration] = objective.computeGlobalCost(round.totalWatts());
      appendRow(
          selections,
          run + "," + iteration,
          agents.stream().map(agent -> Objects.toString(agent.planIndex(), "")));
      appendRow(
          responses,
          run + "," + iteration,
          Arrays.stream(round.totalWatts()).mapToObj(watts -> watts / wattsPerUnit));
    }
    costsByRun.add(costs);
  }

  /** Returns the content of each file by name. */
  public Map<String, String> formatFiles() {
    StringBuilder table = new StringBuilder();
    appendRow(
        table,
        "Iteration,Mean,Stdev",
        IntStream.range(0, costsByRun.size()).mapToObj(run -> "Run-" + run));
    IntStream.range(0, costsByRun.get(0).length)
        .forEach(
            iteration -> {
              double[] costs = costsByRun.stream().mapToDouble(run -> run[iteration]).toArray();
              double mean = Arrays.stream(costs).average().orElseThrow();
              double variance =
                  Arrays.stream(costs)
                      .map(cost -> (cost - mean) * (cost - mean))
                      .average()
                      .orElseThrow();
              appendRow(
                  table,
                  iteration + "," + mean + "," + Math.sqrt(variance),
                  Arrays.stream(costs).boxed());
            });
    return Map.of(
        FILE_NAMES.get(0),
        table.toString(),
        FILE_NAMES.get(1),
        selections.toString(),
        FILE_NAMES.get(2),
        responses.toString());
  }

  private static void appendRow(StringBuilder table, String leadingCells, Stream<?> cells) {
    table
        .append(leadingCells)
        .append(',')
        .append(CSVFormat.DEFAULT.format(cells.toArray()))
        .append('\n');
  }
}
