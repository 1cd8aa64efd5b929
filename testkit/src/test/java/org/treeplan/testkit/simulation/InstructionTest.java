package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.AgentFaultTable.PERMANENT_NANOS;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.Instruction.Source;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Amendment;

class InstructionTest {
  private static final int AGENT = 7;

  private TestRun run = TestRun.createForHomes(1);

  @Test
  void everyHomeKeepsItsFinalSelectionWithoutTheLedger() {
    run.openRun();
    assertThat(findRound(AGENT)).isEmpty();
    run.waitUntil(run.getTruth()::isFinal);

    run.simulation.getReplicas().forEach(replica -> replica.crashFor(PERMANENT_NANOS));
    run.simulation.getHosts().forEach(host -> host.crashFor(SECOND));
    run.runForSeconds(5);

    IntStream.range(0, TestRun.AGENT_COUNT).forEach(this::assertFollowsCountedPlan);
  }

  @Test
  void homesThatLosePowerWhileTheSearchIsIdleFollowTheirCountedPlans() {
    run.openRun().runForSeconds(80);

    IntStream.range(0, 40).forEach(agent -> run.getHost(agent).crashFor(PERMANENT_NANOS));
    run.cluster.submitPlans(run.request, IntStream.range(100, 140), 1);
    run.waitUntil(run.getTruth()::isFinal);

    IntStream.range(0, 40).forEach(this::assertFollowsCountedPlan);
  }

  @Test
  void homesThatAreCutOffAfterAPollFollowACommittedRound() {
    run.openRun().waitUntil(() -> run.getTruth().getRounds().size() > 2);

    run.simulation
        .getNetwork()
        .addFilter((from, to, message) -> from >= 0 && from < 20, PERMANENT_NANOS);
    run.waitUntil(run.getTruth()::isFinal);

    IntStream.range(0, 20).forEach(this::assertFollowsCommittedRound);
    assertThat(IntStream.range(0, 20))
        .anyMatch(agent -> getInstruction(agent).plan().planIndex() != 0);
  }

  @ParameterizedTest
  @CsvSource({"240, 1, 20", "240, 2, 20", "240, 1, 400", "240, 2, 400", "4, 1, 400", "4, 2, 400"})
  void homesFollowACommittedRoundIfAllReplicasAreDownPastTheCutoff(
      int hostCount, int roundCount, int maxIterationCount) {
    run = new TestRun(1, hostCount, false, maxIterationCount);
    int[] polledRounds = new int[TestRun.AGENT_COUNT];
    run.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              recordPolledRounds(message, polledRounds);
              return false;
            },
            PERMANENT_NANOS);
    run.openRun().waitUntil(() -> run.getTruth().getRounds().size() > roundCount);
    run.runForSeconds(1);
    int[] minRounds = polledRounds.clone();
    run.runForSeconds(1);

    run.simulation.getReplicas().forEach(replica -> replica.crashFor(PERMANENT_NANOS));
    run.runForSeconds(150);

    IntStream.range(0, TestRun.AGENT_COUNT).forEach(this::assertFollowsCommittedRound);
    assertThat(IntStream.range(0, TestRun.AGENT_COUNT))
        .allMatch(agent -> minRounds[agent] > 0 && getRoundNumber(agent) >= minRounds[agent]);
  }

  /** No poll has the last round of a search that has stopped, so the hosts must fetch it. */
  @ParameterizedTest
  @ValueSource(ints = {240, 4})
  void homesFollowTheLastRoundOfAStoppedSearchIfAllReplicasAreDownPastTheCutoff(int hostCount) {
    run = new TestRun(1, hostCount, false);
    run.openRun().waitUntil(() -> run.getTruth().getRounds().size() > 1);
    int roundCount;
    do {
      roundCount = run.getTruth().getRounds().size();
      run.runForSeconds(5);
    } while (run.getTruth().getRounds().size() > roundCount);
    assertThat(run.getTruth().isFinal()).isFalse();

    run.simulation.getReplicas().forEach(replica -> replica.crashFor(PERMANENT_NANOS));
    run.runForSeconds(150);

    IntStream.range(0, TestRun.AGENT_COUNT).forEach(this::assertFollowsCommittedRound);
    assertThat(IntStream.range(0, TestRun.AGENT_COUNT).map(this::getRoundNumber))
        .containsOnly(roundCount - 1);
  }

  private static void recordPolledRounds(Message message, int[] roundsByAgent) {
    if (message instanceof Message.HostPoll poll) {
      for (CohortPoll cohort : poll.cohorts()) {
        for (int agent : cohort.agents()) {
          roundsByAgent[agent] = cohort.committed().map(CommittedTokens::round).orElse(0);
        }
      }
    }
  }

  @Test
  void onlyAHomeWithoutACommittedPlanGetsARecommendation() {
    run.simulation.getPopulation().setMinMoversFloor(0, 1000);
    // Agent 1 gets its first plans during the search, and agent 2 revises after it.
    run.openRun().getHost(1).getDisk().dropVersions(1);
    run.waitUntil(() -> !run.getTruth().getRounds().isEmpty());
    run.cluster.submitPlans(run.request, IntStream.of(1), 1);

    run.waitUntil(run.getTruth()::isFinal);
    run.cluster.submitPlans(run.request, IntStream.of(2), 1);

    assertThat(IntStream.range(0, 3).mapToObj(agent -> getInstruction(agent).source()))
        .containsExactly(Source.RECOMMENDATION, Source.RECOMMENDATION, Source.NEAREST);
    assertThat(getInstruction(1).countedAs()).isEqualTo(Selection.Kind.STANDARD_PROFILE);
    assertThat(getInstruction(0).countedAs()).isEqualTo(Selection.Kind.STANDARD_PROFILE);
    assertThat(getInstruction(1).plan().plans())
        .contains(run.getHost(1).getDisk().getVersions(1, run.request.date()).get(0));
  }

  @Test
  void anOptOutAtTheCommittedDefaultPlanIsASelection() {
    run.openRun().waitUntil(run.getTruth()::isFinal);
    int agent =
        IntStream.range(0, TestRun.AGENT_COUNT)
            .filter(other -> getInstruction(other).plan().planIndex() == 0)
            .findFirst()
            .orElseThrow();

    run.simulation.submitPlans(
        agent,
        run.request.date(),
        new PlanSet(new int[][] {run.getCountedWatts(agent)}, new long[1], 0));

    assertFollowsCountedPlan(agent);
  }

  @Test
  void aRemovedAgentOfASharedHostAnswersNoPoll() {
    run = new TestRun(1, 4, false).openRun();
    run.runForSeconds(5);

    var unused =
        run.simulation
            .getLog()
            .findLeader()
            .orElseThrow()
            .getLedger()
            .execute(new Command.Administer(new RegistryCommand.RemoveAgent(AGENT)));
    run.runForSeconds(10);

    assertThat(
            IntStream.range(0, TestRun.AGENT_COUNT).filter(run.getHost(AGENT).getNode()::isRemoved))
        .containsExactly(AGENT);
    run.waitUntil(run.getTruth()::isFinal);
    assertThat(run.getTruth().getLatestRound().standardProfileCount()).isOne();
  }

  @Test
  void aLargeSiteTakesPartOnlyIfItsOwnerAccepts() {
    run.simulation.getPopulation().declineExposure(0);
    run.simulation.getPopulation().declineExposure(2);
    run.openRun();
    submitLargePlans(0);
    submitLargePlans(1);
    run.waitUntil(run.getTruth()::isFinal);

    assertThat(run.getTruth().getLatestRound().standardProfileCount()).isEqualTo(1);
    assertThat(getInstruction(0).source()).isEqualTo(Source.RECOMMENDATION);
    assertFollowsCountedPlan(1);
    assertFollowsCountedPlan(2);
  }

  @Test
  void aRepeatRunReplacesTheInstructionOnlyWhenItIsFinal() {
    run.openRun().waitUntil(run.getTruth()::isFinal);
    String firstId = run.getTruth().getId();
    run.cluster.openRun(run.createRequest(false), 0);
    run.runForSeconds(80);
    assertThat(run.getTruth().getRounds()).isNotEmpty();
    assertThat(findRound(AGENT).orElseThrow().runId()).isEqualTo(firstId);

    // Round 0 of a fresh run leaves out a random group.
    int offlineAgent =
        IntStream.range(0, AGENT)
            .filter(agent -> run.getTruth().getCountedPlan(agent).isJoined())
            .findFirst()
            .orElseThrow();
    run.getHost(offlineAgent).crashFor(PERMANENT_NANOS);
    run.waitUntil(run.getTruth()::isFinal);
    run.runForSeconds(2);
    assertThat(findRound(AGENT).orElseThrow().runId()).isEqualTo(run.getTruth().getId());
    run.runForSeconds(12);
    assertThat(findRound(offlineAgent).orElseThrow().runId()).isEqualTo(run.getTruth().getId());
    assertFollowsCountedPlan(offlineAgent);
  }

  @ParameterizedTest
  @CsvSource({"240, false", "240, true", "4, true"})
  void disksThatAreLostAtTheFinalEntryLoseNoSelection(
      int hostCount, boolean finalizeWhenConverged) {
    run = new TestRun(1, hostCount, finalizeWhenConverged);
    // Half of the disks will be old instead of empty.
    run.cluster.submitPlans(run.request, IntStream.range(0, TestRun.AGENT_COUNT / 2), 1);
    run.simulation.getHosts().forEach(host -> host.getDisk().setRequestNumber(2));
    run.openRun().waitUntil(run.getTruth()::isFinal);
    for (SimulatedHost host : run.simulation.getHosts()) {
      host.crashFor(SECOND);
      host.getDisk().setRequestNumber(1);
      host.getDisk().dropVersions(1);
    }
    run.runForSeconds(4);

    assertThat(run.cluster.getQueries().fetchSelections(run.getTruth(), run.simulation.getHosts()))
        .flatExtracting(Selections::selections)
        .extracting(Selection::kind)
        .containsOnly(Selection.Kind.PLAN);
    IntStream.range(0, TestRun.AGENT_COUNT).forEach(this::assertFollowsCountedPlan);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aRestoredSelectionOutlastsAnAmendment(boolean missesBase) {
    // Half of the lost disks will be old instead of empty.
    run.cluster.submitPlans(run.request, IntStream.range(0, 5), 1);
    IntStream.range(0, 10).forEach(agent -> run.getHost(agent).getDisk().setRequestNumber(2));
    run.openRun().waitUntil(run.getTruth()::isFinal);
    String baseId = run.getTruth().getId();
    run.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                missesBase
                    && Math.max(from, to) >= 0
                    && Math.max(from, to) < 10
                    && LedgerTraffic.findRequest(message).orElse(null)
                        instanceof Query.GetTokens query
                    && query
                        .selector()
                        .equals(new Query.RoundSelector(baseId, false, Optional.empty())),
            PERMANENT_NANOS);
    for (int agent = 0; agent < 10; agent++) {
      run.getHost(agent).crashFor(SECOND);
      run.getHost(agent).getDisk().dropVersions(1);
      run.getHost(agent).getDisk().setRequestNumber(1);
    }
    run.runForSeconds(4);

    for (int amendment = 0; amendment < 2; amendment++) {
      run.cluster.openRun(run.createRequest(true).withAmendment(Amendment.REQUESTED), 0);
      run.cluster.awaitFinalRuns();
      run.runForSeconds(60);

      assertThat(findRound(0).orElseThrow().runId())
          .isEqualTo(run.getTruth().getId())
          .isNotEqualTo(baseId);
      IntStream.range(0, 10).forEach(this::assertFollowsCountedPlan);
    }
  }

  @Test
  void aReplacedSecretIgnoresTheBackupOfTheEarlierOne() {
    run.openRun().waitUntil(run.getTruth()::isFinal);
    run.getHost(AGENT).crashFor(SECOND);
    run.getHost(AGENT).getDisk().dropVersions(1);
    run.runForSeconds(4);
    assertFollowsCountedPlan(AGENT);

    assertThat(
            run.getHost(AGENT)
                .findInstruction(
                    run.simulation.getPopulation().createIdentityWithWrongSecret(AGENT),
                    run.request.date()))
        .isEmpty();
  }

  @Test
  void aHostThatSendsNoBackupDelaysTheFinalEntryOnlyByTheTimeout() {
    run = new TestRun(1, 4, true).openRun();
    run.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                from == 0
                    && message instanceof Message.Forwarded forwarded
                    && forwarded.call() instanceof Call.LedgerRequest request
                    && request.request() instanceof Command.StoreBackups,
            PERMANENT_NANOS);

    run.waitUntil(run.getTruth()::isFinal);

    assertThat(run.simulation.getWallClockMillis())
        .isLessThan(run.getTruth().getSpec().getCloseAtMillis());
    assertFollowsCountedPlan(0);
  }

  private void submitLargePlans(int agent) {
    int[][] watts = new int[2][run.request.getSlotCount()];
    Arrays.fill(watts[0], 90_000);
    Arrays.fill(watts[1], 89_000);
    run.simulation.submitPlans(agent, run.request.date(), new PlanSet(watts, new long[2], 0));
  }

  private void assertFollowsCountedPlan(int agent) {
    Instruction instruction = getInstruction(agent);
    assertThat(instruction.source()).as("agent %s", agent).isEqualTo(Source.SELECTION);
    assertThat(instruction.plan().watts())
        .as("agent %s", agent)
        .isEqualTo(run.getCountedWatts(agent));
  }

  private int getRoundNumber(int agent) {
    return findRound(agent).orElseThrow().findRoundNumber(agent).orElseThrow();
  }

  private void assertFollowsCommittedRound(int agent) {
    int round = getRoundNumber(agent);
    assertThat(getInstruction(agent).source()).as("agent %s", agent).isEqualTo(Source.SELECTION);
    assertThat(getInstruction(agent).plan().watts())
        .as("agent %s", agent)
        .isEqualTo(run.getTruth().getWatts(round, agent));
  }

  private Optional<KnownRound> findRound(int agent) {
    return run.getHost(agent)
        .getDisk()
        .getRounds(run.request.date())
        .findInForce(run.simulation.getWallClockMillis());
  }

  private Instruction getInstruction(int agent) {
    return run.getHost(agent)
        .findInstruction(run.simulation.getPopulation().getIdentity(agent), run.request.date())
        .orElseThrow();
  }
}
