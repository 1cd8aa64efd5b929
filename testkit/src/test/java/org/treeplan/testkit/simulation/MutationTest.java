package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.testkit.simulation.Violation.Invariant;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;
import org.treeplan.testkit.simulation.scenario.NamedScenarios.Name;
import org.treeplan.testkit.simulation.scenario.Scenario;

/** Injects one defect at a time into a scenario that passes without it. */
class MutationTest {
  /** The blinding is adjusted, so that the ledger's checksum does not catch the error first. */
  @Test
  void detectsWrongTotal() {
    assertDetected(
        Invariant.EXACT,
        cluster ->
            rewriteCalls(
                call -> {
                  if (!(call instanceof Call.RoleResponse response)
                      || !(response.result() instanceof RoleResult.RevealedRound revealed)) {
                    return call;
                  }
                  RoundProposal round = revealed.round();
                  long[] total = round.total().clone();
                  total[0]--;
                  RoundProposal wrong =
                      new RoundProposal(
                          total,
                          round.blinding() + LinearChecksum.compute(new long[] {1}),
                          round.iterationCount(),
                          round.certificate(),
                          round.checkpoint(),
                          round.zoneTotals(),
                          round.zoneBlindings(),
                          round.stopReport());
                  return new Call.RoleResponse(
                      response.run(),
                      response.id(),
                      response.sender(),
                      new RoleResult.RevealedRound(wrong),
                      response.faultyAgents());
                }));
  }

  @Test
  void detectsAcknowledgmentBeforeSync() {
    byte[] done = Codec.of(Reply.class).encode(new Reply.Done());
    assertDetected(
        Invariant.DURABLE,
        cluster ->
            decorateLog(
                log ->
                    new ForwardingLog(log) {
                      @Override
                      public CompletableFuture<byte[]> append(byte[] command) {
                        CompletableFuture<byte[]> synced = super.append(command);
                        return LedgerFormat.decodeCommand(command) instanceof Command.CommitRound
                            ? CompletableFuture.completedFuture(done)
                            : synced;
                      }
                    }));
  }

  @Test
  void detectsStaleRead() {
    assertDetected(
        Invariant.LINEARIZABLE,
        cluster ->
            decorateLog(
                log ->
                    new ForwardingLog(log) {
                      @Override
                      public CompletableFuture<Void> awaitReadBarrier() {
                        return CompletableFuture.completedFuture(null);
                      }
                    }));
  }

  /**
   * The leader changes while a round is delayed, and the log then ignores the round's epoch. That
   * round keeps the last one's tokens, since the checksums would refuse any other.
   */
  @Test
  void detectsMissingEpochFence() {
    Set<Long> recordedIds = new HashSet<>();
    assertDetected(
        Invariant.FENCED,
        cluster ->
            decorateLog(
                log ->
                    new ForwardingLog(log) {
                      @Override
                      public CompletableFuture<byte[]> append(byte[] command) {
                        Command decoded = LedgerFormat.decodeCommand(command);
                        if (decoded instanceof Command.RecordTokens tokens) {
                          recordedIds.add(tokens.id());
                          return tokens.epoch() == 1
                              ? log.append(command)
                              : new CompletableFuture<>();
                        }
                        if (!(decoded instanceof Command.CommitRound commit)
                            || recordedIds.contains(commit.id())) {
                          return log.append(command);
                        }
                        Simulation simulation = cluster.getSimulation();
                        simulation
                            .getLog()
                            .findLeader()
                            .ifPresent(leader -> leader.isolateFor(2 * EventQueue.SECOND));
                        return CompletableFuture.supplyAsync(
                                () ->
                                    replaceEpoch(
                                        commit,
                                        simulation
                                            .getLog()
                                            .getCommittedState()
                                            .listRuns()
                                            .get(0)
                                            .epoch()),
                                task ->
                                    simulation.getEvents().schedule(3 * EventQueue.SECOND, task))
                            .thenApply(LedgerFormat::encodeCommand)
                            .thenCompose(log::append);
                      }
                    }));
  }

  @Test
  void detectsExceptionInProtocolTask() {
    assertDetected(
        Invariant.NO_EXCEPTION,
        cluster ->
            rewriteCalls(
                call ->
                    call instanceof Call.RoleRequest request
                            && request.task() instanceof RoleTask.Collect task
                        ? new Call.RoleRequest(
                            request.run(),
                            request.id(),
                            request.agent(),
                            request.grant(),
                            request.keyId(),
                            new RoleTask.Collect(
                                task.scope(),
                                task.kind(),
                                Optional.empty(),
                                task.pools(),
                                task.reports(),
                                task.checksums(),
                                task.parent()))
                        : call));
  }

  @Test
  void detectsMissedCutoff() {
    assertDetected(
        Invariant.LIVE,
        cluster ->
            decorateLog(
                log ->
                    new ForwardingLog(log) {
                      @Override
                      public boolean isLeader() {
                        return false;
                      }
                    }));
  }

  private static void assertDetected(
      Invariant expected, Function<CheckedCluster, Mutation> createMutation) {
    Scenario scenario = NamedScenarios.createScenario(Name.FAULT_FREE, 1, 200);
    scenario.cluster().getSimulation().setMutation(createMutation.apply(scenario.cluster()));
    assertThatThrownBy(
            expected == Invariant.EXACT ? scenario::executeWithoutAudit : scenario::execute)
        .isInstanceOfSatisfying(
            Violation.class,
            violation ->
                assertThat(violation.getInvariant())
                    .as(violation.getMessage())
                    .isEqualTo(expected));
  }

  private static Command replaceEpoch(Command.CommitRound commit, int epoch) {
    return new Command.CommitRound(
        commit.run(),
        epoch,
        commit.id(),
        commit.baseId(),
        commit.content(),
        commit.iterationCount(),
        commit.certificate(),
        commit.checkpoint(),
        commit.stopReport(),
        commit.updatedAgents());
  }

  private static Mutation rewriteCalls(Function<Call, Call> rewrite) {
    return new Mutation() {
      @Override
      public Message rewriteMessage(Message message) {
        return message instanceof Message.Forwarded forwarded
            ? new Message.Forwarded(forwarded.peer(), rewrite.apply(forwarded.call()))
            : message;
      }
    };
  }

  private static Mutation decorateLog(Function<ReplicatedLog, ReplicatedLog> decorator) {
    return new Mutation() {
      @Override
      public ReplicatedLog wrapLog(ReplicatedLog log) {
        return decorator.apply(log);
      }
    };
  }

  private static class ForwardingLog implements ReplicatedLog {
    private final ReplicatedLog delegate;

    ForwardingLog(ReplicatedLog delegate) {
      this.delegate = delegate;
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] command) {
      return delegate.append(command);
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
      return delegate.awaitReadBarrier();
    }

    @Override
    public boolean isLeader() {
      return delegate.isLeader();
    }
  }
}
