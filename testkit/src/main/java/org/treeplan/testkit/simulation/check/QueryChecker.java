package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Machine;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedHost;
import org.treeplan.testkit.simulation.SimulatedReplica;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Queries hosts and replicas. Each answer must equal a round that was the latest at some instant
 * during its query.
 */
public final class QueryChecker implements Observer {
  private static final long MAX_INTERVAL_NANOS = EventQueue.SECOND;
  private static final long FINAL_QUERY_TIMEOUT_NANOS = 30 * EventQueue.SECOND;

  private final Simulation simulation;
  private final RoundChecker rounds;
  private final RandomGenerator random;
  private int answerCount;

  public QueryChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
    random = simulation.getRandom().split();
    simulation.getEvents().schedule(0, this::queryPeriodically);
  }

  public int getAnswerCount() {
    return answerCount;
  }

  /** Queries directly after a change to a run, when a stale answer is most likely. */
  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    if (command instanceof Command.Fenced || command instanceof Command.FinalizeIfDue) {
      simulation.getEvents().schedule(0, this::sendRandomQueries);
    }
  }

  /** Requires an answer on {@code run} from all {@code hosts} at once, and returns the answers. */
  public List<Selections> fetchSelections(RunTruth run, List<SimulatedHost> hosts) {
    List<Selections> answers = new ArrayList<>();
    hosts.forEach(host -> queryHost(host, run, OptionalInt.empty(), answers::add));
    EventQueue events = simulation.getEvents();
    events.runUntil(
        () -> answers.size() == hosts.size(), events.getNanos() + FINAL_QUERY_TIMEOUT_NANOS);
    require(
        answers.size() == hosts.size(),
        Invariant.LIVE,
        () ->
            answers.size()
                + " of "
                + hosts.size()
                + " hosts answered a query on run "
                + run.getId());
    return answers;
  }

  /** Returns the hosts of the roster of {@code run} that are up. */
  List<SimulatedHost> listRunningHosts(RunTruth run) {
    return simulation
        .getHosts()
        .subList(0, simulation.getShape().getHost(run.getAgentCount() - 1) + 1)
        .stream()
        .filter(Machine::isRunning)
        .toList();
  }

  private void queryPeriodically() {
    simulation.getEvents().schedule(random.nextLong(MAX_INTERVAL_NANOS), this::queryPeriodically);
    sendRandomQueries();
  }

  private void sendRandomQueries() {
    List<RunTruth> runs = rounds.getRuns();
    if (runs.isEmpty()) {
      return;
    }
    RunTruth run = runs.get(Math.max(0, runs.size() - 1 - random.nextInt(2)));
    int roundCount = run.getRounds().size();
    List<SimulatedHost> hosts = simulation.getHosts();
    SimulatedHost host =
        hosts.get(random.nextInt(simulation.getShape().getHost(run.getAgentCount() - 1) + 1));
    queryHost(
        host,
        run,
        roundCount > 0 && random.nextInt(4) == 0
            ? OptionalInt.of(random.nextInt(roundCount))
            : OptionalInt.empty(),
        answer -> {});
    SimulatedReplica replica =
        simulation.getReplicas().get(random.nextInt(simulation.getReplicas().size()));
    if (replica.isRunning()) {
      queryReplica(replica, run);
    }
  }

  private void queryReplica(SimulatedReplica replica, RunTruth run) {
    Invocation invocation = new Invocation(run, run.getRounds().size(), run.isFinal());
    checkOutcome(
        invocation,
        replica.getLedger().read(state -> state.getRun(run.getId()).latestRound()),
        latest -> {
          invocation.checkLatest(
              latest.map(Round::number).orElse(-1), latest.filter(Round::isFinal).isPresent());
          latest.ifPresent(
              round ->
                  require(
                      Arrays.equals(
                          round.total(), run.getRounds().get(round.number()).round().total()),
                      Invariant.LINEARIZABLE,
                      () ->
                          "replica "
                              + replica.getPeer()
                              + " returned a wrong total for round "
                              + round.number()));
        });
  }

  private void queryHost(
      SimulatedHost host, RunTruth run, OptionalInt round, Consumer<Selections> onAnswer) {
    Invocation invocation = new Invocation(run, run.getRounds().size(), run.isFinal());
    checkOutcome(
        invocation,
        host.getNode().getSelections(run.getId(), round),
        answer -> {
          if (round.isEmpty()) {
            invocation.checkLatest(answer.round(), answer.isFinal());
          }
          require(
              answer.round() == round.orElse(answer.round())
                  && answer.selections().stream()
                      .map(Selection::agent)
                      .toList()
                      .equals(host.streamAgents().boxed().toList()),
              Invariant.LINEARIZABLE,
              () -> "host " + host.getPeer() + " answered for another round or other agents");
          answer
              .selections()
              .forEach(selection -> checkSelection(host, run, answer.round(), selection));
          onAnswer.accept(answer);
        });
  }

  private static void checkSelection(
      SimulatedHost host, RunTruth run, int round, Selection selection) {
    int agent = selection.agent();
    if (selection.kind() == Selection.Kind.UNRESOLVED) {
      require(
          host.getDisk().isDamaged(),
          Invariant.DURABLE,
          () -> "agent " + agent + " cannot resolve round " + round + " with an intact disk");
    } else {
      require(
          selection.kind()
                  == (run.getRounds().get(round).planIndexes()[agent] < 0
                      ? Selection.Kind.STANDARD_PROFILE
                      : Selection.Kind.PLAN)
              && Arrays.equals(selection.countedWatts(), run.getWatts(round, agent)),
          Invariant.LINEARIZABLE,
          () -> "agent " + agent + " returned a plan that round " + round + " does not count");
      require(
          selection.kind() != Selection.Kind.PLAN
              || (run.isCounted(agent, round, selection.watts())
                  && selection.plans().stream()
                      .allMatch(
                          plans ->
                              run.isCounted(agent, round, plans.getWatts(selection.planIndex())))),
          Invariant.LINEARIZABLE,
          () ->
              "agent %s names plan %s, %s, but round %s of run %s counts %s"
                  .formatted(
                      agent,
                      selection.planIndex(),
                      Arrays.toString(
                          selection
                              .plans()
                              .map(plans -> plans.getWatts(selection.planIndex()))
                              .orElse(selection.watts())),
                      round,
                      run.getId(),
                      Arrays.toString(run.getWatts(round, agent))));
    }
  }

  private <T> void checkOutcome(
      Invocation invocation, CompletableFuture<T> query, Consumer<T> checkAnswer) {
    var unused =
        query.whenComplete(
            (answer, failure) ->
                simulation
                    .getEvents()
                    .runChecked(
                        () -> {
                          if (invocation.run().isLost()) {
                            return;
                          } else if (failure == null) {
                            answerCount++;
                            checkAnswer.accept(answer);
                          } else {
                            invocation.checkFailure(failure);
                          }
                        }));
  }

  /** What was committed when a query began. */
  private record Invocation(RunTruth run, int roundCount, boolean wasFinal) {
    void checkLatest(int round, boolean isFinal) {
      int latest = run.getRounds().size() - 1;
      require(
          round >= roundCount - 1
              && round <= latest
              && (isFinal ? run.isFinal() && round == latest : !wasFinal),
          Invariant.LINEARIZABLE,
          () ->
              "a query returned round %s (final: %s), expected %s (final: %s) to %s"
                  .formatted(round, isFinal, roundCount - 1, wasFinal, latest));
    }

    void checkFailure(Throwable failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (!(cause instanceof RefusedException refused)) {
        throw new Violation(Invariant.NO_EXCEPTION, "a query failed with " + cause, cause);
      }
      require(
          refused.getReason() == RefusedException.Reason.UNAVAILABLE
              || (refused.getReason() == RefusedException.Reason.NOT_FOUND && roundCount == 0),
          Invariant.LINEARIZABLE,
          () -> "a query after " + roundCount + " rounds was refused: " + refused.getMessage());
    }
  }
}
