package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.scenario.StressGrid.FEEDER_ZONE;
import static org.treeplan.testkit.simulation.scenario.StressGrid.ZONE_COUNT;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;
import org.treeplan.testkit.simulation.scenario.StressGrid;

/** The cluster's checkers verify every zone's total, and the audit every sum that can be opened. */
class GridRunTest {
  private static final int AGENT_COUNT = 450;
  private static final int SLOT_COUNT = 48;
  private static final double HEADROOM = 0.15;
  private static final Objective PEAK = Objective.of("peak");

  private final CheckedCluster cluster =
      new CheckedCluster(
          1, new ClusterShape(AGENT_COUNT, 8, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);

  @Test
  void meetsNestedLimitsUnderStandardFaults() {
    RunRequest request = createRequest(false);
    NamedScenarios.addRoleFaults(cluster, request);

    RunTruth run = executeFirstRun(request, HEADROOM, agent -> true);

    assertThat(findViolations(run, run.getRounds().get(0).round())).hasSize(2);
    assertThat(findViolations(run, run.getLatestRound())).isEmpty();
    assertThat(run.getLatestRound().certificate()).isPresent();
  }

  @Test
  void pollsOnlyTheLateAgentsOfAZoneForOneUpdate() {
    IntPredicate isLate = agent -> agent % ZONE_COUNT == FEEDER_ZONE && agent < 90;
    List<Integer> polledAgents = new ArrayList<>();
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.RelayPoll relayed
                && relayed.poll().kind() == IterationKind.UPDATE
                && relayed.poll().hasRounds()) {
              relayed
                  .cohorts()
                  .forEach(cohort -> Arrays.stream(cohort.agents()).forEach(polledAgents::add));
            }
          }
        });

    executeWithLateAgents(isLate);

    assertThat(polledAgents)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, AGENT_COUNT).filter(isLate).boxed().toList());
  }

  @Test
  void admitsZoneThatHadTooFewJoinsForRoundZero() {
    RunTruth run = executeWithLateAgents(agent -> agent % ZONE_COUNT == FEEDER_ZONE && agent > 9);

    assertThat(run.getRounds().get(0).round().standardProfileCount())
        .isEqualTo(AGENT_COUNT / ZONE_COUNT);
  }

  @Test
  void amendmentMeetsLoweredLimits() {
    executeFirstRun(createRequest(true), 9, agent -> true);
    cluster.setGrid(StressGrid.createDefinition(simulation, HEADROOM));

    RunTruth amendment =
        executeRun(
            createRequest(true, SearchSettings.DEFAULT_MAX_ITERATIONS)
                .withAmendment(Amendment.REQUESTED)
                .withFrozenSlotCount(2));

    assertThat(findViolations(amendment, amendment.getRounds().get(0).round())).isNotEmpty();
    assertThat(findViolations(amendment, amendment.getLatestRound())).isEmpty();
  }

  @Test
  void meetsLimitsWithLookaheadThatOnlyOneZoneCanHide() {
    RunRequest request = createRequest(true).withLookahead(8, PEAK);
    IntPredicate isLong = agent -> agent == 0 || (agent % ZONE_COUNT == FEEDER_ZONE && agent < 90);
    PlanSet longPlans =
        new PlanSet(new int[][] {IntStream.range(0, SLOT_COUNT + 8).toArray()}, new long[1], 0);
    IntStream.range(0, AGENT_COUNT)
        .filter(isLong)
        .forEach(agent -> simulation.submitPlans(agent, request.date(), longPlans));

    RunTruth run = executeFirstRun(request, HEADROOM, isLong.negate());

    assertThat(run.getRounds().get(0).round().standardProfileCount()).isZero();
    assertThat(run.getCountedPlan(0).getWatts())
        .startsWith(IntStream.range(0, SLOT_COUNT).toArray())
        .endsWith(IntStream.range(0, 8).toArray());

    assertThat(Aggregate.getSlotCount(run.getLatestRound().total())).isEqualTo(SLOT_COUNT + 8);
    assertThat(findViolations(run, run.getLatestRound())).isEmpty();
  }

  private RunTruth executeWithLateAgents(IntPredicate isLate) {
    RunRequest request = createRequest(false);
    simulation.getEvents().schedule(30 * SECOND, () -> submitPlans(request, isLate));
    RunTruth run = executeFirstRun(request, HEADROOM, isLate.negate());
    assertThat(run.getLatestRound().standardProfileCount()).isZero();
    assertThat(findViolations(run, run.getLatestRound())).isEmpty();
    return run;
  }

  @Test
  void sendsNoHomeTheIdOrTheCapOfANode() {
    List<String> leakingMessages = new ArrayList<>();
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (Peers.isHost(to)
                && new String(bytes, StandardCharsets.ISO_8859_1).contains("feeder")) {
              leakingMessages.add(message.getClass().getSimpleName());
            }
          }
        });
    List<NodeCap> caps = List.of(new NodeCap("feeder", 0, new long[] {9_000_000}));

    executeFirstRun(
        createRequest(true, 2).withTerms(RunTerms.DEFAULT.withCaps(Optional.empty(), caps)),
        9,
        agent -> true);

    assertThat(leakingMessages).isEmpty();
  }

  private RunTruth executeFirstRun(RunRequest request, double headroom, IntPredicate hasPlans) {
    cluster.setGrid(StressGrid.createDefinition(simulation, headroom));
    submitPlans(request, hasPlans);
    simulation.startMachines();
    return executeRun(request);
  }

  private RunTruth executeRun(RunRequest request) {
    cluster.openRun(request, 0);
    cluster.awaitFinalRuns();
    cluster.checkFinalState();
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
    assertThat(cluster.getLatestRun().getLatestRound().listZoneTotals()).hasSize(ZONE_COUNT);
    return cluster.getLatestRun();
  }

  private void submitPlans(RunRequest request, IntPredicate hasPlans) {
    cluster.submitPlans(request, IntStream.range(0, AGENT_COUNT).filter(hasPlans), 0);
  }

  private RunRequest createRequest(boolean finalizeWhenConverged) {
    return createRequest(finalizeWhenConverged, 40);
  }

  private RunRequest createRequest(boolean finalizeWhenConverged, int maxIterations) {
    return cluster.createRequest(
        TreeSettings.create(3, 75, 8, 1),
        new SearchSettings(PEAK, maxIterations, true),
        10 * SECOND,
        90 * SECOND,
        finalizeWhenConverged);
  }

  private static List<Grid.Violation> findViolations(RunTruth run, Round round) {
    return run.getSpec()
        .getGrid()
        .findViolations(
            round.listZoneTotals(), run.getRequest().search().objective().frozenSlotCount());
  }
}
