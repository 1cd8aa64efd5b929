package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.AgentMessage.MemberReply;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.testkit.simulation.Mutation;
import org.treeplan.testkit.simulation.Violation;

/** Injects one privacy defect at a time, which the audit must report. */
class PrivacyMutationTest {
  private final AuditedCluster audited = new AuditedCluster(1, 200);

  /** Before its join a member's plaintext is zero, so these words are what zero masks produce. */
  @Test
  void detectsZeroMasks() {
    assertDetected(
        "has zero masks",
        rewriteReplies(
            (agent, reply) ->
                new MemberReply(
                    new long[reply.words().length],
                    reply.nonce(),
                    reply.ciphertext(),
                    reply.digest())));
  }

  @Test
  void detectsRepeatedNonce() {
    assertDetected(
        "repeats a nonce",
        rewriteReplies(
            (agent, reply) ->
                new MemberReply(
                    reply.words(),
                    new byte[reply.nonce().length],
                    reply.ciphertext(),
                    reply.digest())));
  }

  @Test
  void detectsMaskThatIgnoresItsNonce() {
    Map<Integer, long[]> firstWords = new HashMap<>();
    assertDetected(
        "repeats a mask",
        rewriteReplies(
            (agent, reply) ->
                new MemberReply(
                    firstWords.computeIfAbsent(agent, unused -> reply.words().clone()),
                    reply.nonce(),
                    reply.ciphertext(),
                    reply.digest())));
  }

  @Test
  void detectsUnmaskedMovedFlag() {
    assertDetected(
        "is not uniform",
        rewriteReplies(
            (agent, reply) -> {
              ReplyLayout.setHeader(reply.words(), new long[0], false);
              return reply;
            }));
  }

  @Test
  void detectsOpeningWithTooFewMovers() {
    assertDetected(
        "can open a sum of",
        message -> {
          if (message instanceof Message.Envelope envelope
              && envelope.scope().kind() == IterationKind.MOVE
              && envelope.body() instanceof MemberReply reply) {
            long[] extraMover = new long[reply.words().length];
            ReplyLayout.setHeader(extraMover, new long[0], true);
            Aggregate.add(reply.words(), extraMover);
          }
          return message;
        });
  }

  private static UnaryOperator<Message> rewriteReplies(
      BiFunction<Integer, MemberReply, MemberReply> rewrite) {
    return message ->
        message instanceof Message.Envelope envelope && envelope.body() instanceof MemberReply reply
            ? new Message.Envelope(
                envelope.run(),
                envelope.scope(),
                envelope.from(),
                envelope.to(),
                rewrite.apply(envelope.from(), reply))
            : message;
  }

  private void assertDetected(String expectedMessage, UnaryOperator<Message> rewrite) {
    audited.submitPlansFrom(0);
    audited.simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            return rewrite.apply(message);
          }
        });
    assertThatThrownBy(audited::executeRuns)
        .isInstanceOf(Violation.class)
        .hasMessageStartingWith("PRIVATE")
        .hasMessageContaining(expectedMessage);
  }
}
