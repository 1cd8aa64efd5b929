package org.treeplan.testkit.privacy;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RoundChecker;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Records what each role and host of a simulation can read, and checks it against the agents' true
 * plans. docs/privacy.md lists the checks.
 */
public final class PrivacyAudit implements Observer {
  private record IterationId(long run, long iteration) {}

  private final RoundChecker rounds;
  private final Map<IterationId, IterationTranscript> transcripts = new LinkedHashMap<>();
  private final Map<IterationId, Map<Integer, Token>> polledTokens = new HashMap<>();
  private final Map<Long, CiphertextChecker> checkersByRun = new HashMap<>();

  private PrivacyAudit(RoundChecker rounds) {
    this.rounds = rounds;
  }

  /** Starts to audit {@code cluster}, whose machines must not be started yet. */
  public static PrivacyAudit observeCluster(CheckedCluster cluster) {
    PrivacyAudit audit = new PrivacyAudit(cluster.getRounds());
    cluster.getSimulation().addObserver(audit);
    return audit;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.Envelope envelope) {
      if (envelope.body() instanceof AgentMessage.MemberPoll poll) {
        getPolledTokens(envelope).put(envelope.to(), poll.token());
      } else if (envelope.body() instanceof AgentMessage.MemberReply reply) {
        recordReply(to, envelope, reply);
      } else {
        getTranscript(envelope).recordMessage(to, envelope);
      }
    } else if (message instanceof Message.LedgerRequest call) {
      if (call.request() instanceof Command.RecordJoins joins) {
        IterationId id = new IterationId(joins.run(), joins.batch().tokens().iteration());
        Objects.requireNonNull(transcripts.get(id)).recordJoinBatch(joins.batch());
      } else if (call.request() instanceof Command.StoreBackups store) {
        store.backups().forEach(getChecker(store.run())::checkBackup);
      }
    }
  }

  /**
   * Returns every sum that a peer can open so far, in iteration order, or throws a {@link
   * Violation}.
   */
  public List<OpenedSum> verifyOpenableSums() {
    return transcripts.values().stream()
        .flatMap(transcript -> transcript.verifyOpenableSums().stream())
        .toList();
  }

  private void recordReply(
      int relayHost, Message.Envelope envelope, AgentMessage.MemberReply reply) {
    RunTruth run = rounds.getRun(envelope.run());
    Scope scope = envelope.scope();
    int agent = envelope.from();
    Token polled = Objects.requireNonNull(getPolledTokens(envelope).get(agent));
    int[] previousWatts = run.resolveToken(agent, polled).watts();
    int[] chosenWatts = previousWatts;
    if (scope.kind().isJoin()) {
      chosenWatts =
          run.resolveJoinToken(
                  agent, new Token(scope.iteration(), reply.ciphertext(), reply.digest()))
              .watts();
    } else if (scope.kind() == IterationKind.MOVE) {
      chosenWatts =
          run.resolveToken(agent, new Token(scope.iteration(), reply.ciphertext(), polled.digest()))
              .watts();
    }
    ReplyTruth truth =
        new ReplyTruth(
            agent,
            previousWatts,
            chosenWatts,
            ReplyTruth.computeChecksum(reply.words(), chosenWatts.length));
    getChecker(envelope.run()).checkReply(scope, polled, reply, truth);
    getTranscript(envelope).recordReply(relayHost, truth, reply.nonce());
  }

  private IterationTranscript getTranscript(Message.Envelope envelope) {
    return transcripts.computeIfAbsent(
        getId(envelope),
        unused ->
            new IterationTranscript(
                rounds.getRun(envelope.run()), envelope.scope(), rounds.getTopology(envelope)));
  }

  private Map<Integer, Token> getPolledTokens(Message.Envelope envelope) {
    return polledTokens.computeIfAbsent(getId(envelope), unused -> new HashMap<>());
  }

  private CiphertextChecker getChecker(long run) {
    return checkersByRun.computeIfAbsent(run, unused -> new CiphertextChecker());
  }

  private static IterationId getId(Message.Envelope envelope) {
    return new IterationId(envelope.run(), envelope.scope().iteration());
  }
}
