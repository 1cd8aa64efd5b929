package org.treeplan.testkit.simulation.command;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.SimulatedLog;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/** The quality and timing of a finished run. */
final class RunFigures {
  private static final double TARGET_GAP = 0.01;

  private RunFigures() {}

  /**
   * Computes the figures of the latest run. Agents that are offline at the end are fixed in the
   * bound.
   */
  static Map<String, Number> computeFigures(CheckedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RunTruth run = cluster.getLatestRun();
    Round last = run.getLatestRound();
    List<int[][]> options = new ArrayList<>();
    long[] defaultTotal = new long[last.total().length];
    for (int agent = 0; agent < last.agentCount(); agent++) {
      PlanSet plans =
          simulation
              .getPopulation()
              .getSubmittedPlans()
              .getVersions(agent, run.getRequest().date())
              .get(0);
      plans.addTo(defaultTotal, plans.getDefaultIndex(), 1);
      options.add(
          simulation.getAgentFaults().getDelayNanos(agent) == AgentFaults.OFFLINE
              ? new int[][] {run.getWatts(last.number(), agent)}
              : IntStream.range(0, plans.getPlanCount())
                  .mapToObj(plans::getWatts)
                  .toArray(int[][]::new));
    }
    double bound = PeakBound.computeBound(options);
    Function<Round, Double> toGap =
        round ->
            (Aggregate.getPeakWatts(round.total()) - bound)
                / (Aggregate.getPeakWatts(defaultTotal) - bound);
    LedgerState state = simulation.getLog().getCommittedState();
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("round_0_at_ms", run.getRounds().get(0).commitNanos() / EventQueue.MILLISECOND);
    run.getRounds().stream()
        .map(RunTruth.CommittedRound::round)
        .filter(round -> toGap.apply(round) <= TARGET_GAP)
        .findFirst()
        .ifPresent(
            round -> {
              figures.put("time_to_1_percent_ms", round.elapsedMillis());
              figures.put("iterations_to_1_percent", round.iteration());
            });
    figures.put("final_gap_percent", (float) (100 * toGap.apply(last)));
    figures.put("iteration_count", last.iteration());
    figures.put("epoch_count", state.getRun(run.getId()).epoch());
    figures.put("unjoined_at_round_0", run.getRounds().get(0).round().standardProfileCount());
    figures.put("unjoined_at_end", last.standardProfileCount());
    figures.put("snapshot_bytes", SimulatedLog.encodeSnapshot(state).length);
    return figures;
  }
}
