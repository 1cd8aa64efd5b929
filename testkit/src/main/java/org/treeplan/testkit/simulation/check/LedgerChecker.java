package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.Round;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedLog;
import org.treeplan.testkit.simulation.SimulatedReplica;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks that the ledger acknowledges only committed rounds, fences old roots and keeps what it
 * committed.
 */
public final class LedgerChecker implements Observer {
  private record RoundId(long run, long id) {}

  private final Simulation simulation;
  private final RoundChecker rounds;

  private final Set<RoundId> committedRounds = new HashSet<>();
  private final Set<RoundId> depositedRounds = new HashSet<>();

  /** By run, the id of the deposited round that is neither committed nor discarded. */
  private final Map<Long, Long> pendingIdsByRun = new HashMap<>();

  private final Map<Long, Integer> epochsByRun = new HashMap<>();

  public LedgerChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerResponse response
        && response.reply() instanceof Reply.Refused refused) {
      require(
          !refused.message().contains("internal error"),
          Invariant.NO_EXCEPTION,
          () -> "replica " + from + " failed on a request of host " + forwarded.peer());
    }
  }

  @Override
  public void onAcknowledge(Command command, Reply reply) {
    if (command instanceof Command.CommitRound commit && !(reply instanceof Reply.Refused)) {
      RoundId round = new RoundId(commit.run(), commit.id());
      require(
          committedRounds.contains(round),
          Invariant.DURABLE,
          () -> round + " is acknowledged, but not in the log");
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    if (reply instanceof Reply.Refused) {
      return;
    }
    checkDeposits(command);
    if (command instanceof Command.ClaimEpoch claim) {
      epochsByRun.merge(claim.run(), claim.previousEpoch() + 1, Math::max);
    } else if (command instanceof Command.RecordTokens record && record.deposit().isPresent()) {
      requireCurrentEpoch(record.run(), Scope.getEpoch(record.id()));
      depositedRounds.add(new RoundId(record.run(), record.id()));
    } else if (command instanceof Command.CommitRound commit) {
      RoundId round = new RoundId(commit.run(), commit.id());
      requireCurrentEpoch(
          commit.run(),
          depositedRounds.contains(round) ? commit.epoch() : Scope.getEpoch(commit.id()));
      committedRounds.add(round);
    }
  }

  @Override
  public void onRestore() {
    pendingIdsByRun.clear();
  }

  /** No run ends, or is opened again, with a deposit that nobody has given up. */
  private void checkDeposits(Command command) {
    if (command instanceof Command.RecordTokens record
        && record.deposit().isPresent()
        && !depositedRounds.contains(new RoundId(record.run(), record.id()))) {
      pendingIdsByRun.put(record.run(), record.id());
    } else if (command instanceof Command.CommitRound commit) {
      pendingIdsByRun.remove(commit.run(), commit.id());
    } else if (command instanceof Command.CommitJoins commit) {
      pendingIdsByRun.remove(commit.run(), commit.id());
    } else if (command instanceof Command.DiscardDeposit discard) {
      pendingIdsByRun.remove(discard.run(), discard.id());
    }
    pendingIdsByRun.forEach(
        (run, id) ->
            require(
                !(command instanceof Command.CloseRun close && close.run() == run)
                    && simulation.getLog().getCommittedState().listUnfinishedSpecs().stream()
                        .anyMatch(spec -> spec.key() == run),
                Invariant.LIVE,
                () -> new RoundId(run, id) + " is deposited, but its run has ended"));
  }

  private void requireCurrentEpoch(long run, int proposerEpoch) {
    int epoch = epochsByRun.getOrDefault(run, 0);
    require(
        proposerEpoch == epoch,
        Invariant.FENCED,
        () -> "a round of epoch " + proposerEpoch + " is accepted in epoch " + epoch);
  }

  /**
   * Checks that each replica has every final round, and that replicas with equal logs have equal
   * snapshots.
   */
  public void checkReplicas() {
    byte[] expectedSnapshot = SimulatedLog.encodeSnapshot(simulation.getLog().getCommittedState());
    for (SimulatedReplica replica : simulation.getReplicas()) {
      replica.applyEntries(simulation.getLog().getEntryCount());
      LedgerState state = replica.getLedger().getLocalState();
      for (RunTruth run : rounds.getRuns()) {
        Round expected = run.getLatestRound();
        require(
            state
                .getRun(run.getId())
                .latestRound()
                .filter(
                    round ->
                        round.isFinal()
                            && round.number() == expected.number()
                            && Arrays.equals(round.total(), expected.total()))
                .isPresent(),
            Invariant.DURABLE,
            () -> "replica " + replica.getPeer() + " lacks the final round of run " + run.getId());
      }
      require(
          Arrays.equals(SimulatedLog.encodeSnapshot(state), expectedSnapshot),
          Invariant.DETERMINISTIC,
          () ->
              "the snapshot of replica " + replica.getPeer() + " differs from a replay of the log");
    }
  }
}
