package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.testkit.simulation.Violation.Invariant;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;
import org.treeplan.testkit.simulation.scenario.NamedScenarios.Name;
import org.treeplan.testkit.simulation.scenario.Scenario;

/** Injects one defect at a time into a scenario that passes without it. */
class MutationTest {
  @Test
  void detectsDoubleCountedBatch() {
    assertDetected(
        Invariant.EXACT,
        cluster ->
            rewriteBodies(
                body -> {
                  if (!(body instanceof AgentMessage.Report original)) {
                    return body;
                  }
                  Codec<AgentMessage.Report> codec = Codec.of(AgentMessage.Report.class);
                  AgentMessage.Report report = codec.decode(codec.encode(original));
                  report
                      .proposals()
                      .forEach(proposal -> Aggregate.add(proposal.delta(), proposal.delta()));
                  return report;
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
   * The root loses its lease while its round is delayed, and the log then ignores the round's
   * epoch.
   */
  @Test
  void detectsMissingEpochFence() {
    assertDetected(
        Invariant.FENCED,
        cluster ->
            decorateLog(
                log ->
                    new ForwardingLog(log) {
                      @Override
                      public CompletableFuture<byte[]> append(byte[] command) {
                        if (!(LedgerFormat.decodeCommand(command)
                            instanceof Command.CommitRound commit)) {
                          return log.append(command);
                        }
                        Simulation simulation = cluster.getSimulation();
                        simulation
                            .getNetwork()
                            .addFilter(
                                (from, to, message) -> message instanceof Message.Heartbeat,
                                EventQueue.SECOND);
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
            rewriteBodies(
                body ->
                    body instanceof AgentMessage.ReplyList list
                        ? new AgentMessage.ReplyList(list.members(), new byte[0])
                        : body));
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
        commit.iterationCount(),
        commit.total(),
        commit.admittedBatchCount(),
        commit.updates(),
        commit.tableChecksum(),
        commit.certificate(),
        commit.checkpoint());
  }

  private static Mutation rewriteBodies(Function<AgentMessage, AgentMessage> rewrite) {
    return new Mutation() {
      @Override
      public Message rewriteMessage(Message message) {
        return message instanceof Message.Envelope envelope
            ? new Message.Envelope(
                envelope.run(),
                envelope.scope(),
                envelope.from(),
                envelope.to(),
                rewrite.apply(envelope.body()))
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
