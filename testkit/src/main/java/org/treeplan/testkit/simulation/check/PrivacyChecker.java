package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks that replies are masked, and that holders unmask only sums with {@code min_movers} true
 * movers.
 */
public final class PrivacyChecker implements Observer {
  private record BatchId(long run, long iteration, int cohort) {}

  /** One cohort in one iteration. Members are named by their offset. */
  private static final class BatchTruth {
    final Map<Integer, Token> unansweredPolls = new HashMap<>();
    final BitSet movers = new BitSet();
    int listedMoverCount;
    int forwardedMoverCount;
  }

  private final RoundChecker rounds;
  private final Map<BatchId, BatchTruth> batches = new HashMap<>();

  public PrivacyChecker(RoundChecker rounds) {
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (!(message instanceof Message.Envelope envelope)) {
      return;
    }
    BatchTruth batch = getBatch(envelope, envelope.scope().cohort());
    if (envelope.body() instanceof AgentMessage.MemberPoll poll) {
      batch.unansweredPolls.put(
          rounds.getTopology(envelope).getOffset(envelope.to()), poll.token());
    } else if (envelope.body() instanceof AgentMessage.MemberReply reply) {
      checkMasked(envelope.from(), reply.words());
      int offset = rounds.getTopology(envelope).getOffset(envelope.from());
      Token polled = batch.unansweredPolls.remove(offset);
      if (polled != null && hasMoved(envelope, polled, reply)) {
        batch.movers.set(offset);
      }
    } else if (envelope.body() instanceof AgentMessage.ReplyList list) {
      batch.listedMoverCount = (int) list.members().stream().filter(batch.movers::get).count();
    } else if (envelope.body() instanceof AgentMessage.ForwardParts forward) {
      batch.forwardedMoverCount = countMovers(envelope, forward.parts());
    } else if (envelope.body() instanceof AgentMessage.OpenParts open) {
      int moverCount = countMovers(envelope, open.parts());
      require(
          moverCount >= rounds.getRun(envelope.run()).getRequest().tree().minMovers(),
          Invariant.PRIVATE,
          () -> "a sum of " + moverCount + " movers is opened in " + envelope.scope());
    }
  }

  /** A masked word fits 32 bits with probability 2^-32, and an unmasked power always does. */
  private static void checkMasked(int agent, long[] words) {
    int smallCount = 0;
    for (long word : words) {
      smallCount += word == (int) word ? 1 : 0;
    }
    require(smallCount < 3, Invariant.PRIVATE, () -> "agent " + agent + " sent unmasked words");
  }

  private boolean hasMoved(
      Message.Envelope envelope, Token polled, AgentMessage.MemberReply reply) {
    Scope scope = envelope.scope();
    if (scope.kind() != IterationKind.MOVE && !scope.kind().isJoin()) {
      return false;
    }
    RunTruth run = rounds.getRun(envelope.run());
    int agent = envelope.from();
    Selection chosen =
        scope.kind().isJoin()
            ? run.resolveJoinToken(
                agent, new Token(scope.iteration(), reply.ciphertext(), reply.digest()))
            : run.resolveToken(
                agent, new Token(scope.iteration(), reply.ciphertext(), polled.digest()));
    return !Arrays.equals(chosen.watts(), run.resolveToken(agent, polled).watts());
  }

  private int countMovers(Message.Envelope envelope, BitSet parts) {
    return parts.stream()
        .map(
            part ->
                part == envelope.scope().cohort()
                    ? getBatch(envelope, part).listedMoverCount
                    : getBatch(envelope, part).forwardedMoverCount)
        .sum();
  }

  private BatchTruth getBatch(Message.Envelope envelope, int cohort) {
    return batches.computeIfAbsent(
        new BatchId(envelope.run(), envelope.scope().iteration(), cohort),
        unused -> new BatchTruth());
  }
}
