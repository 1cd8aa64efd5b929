package org.treeplan.testkit.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/** What the coordinator asks of the roles when pools or tasks are large, and after a takeover. */
class CoordinationTest {
  private static final int AGENT_COUNT = 800;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1,
          new ClusterShape(
              AGENT_COUNT, 40, 0, 3, 8, new LinkModel(SECOND / 100, 1_000_000_000, 0)));
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void aPoolOfManyCohortsIsForwardedInATree() {
    List<Integer> partCounts = new ArrayList<>();
    observeTasks(
        task -> {
          if (task instanceof RoleTask.ReleaseMasks release) {
            partCounts.add(release.parts().size());
          }
        });

    executeRun(/* cohortSize= */ 4);

    assertThat(cluster.getLatestRun().getRounds().get(0).round().standardProfileCount()).isZero();
    assertThat(partCounts).isNotEmpty().allMatch(count -> count < 96);
  }

  @Test
  void newHoldersGetTheirKeysDuringThePoll() {
    List<Integer> keyCounts = new ArrayList<>();
    observeTasks(
        task -> {
          if (task instanceof RoleTask.CheckList list) {
            keyCounts.add(list.newKeys().getSize());
          }
        });
    // One lost reply keeps the first poll open until every holder has acknowledged its keys.
    int[] replyCount = {0};
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.MemberAnswer answer
                    && answer.reply().isPresent()
                    && replyCount[0]++ == 0,
            60 * SECOND);

    executeRun(/* cohortSize= */ 400);

    assertThat(cluster.getLatestRun().getRounds().get(0).round().standardProfileCount()).isZero();
    assertThat(keyCounts).isNotEmpty().containsOnly(0);
  }

  @Test
  void aHolderGetsTimeForItsKeysBeforeTheyAreSentAgain() {
    List<Scope> scopes = new ArrayList<>();
    observeTasks(
        task -> {
          if (task instanceof RoleTask.CheckList list
              && list.side() == 0
              && !list.newKeys().isEmpty()) {
            scopes.add(list.scope());
          }
        });
    long[] firstNanos = {0};
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (findResult(message).filter(RoleResult.ListChecked.class::isInstance).isEmpty()) {
                return findResult(message)
                    .filter(RoleResult.KeysAccepted.class::isInstance)
                    .isPresent();
              }
              firstNanos[0] = firstNanos[0] == 0 ? getNanos() : firstNanos[0];
              return getNanos() - firstNanos[0] < SECOND;
            },
            60 * SECOND);

    executeRun(/* cohortSize= */ 400);

    // The second copy, after 1.2 s, is the first whose answer is not lost.
    assertThat(scopes.stream().filter(scopes.get(0)::equals)).hasSize(3);
  }

  @Test
  void theFirstMoveOfANewLeaderHasHolders() {
    Set<Long> movesWithoutHolders = new HashSet<>();
    Set<Integer> moveEpochs = new HashSet<>();
    observeMessages(
        message -> {
          if (message instanceof Message.RelayPoll relay
              && relay.poll().kind() == IterationKind.MOVE) {
            moveEpochs.add(Scope.getEpoch(relay.poll().iteration()));
            if (relay.cohorts().stream().anyMatch(cohort -> cohort.holders().isEmpty())) {
              movesWithoutHolders.add(relay.poll().iteration());
            }
          }
        });
    killLeaderDuringSearch();

    executeRun(/* cohortSize= */ 100);

    assertThat(moveEpochs).hasSizeGreaterThan(1);
    assertThat(movesWithoutHolders).isEmpty();
  }

  @Test
  void aNewLeaderDoesNotReportUnpolledHomesAsSlow() {
    List<Integer> slowCounts = new ArrayList<>();
    observeTasks(
        task -> {
          if (task instanceof RoleTask.Decide decide
              && decide.baseline().isPresent()
              && cluster.getLatestRun().getRounds().size() > 1) {
            slowCounts.add(decide.memberCounts().slowCount());
          }
        });
    killLeaderDuringSearch();

    executeRun(/* cohortSize= */ 100);

    assertThat(slowCounts).isNotEmpty().allMatch(count -> count < AGENT_COUNT / 10);
  }

  @Test
  void theFirstRollCallPrecedesTheFirstDecision() {
    List<Class<?>> stepTypes = new ArrayList<>();
    observeMessages(
        message -> {
          if (message instanceof Message.RelayPoll
              || findResult(message).filter(RoleResult.Decision.class::isInstance).isPresent()) {
            stepTypes.add(message.getClass());
          }
        });

    executeRun(/* cohortSize= */ 100);

    assertThat(stepTypes).first().isEqualTo(Message.RelayPoll.class);
  }

  @Test
  void aRootIsNotReplacedWhileItsAnswerIsQueuedBehindAPoll() {
    long[] firstNanos = {0};
    Set<Integer> epochs = new HashSet<>();
    observeMessages(
        message -> {
          if (message instanceof Message.RelayPoll relay) {
            epochs.add(Scope.getEpoch(relay.poll().iteration()));
          }
        });
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              boolean isRound =
                  findResult(message).filter(RoleResult.RevealedRound.class::isInstance).isPresent()
                      && !cluster.getLatestRun().getRounds().isEmpty();
              firstNanos[0] = isRound && firstNanos[0] == 0 ? getNanos() : firstNanos[0];
              return (isRound || message instanceof Message.RelayReply)
                  && firstNanos[0] > 0
                  && getNanos() - firstNanos[0] < 4 * SECOND;
            },
            60 * SECOND);

    executeRun(/* cohortSize= */ 100);

    assertThat(firstNanos[0]).isPositive();
    assertThat(epochs).containsExactly(1);
  }

  @Test
  void aHolderThatHasLostPowerBeforeTheGateIsReplacedBeforeTheFirstMove() {
    int[] deadHost = {-1};
    List<Integer> holderHosts = new ArrayList<>();
    observeMessages(
        message -> {
          if (message instanceof Message.RelayPoll relay && !relay.cohorts().isEmpty()) {
            List<Integer> hosts =
                relay.cohorts().stream()
                    .flatMap(cohort -> cohort.holders().stream())
                    .map(holder -> simulation.getShape().getHost(holder.agent()))
                    .toList();
            if (relay.poll().kind() == IterationKind.UPDATE && deadHost[0] < 0) {
              deadHost[0] = hosts.get(0);
              simulation
                  .getEvents()
                  .schedule(
                      2 * SECOND, () -> simulation.getMachine(deadHost[0]).crashFor(60 * SECOND));
            } else if (relay.poll().kind() == IterationKind.MOVE && holderHosts.isEmpty()) {
              holderHosts.addAll(hosts);
            }
          }
        });
    RunRequest request = createRequest(/* cohortSize= */ 100, /* finalizeWhenConverged= */ false);
    cluster.openRunWithPlans(request.withGateClosure(request.startAtMillis() + 15_000));

    simulation.startMachines();
    simulation.getEvents().runUntil(() -> !holderHosts.isEmpty(), 60 * SECOND);

    assertThat(holderHosts).isNotEmpty().doesNotContain(deadHost[0]);
  }

  @Test
  void anUpdateForwardsThePromptCohortsWhileItAwaitsASlowHolder() {
    long[] firstNanosByStep = {0, 0};
    observeTasks(
        task -> {
          if (task instanceof RoleTask.ReleaseMasks && firstNanosByStep[1] == 0) {
            firstNanosByStep[1] = getNanos();
          }
        });
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (!(message instanceof Message.Forwarded forwarded
                  && forwarded.call() instanceof Call.RoleRequest request
                  && request.task() instanceof RoleTask.CheckList list)) {
                return false;
              }
              firstNanosByStep[0] = firstNanosByStep[0] == 0 ? getNanos() : firstNanosByStep[0];
              return list.scope().cohort() == 0
                  && list.side() == 0
                  && getNanos() - firstNanosByStep[0] < SECOND * 3 / 4;
            },
            60 * SECOND);

    executeRun(/* cohortSize= */ 100);

    assertThat(firstNanosByStep[1] - firstNanosByStep[0]).isLessThan(SECOND / 2);
    assertThat(cluster.getLatestRun().getRounds().get(0).round().standardProfileCount()).isZero();
  }

  @Test
  void anUpdateForwardsASlowCohortWhileAnotherHolderIsSlowToForward() {
    long[] firstCheckNanos = {0};
    Map<Integer, Long> releaseNanosByCohort = new HashMap<>();
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (!(message instanceof Message.Forwarded forwarded
                  && forwarded.call() instanceof Call.RoleRequest request)) {
                return false;
              }
              if (request.task() instanceof RoleTask.CheckList list) {
                firstCheckNanos[0] = firstCheckNanos[0] == 0 ? getNanos() : firstCheckNanos[0];
                return list.scope().cohort() == 7
                    && list.side() == 0
                    && getNanos() - firstCheckNanos[0] < SECOND / 4;
              }
              if (!(request.task() instanceof RoleTask.ReleaseMasks release)) {
                return false;
              }
              long elapsedNanos = getNanos() - firstCheckNanos[0];
              releaseNanosByCohort.putIfAbsent(release.scope().cohort(), elapsedNanos);
              return release.scope().cohort() == 6 && elapsedNanos < SECOND;
            },
            60 * SECOND);

    executeRun(/* cohortSize= */ 100);

    assertThat(releaseNanosByCohort.get(7)).isBetween(SECOND / 4, SECOND);
    assertThat(cluster.getLatestRun().getRounds().get(0).round().standardProfileCount()).isZero();
  }

  @Test
  void anAwaitedMoveReleasesThePromptCohortsWhileItAwaitsASlowHolder() {
    Map<Long, Long> checkNanosByMove = new HashMap<>();
    Map<Long, Long> releaseNanosByMove = new HashMap<>();
    Set<Long> awaitedMoves = new HashSet<>();
    observeMessages(
        message -> {
          if (message instanceof Message.RelayPoll relay
              && relay.poll().kind() == IterationKind.MOVE
              && relay.rules().waitNanos() > 0) {
            awaitedMoves.add(relay.poll().iteration());
          }
        });
    observeTasks(
        task -> {
          if (task instanceof RoleTask.ReleaseMasks release) {
            releaseNanosByMove.putIfAbsent(release.scope().iteration(), getNanos());
          }
        });
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.Forwarded forwarded
                    && forwarded.call() instanceof Call.RoleRequest request
                    && request.task() instanceof RoleTask.CheckList list
                    && awaitedMoves.contains(list.scope().iteration())
                    && getNanos()
                            - checkNanosByMove.computeIfAbsent(
                                list.scope().iteration(), unused -> getNanos())
                        < SECOND * 3 / 4
                    && list.scope().cohort() == 0
                    && list.side() == 0,
            120 * SECOND);
    // Slow homes make the first moves wait, in which most cohorts have movers.
    IntStream.range(0, AGENT_COUNT / 20)
        .forEach(agent -> simulation.getAgentFaults().setPermanentDelay(20 * agent, SECOND));

    executeRun(/* cohortSize= */ 100);

    assertThat(checkNanosByMove.keySet())
        .anyMatch(move -> releaseNanosByMove.get(move) - checkNanosByMove.get(move) < SECOND / 2);
  }

  private void killLeaderDuringSearch() {
    StepObserver steps = new StepObserver();
    simulation.addObserver(steps);
    steps.addTrigger(
        1,
        step ->
            step.type() == RoleTask.Decide.class && cluster.getLatestRun().getRounds().size() > 1,
        step ->
            simulation
                .getEvents()
                .schedule(
                    0, () -> simulation.getLog().findLeader().orElseThrow().killFor(2 * SECOND)));
  }

  private long getNanos() {
    return simulation.getEvents().getNanos();
  }

  private static Optional<RoleResult> findResult(Message message) {
    return message instanceof Message.Forwarded forwarded
            && forwarded.call() instanceof Call.RoleResponse response
        ? Optional.of(response.result())
        : Optional.empty();
  }

  private void observeMessages(Consumer<Message> consumer) {
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            consumer.accept(message);
          }
        });
  }

  private void observeTasks(Consumer<RoleTask> consumer) {
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (Peers.isHost(to)
                && message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleRequest request) {
              consumer.accept(request.task());
            }
          }
        });
  }

  private RunRequest createRequest(int cohortSize, boolean finalizeWhenConverged) {
    return cluster.createRequest(
        TreeSettings.create(12, cohortSize, 4, 1),
        new SearchSettings(Objective.of("peak"), 30, false),
        10 * SECOND,
        120 * SECOND,
        finalizeWhenConverged);
  }

  private void executeRun(int cohortSize) {
    cluster.openRunWithPlans(createRequest(cohortSize, /* finalizeWhenConverged= */ true));
    new Scenario(cluster, 30 * SECOND).execute();
  }
}
