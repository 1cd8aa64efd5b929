package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.AgentFaultTable.PERMANENT_NANOS;
import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.scenario.ProtocolStep;
import org.treeplan.testkit.simulation.scenario.Scenario;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** Coincidences that few random seeds draw. All durations are simulated. */
class RareFaultTest {
  private static final int AGENT_COUNT = 160;
  private static final int COHORT_SIZE = 16;
  private static final long START_NANOS = 40 * SECOND;

  private final CheckedCluster cluster =
      new CheckedCluster(1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 24, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();
  private final StepObserver steps = new StepObserver();

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void twoFaultyHoldersDoNotConvictAMember(int holderCount) {
    List<Integer> holders = new ArrayList<>();
    for (int ordinal = 1; ordinal <= 2; ordinal++) {
      steps.addTrigger(
          ordinal,
          matchStep(IterationKind.DRY_RUN, RoleTask.CheckList.class, 1),
          step -> {
            holders.add(step.agent());
            damageResidualsInTurn(step.agent());
          });
    }

    assertThat(executeRun(createRequest(holderCount)).health().faultyAgents())
        .containsAnyOf(holders.get(0), holders.get(1));
  }

  @Test
  void answerWithAnotherAgentsNumberDoesNotConvictThatAgent() {
    int[] pair = {-1, -1};
    observeMessages(
        message -> {
          if (pair[0] < 0
              && message instanceof Message.HostPoll poll
              && poll.poll().kind() == IterationKind.UPDATE
              && poll.cohorts().get(0).agents().length > 1) {
            System.arraycopy(poll.cohorts().get(0).agents(), 0, pair, 0, 2);
            simulation
                .getDeviceFaults()
                .damageOutput(
                    pair[0],
                    output ->
                        output instanceof Message.MemberAnswer answer
                                && answer.iteration() == poll.poll().iteration()
                            ? (Message) RecordField.replaceField(output, ".member.agent", pair[1])
                            : output);
          }
        });

    assertThat(executeRun(createRequest(3)).health().faultyAgents()).doesNotContain(pair[1]);
    assertThat(pair[1]).isPositive();
  }

  /** Only the new holder disagrees with the member, and only in the sums that hold its join. */
  @Test
  void lateJoinerWhoseKeyBreaksBeforeAHolderChangeKeepsNobodyOut() {
    int[] cohort = {-1};
    byte[][] publicKey = new byte[1][];
    observeMessages(
        message -> {
          if (message instanceof Message.MemberAnswer answer && answer.member().agent() == 0) {
            publicKey[0] = answer.member().publicKey();
          } else if (message instanceof Message.HostPoll poll) {
            cohort[0] = cluster.getRounds().getTopology(poll.poll()).getCohort(0);
          }
        });
    steps.addTrigger(
        1,
        step -> matchStep(IterationKind.MOVE, RoleTask.CheckList.class, cohort[0]).test(step),
        step -> {
          simulation.getDeviceFaults().markFaulty(0);
          simulation.getCryptography().damagePrivateKey(publicKey[0]);
          crashAgent(step);
        });
    RunRequest request = createRequest(3);
    cluster.submitPlans(request, IntStream.range(40, AGENT_COUNT), 0);
    simulation
        .getEvents()
        .schedule(
            START_NANOS + 5 * SECOND,
            () -> cluster.submitPlans(request, IntStream.range(0, 40), 0));
    cluster.openRun(request, 0);

    assertThat(awaitFinalStatus().health().faultyAgents()).containsExactly(0);
    assertThat(
            getRounds().stream()
                .map(committed -> committed.round().standardProfileCount())
                .toList())
        .isSortedAccordingTo(Comparator.reverseOrder())
        .startsWith(40)
        .endsWith(1);
  }

  @Test
  void deadHolderOfOneCohortDoesNotDelayRoundZero() {
    steps.addTrigger(
        1, matchStep(IterationKind.UPDATE, RoleTask.CheckList.class, 1), this::crashAgent);

    executeRun(createRequest(3));

    assertThat(getRounds().get(0).commitNanos()).isLessThan(START_NANOS + 2 * SECOND);
    assertThat(getRounds().get(0).round().standardProfileCount()).isEqualTo(COHORT_SIZE);
  }

  @Test
  void holderThatVoidsTheSumOfJoinsIsReplacedBeforeTheNextAttempt() {
    steps.addTrigger(
        1, matchStep(IterationKind.UPDATE, RoleTask.ReleaseMasks.class, 0), this::crashAgent);
    Set<Long> attempts = new HashSet<>();
    observeMessages(
        message -> {
          if (message instanceof Message.RelayPoll relay
              && relay.poll().kind() == IterationKind.UPDATE
              && !relay.poll().hasRounds()) {
            attempts.add(relay.poll().iteration());
          }
        });

    executeRun(createRequest(3));

    assertThat(attempts).hasSize(2);
    assertThat(getRounds().get(0).round().standardProfileCount()).isOne();
  }

  /** The new leader knows no key of the dead holders, so its attempts fail without any wait. */
  @Test
  void roundZeroAfterALeaderChangeAwaitsTheReplacementOfDeadHolders() {
    simulation
        .getEvents()
        .schedule(
            START_NANOS - SECOND / 10,
            () -> {
              simulation.getLog().findLeader().orElseThrow().killFor(5 * SECOND);
              simulation.getHosts().subList(0, 3).forEach(host -> host.killFor(10 * SECOND));
            });

    executeRun(createRequest(3));

    assertThat(getRounds().get(0).round().standardProfileCount()).isEqualTo(3 * AGENT_COUNT / 8);
  }

  /** Their roll calls have no fast answer to compare with. */
  @Test
  void slowHomesThatSubmitLastGetNoRole() {
    RunRequest request = createRequest(3);
    for (int agent = 0; agent < AGENT_COUNT; agent += 5) {
      int slowAgent = agent;
      simulation.getAgentFaults().setPermanentDelay(agent, SECOND / 2);
      simulation
          .getEvents()
          .schedule(
              50 * MILLISECOND * agent,
              () -> cluster.submitPlans(request, IntStream.of(slowAgent), 1));
    }
    List<Integer> slowHolders = new ArrayList<>();
    steps.addTrigger(
        1,
        step -> step.type() == RoleTask.CheckList.class && step.agent() % 5 == 0,
        step -> slowHolders.add(step.agent()));

    executeRun(request);

    assertThat(slowHolders).isEmpty();
    assertThat(getRounds().get(0).round().standardProfileCount()).isZero();
  }

  @Test
  void rootThatPausesInItsFirstMoveIsReplacedWithinASecond() {
    AtomicLong firstMoveNanos = new AtomicLong();
    steps.addTrigger(
        1,
        matchStep(IterationKind.MOVE, Message.RelayPoll.class, 0),
        step -> firstMoveNanos.set(simulation.getEvents().getNanos()));
    steps.addTrigger(
        1,
        matchStep(IterationKind.MOVE, RoleTask.CheckList.class, 0),
        step -> simulation.getAgentFaults().pauseAgent(step.getRoot(), 5 * SECOND));

    assertThat(executeRun(createRequest(3)).epoch()).isEqualTo(2);
    assertThat(getRounds().get(1).commitNanos() - firstMoveNanos.get()).isLessThan(SECOND);
    // The search awaits at most 3 s of silence.
    assertThat(firstMoveNanos.get() - getRounds().get(0).commitNanos()).isLessThan(4 * SECOND);
  }

  @Test
  void briefPauseOfAHostDuringTheReleaseCostsNoCohort() {
    IntStream.range(0, AGENT_COUNT)
        .forEach(agent -> simulation.getAgentFaults().setPermanentDelay(agent, 100 * MILLISECOND));
    steps.addTrigger(
        1,
        matchStep(IterationKind.MOVE, RoleTask.ReleaseMasks.class, 0),
        step ->
            simulation
                .getMachine(simulation.getShape().getHost(step.agent()))
                .pauseFor(40 * MILLISECOND));
    Set<Long> moves = new HashSet<>();
    Set<Long> movesWithFirstCohort = new HashSet<>();
    observeMessages(
        message -> {
          if (message instanceof Message.Forwarded forwarded
              && forwarded.call() instanceof Call.RoleRequest request) {
            RoleTask task =
                request.task() instanceof RoleTask.Decide decide && decide.sums().isPresent()
                    ? decide.sums().get()
                    : request.task();
            if (task instanceof RoleTask.Collect sums && sums.kind() == IterationKind.MOVE) {
              moves.add(sums.scope().iteration());
              if (sums.pools().stream().anyMatch(pool -> pool.pool() == 0)) {
                movesWithFirstCohort.add(sums.scope().iteration());
              }
            }
          }
        });

    executeRun(createRequest(3));

    assertThat(movesWithFirstCohort).isNotEmpty().isEqualTo(moves);
  }

  /**
   * Damages the first member's residual in the holder's first check, then the second's, and so on.
   */
  private void damageResidualsInTurn(int holder) {
    int[] checkCount = {0};
    simulation
        .getDeviceFaults()
        .damageOutput(
            holder,
            message ->
                DeviceOutputs.findResult(message, RoleResult.ListChecked.class)
                    .map(
                        check -> {
                          long[] residuals = check.residuals().clone();
                          residuals[checkCount[0]++ % residuals.length]++;
                          return (Message)
                              RecordField.replaceField(
                                  message,
                                  ".call.result",
                                  new RoleResult.ListChecked(
                                      check.countMask(), residuals, check.checksum() + 1));
                        })
                    .orElse(message));
  }

  private static Predicate<ProtocolStep> matchStep(IterationKind kind, Class<?> type, int cohort) {
    return step -> step.poll().kind() == kind && step.type() == type && step.cohort() == cohort;
  }

  private void crashAgent(ProtocolStep step) {
    simulation.getAgentFaults().crashAgent(step.agent(), PERMANENT_NANOS);
  }

  private void observeMessages(Consumer<Message> listener) {
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            listener.accept(message);
          }
        });
  }

  private RunRequest createRequest(int holderCount) {

    return cluster
        .createRequest(
            new TreeSettings(4, COHORT_SIZE, 1, 1, false, holderCount, 0.75),
            new SearchSettings(Objective.of("peak"), 10, false),
            START_NANOS,
            START_NANOS + 20 * SECOND,
            false)
        .withFixedStart();
  }

  private RunStatus executeRun(RunRequest request) {
    cluster.openRunWithPlans(request);
    return awaitFinalStatus();
  }

  /** Runs with every checker, {@code LIVE} and {@code CONTAINED} included. */
  private RunStatus awaitFinalStatus() {
    simulation.addObserver(steps);
    new Scenario(cluster, 0).execute();
    return simulation
        .getReplicas()
        .get(0)
        .getLedger()
        .getLocalState()
        .getRun(cluster.getLatestRun().getId());
  }

  private List<RunTruth.CommittedRound> getRounds() {
    return cluster.getLatestRun().getRounds();
  }
}
