package org.treeplan.testkit.simulation;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/** One simulated run of given plans with the default settings. It starts after 20 s. */
final class WorkloadRun {
  static final long START_NANOS = 20 * SECOND;

  final Simulation simulation;
  private final List<PlanSet> plans;
  private final CheckedCluster cluster;
  private final RunRequest request;

  /** {@code declarationFactors} scales the energy of each agent's default plan. */
  WorkloadRun(List<PlanSet> plans, int hostCount, IntToDoubleFunction declarationFactors) {
    this.plans = plans;
    simulation =
        new Simulation(
            1,
            new ClusterShape(
                plans.size(), hostCount, 0, 3, HomeGenerator.SLOT_COUNT, LinkModel.DATA_CENTER),
            Optional.of(
                agent ->
                    Math.round(
                        declarationFactors.applyAsDouble(agent)
                            * 24
                            * Arrays.stream(plans.get(agent).getWatts(0))
                                .average()
                                .orElseThrow())));
    cluster = new CheckedCluster(simulation);
    request =
        cluster
            .createRequest(
                TreeSettings.create(
                    TreeSettings.DEFAULT_FANOUT,
                    TreeSettings.DEFAULT_COHORT_SIZE,
                    TreeSettings.DEFAULT_MIN_MOVERS,
                    1),
                SearchSettings.create(Objective.of("peak")),
                START_NANOS,
                120 * SECOND,
                false)
            .withFixedStart();
  }

  static List<PlanSet> generateHomes(int count) {
    return IntStream.range(0, count)
        .mapToObj(agent -> HomeGenerator.generateHome(1, agent))
        .toList();
  }

  /** Returns {@code home} with other power values for each plan index. */
  static PlanSet replaceWatts(PlanSet home, IntFunction<int[]> wattsByPlan, Optional<Double> beta) {
    return new PlanSet(
        IntStream.range(0, home.getPlanCount()).mapToObj(wattsByPlan).toArray(int[][]::new),
        IntStream.range(0, home.getPlanCount()).mapToLong(home::getLocalCost).toArray(),
        0,
        beta);
  }

  /** Runs until the final entry. The first {@code lateCount} agents submit 20 s after the start. */
  RunTruth executeRun(int lateCount) {
    submitPlans(IntStream.range(lateCount, plans.size()));
    simulation
        .getEvents()
        .schedule(START_NANOS + 20 * SECOND, () -> submitPlans(IntStream.range(0, lateCount)));
    cluster.openRun(request, 0);
    simulation.startMachines();
    cluster.awaitFinalRuns();
    cluster.checkFinalState();
    return cluster.getLatestRun();
  }

  long computeDefaultPeakWatts() {
    return IntStream.range(0, HomeGenerator.SLOT_COUNT)
        .mapToLong(slot -> plans.stream().mapToLong(home -> home.getWatts(0)[slot]).sum())
        .max()
        .orElseThrow();
  }

  private void submitPlans(IntStream agents) {
    agents.forEach(agent -> simulation.submitPlans(agent, request.date(), plans.get(agent)));
  }
}
