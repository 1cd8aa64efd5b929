package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

class RevisionStreamTest {
  private static final int AGENT_COUNT = 200;
  private static final int REVISION_COUNT = 100;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 24, new LinkModel(SECOND / 25, 10_000_000, 0)));
  private final Simulation simulation = cluster.getSimulation();
  private final RunRequest request =
      cluster.createRequest(
          TreeSettings.create(4, 32, 4, 1),
          SearchSettings.create(Objective.of("peak")),
          20 * SECOND,
          200 * SECOND,
          false);

  /** A multiple of a seen plan is not novel, so the update leaves out min_movers homes per part. */
  @ParameterizedTest
  @CsvSource({"100, 0", "0, 8"})
  void countsRevisionsThatRaiseTheOptimumUntilTheGate(int addedWatts, int maxWaitingCount) {
    cluster.submitPlans(request, IntStream.range(0, AGENT_COUNT), 0);
    cluster.openRun(request.withGateClosure(request.startAtMillis() + 80_000), 0);
    simulation.startMachines();
    simulation
        .getEvents()
        .runUntil(
            () ->
                !cluster.getRounds().getRuns().isEmpty()
                    && !cluster.getLatestRun().getRounds().isEmpty(),
            60 * SECOND);
    IntStream.range(0, REVISION_COUNT)
        .forEach(
            agent ->
                simulation
                    .getEvents()
                    .schedule(
                        agent * SECOND / 3,
                        () ->
                            simulation.submitPlans(
                                agent, request.date(), createRevision(agent, addedWatts))));

    cluster.awaitFinalRuns();

    cluster.checkFinalState();
    RunTruth run = cluster.getLatestRun();
    long waitingCount = IntStream.range(0, AGENT_COUNT).filter(run::isWaiting).count();
    assertThat(waitingCount).isLessThanOrEqualTo(maxWaitingCount);
    assertThat(run.getLatestRound().certificate().orElseThrow().waitingCount())
        .isEqualTo(waitingCount);
  }

  /** Returns the agent's plans with 3% and {@code addedWatts} more load in every slot. */
  private PlanSet createRevision(int agent, int addedWatts) {
    PlanSet plans = simulation.getPopulation().generatePlans(agent, 0);
    return new PlanSet(
        IntStream.range(0, plans.getPlanCount())
            .mapToObj(
                index ->
                    Arrays.stream(plans.getWatts(index))
                        .map(watts -> watts * 103 / 100 + addedWatts)
                        .toArray())
            .toArray(int[][]::new),
        new long[plans.getPlanCount()],
        plans.getDefaultIndex());
  }
}
