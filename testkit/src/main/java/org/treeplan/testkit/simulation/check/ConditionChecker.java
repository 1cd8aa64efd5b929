package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks that a conditional run reveals and records only totals that satisfy its condition, that it
 * neither polls for an update nor prices one, and that no host keeps a round of one that is
 * cancelled.
 */
final class ConditionChecker implements Observer {
  private final Simulation simulation;
  private final RoundChecker rounds;
  private final Set<Long> conditionalKeys = new HashSet<>();

  ConditionChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll poll
        && conditionalKeys.contains(poll.poll().getRun())) {
      require(
          poll.poll().kind() != IterationKind.UPDATE,
          Invariant.PRIVATE,
          () -> "the conditional run " + poll.poll().getRun() + " polls for an update");
      if (poll.poll().kind() == IterationKind.MOVE) {
        poll.cohorts().forEach(cohort -> checkTokens(rounds.getRun(poll.poll().getRun()), cohort));
      }
    } else if (Peers.isHost(from)
        && message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response
        && conditionalKeys.contains(response.run())) {
      checkResult(rounds.getRun(response.run()), response.result());
    }
  }

  /** Requires that {@link RoundChecker} has seen {@code command}. */
  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    simulation.getLog().getCommittedState().listUnfinishedSpecs().stream()
        .filter(spec -> spec.request().terms().isConditional())
        .forEach(spec -> conditionalKeys.add(spec.key()));
    if (!(reply instanceof Reply.Done)) {
      return;
    }
    if (command instanceof Command.RecordTokens record && conditionalKeys.contains(record.run())) {
      checkNewestTotal(rounds.getRun(record.run()));
    } else if (command instanceof Command.CommitRound commit
        && conditionalKeys.contains(commit.run())) {
      RunTruth run = rounds.getRun(commit.run());
      require(
          satisfiesCondition(run, run.getLatestRound().listZoneTotals()),
          Invariant.REPORTED,
          () -> "run " + run.getId() + " commits a round that does not satisfy its condition");
    }
  }

  /**
   * Each token must name a plan that its agent has reached from the amended result by moves alone.
   * The latest round is no such origin, since a deposed leader polls with older tokens.
   */
  private static void checkTokens(RunTruth run, CohortPoll cohort) {
    for (int row = 0; row < cohort.agents().length; row++) {
      int agent = cohort.agents()[row];
      CountedPlan plan = run.resolveToken(agent, cohort.tokens().get(row));
      require(
          !plan.isUpdatedSince(
              run.findBase()
                  .filter(base -> agent < base.getAgentCount())
                  .map(base -> base.getCountedPlan(agent))
                  .orElseGet(() -> run.resolveToken(agent, Token.STANDARD_PROFILE))),
          Invariant.PRIVATE,
          () -> "the conditional run " + run.getId() + " prices an update of agent " + agent);
    }
  }

  private static void checkResult(RunTruth run, RoleResult result) {
    require(
        !(result instanceof RoleResult.RevealedRound revealed)
            || satisfiesCondition(run, revealed.round().listZoneTotals()),
        Invariant.PRIVATE,
        () -> "the root of run " + run.getId() + " reveals a total that fails its condition");
    require(
        !(run.getRequest().terms().isDryRun()
            && result instanceof RoleResult.Decision decision
            && decision.round().flatMap(RoundNotice::certificate).isPresent()),
        Invariant.PRIVATE,
        () -> "the root of dry run " + run.getId() + " reveals a bound");
  }

  private void checkNewestTotal(RunTruth run) {
    List<TotalTruth> totals =
        rounds.getRecordedTotals().stream().filter(total -> total.run().equals(run)).toList();
    TotalTruth newest = totals.get(totals.size() - 1);
    require(
        satisfiesCondition(run, newest.computeZoneTotals()),
        Invariant.REPORTED,
        () -> newest.describe() + " is seen, but fails the run's condition");
  }

  private static boolean satisfiesCondition(RunTruth run, List<long[]> zoneTotals) {
    return !run.getRequest().terms().isDryRun()
        && run.getSpec().listShortfalls(zoneTotals).isEmpty();
  }

  void checkCancelled(RunTruth run) {
    String date = run.getRequest().date();
    require(
        run.getRounds().isEmpty()
            && IntStream.range(0, run.getAgentCount())
                .mapToObj(agent -> simulation.getHost(agent).getDisk().getRounds(date))
                .flatMap(known -> known.rounds().stream())
                .noneMatch(
                    round -> run.findSpec().filter(spec -> spec.key() == round.run()).isPresent()),
        Invariant.REPORTED,
        () -> "the ledger or a host has a round of the cancelled run " + run.getId());
  }
}
