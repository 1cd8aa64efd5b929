package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks that a conditional run shows the operator only totals that satisfy its condition, and that
 * no host keeps a round of one that is cancelled.
 */
final class ConditionChecker implements Observer {
  private final Simulation simulation;
  private final RoundChecker rounds;
  private final Set<Long> dryRunKeys = new HashSet<>();

  ConditionChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response) {
      boolean revealsFigure =
          response.result() instanceof RoleResult.RevealedRound
              || (response.result() instanceof RoleResult.Decision decision
                  && decision.round().flatMap(RoundNotice::certificate).isPresent());
      require(
          !(revealsFigure && dryRunKeys.contains(response.run())),
          Invariant.PRIVATE,
          () -> "the root of dry run " + response.run() + " reveals a total or a bound");
    }
  }

  /** Requires that {@link RoundChecker} has seen {@code command}. */
  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    simulation.getLog().getCommittedState().listUnfinishedSpecs().stream()
        .filter(spec -> spec.request().terms().isDryRun())
        .forEach(spec -> dryRunKeys.add(spec.key()));
    if (reply instanceof Reply.Done && command instanceof Command.RecordTokens record) {
      require(
          !dryRunKeys.contains(record.run()),
          Invariant.PRIVATE,
          () -> "dry run " + record.run() + " has a seen total");
    } else if (reply instanceof Reply.Done && command instanceof Command.CommitRound commit) {
      RunTruth run = rounds.getRun(commit.run());
      require(
          !run.getRequest().terms().isConditional()
              || run.getSpec().listShortfalls(run.getLatestRound().listZoneTotals()).isEmpty(),
          Invariant.REPORTED,
          () -> "run " + run.getId() + " commits a round that does not satisfy its condition");
    }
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
