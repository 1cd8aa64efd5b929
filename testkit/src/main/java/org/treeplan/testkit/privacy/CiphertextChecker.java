package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.Invariant.PRIVATE;
import static org.treeplan.testkit.simulation.Violation.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.token.Token;

/**
 * Checks that the members of one run reuse no keystream, and that movers and non-movers send
 * indistinguishable replies.
 */
final class CiphertextChecker {
  private static final Codec<AgentMessage> CODEC = Codec.of(AgentMessage.class);

  /** Uniform bits exceed this many standard deviations with probability below 10^-13. */
  private static final double MAX_DEVIATIONS = 8;

  /** A value that is scoped to the keys of one agent. */
  private record AgentValue(int agent, Object value) {}

  private record Sample(String field, boolean isMover) {}

  private static final class BitCounts {
    long oneCount;
    long bitCount;
  }

  private final Set<AgentValue> nonces = new HashSet<>();
  private final Set<Long> maskChecksums = new HashSet<>();
  private final Map<AgentValue, Byte> tokensByIteration = new HashMap<>();
  private final Map<Integer, ByteBuffer> backupsByAgent = new HashMap<>();
  private final Map<Sample, BitCounts> bitCounts = new HashMap<>();
  private final Set<Integer> replyLengths = new HashSet<>();

  void checkReply(Scope scope, Token polled, AgentMessage.MemberReply reply, ReplyTruth truth) {
    int agent = truth.agent();
    require(truth.computeMaskChecksum() != 0, PRIVATE, () -> "agent " + agent + " has zero masks");
    require(
        nonces.add(new AgentValue(agent, ByteBuffer.wrap(reply.nonce()))),
        PRIVATE,
        () -> "agent " + agent + " repeats a nonce");
    require(
        maskChecksums.add(truth.computeMaskChecksum()),
        PRIVATE,
        () -> "agent " + agent + " repeats a mask");
    require(
        isOnlyValue(
            tokensByIteration, new AgentValue(agent, scope.iteration()), reply.ciphertext()),
        PRIVATE,
        () -> "agent " + agent + " encrypts two plan indexes with one pad");
    // The length of a join reply varies with its keyed digest.
    if (!scope.kind().isJoin()) {
      replyLengths.add(CODEC.encode(reply).length);
      require(
          replyLengths.size() == 1 && reply.digest() == 0,
          PRIVATE,
          () -> "the reply of agent " + agent + " differs from others in its length or digest");
    }
    long oneCount = Arrays.stream(reply.words()).map(Long::bitCount).sum();
    addBits(new Sample("words", truth.isMover()), oneCount, Long.SIZE * reply.words().length);
    if (polled.isJoined() || scope.kind().isJoin()) {
      addByte(new Sample("token", truth.isMover()), reply.ciphertext());
      addByte(
          new Sample("token XOR polled token", truth.isMover()),
          reply.ciphertext() ^ polled.ciphertext());
    }
    for (long word : ReplyLayout.getHeader(reply.words(), true)) {
      addBits(new Sample("header", truth.isMover()), Long.bitCount(word), Long.SIZE);
    }
  }

  /** A backup has a constant nonce, so its key must encrypt only one plaintext. */
  void checkBackup(Command.Backup backup) {
    require(
        isOnlyValue(backupsByAgent, backup.agent(), ByteBuffer.wrap(backup.ciphertext())),
        PRIVATE,
        () -> "agent " + backup.agent() + " encrypts two backups with one nonce");
  }

  private void addByte(Sample sample, int value) {
    addBits(sample, Integer.bitCount(value & 0xff), Byte.SIZE);
  }

  private void addBits(Sample sample, long oneCount, int bitCount) {
    BitCounts counts = bitCounts.computeIfAbsent(sample, unused -> new BitCounts());
    counts.oneCount += oneCount;
    counts.bitCount += bitCount;
    require(
        Math.abs(2.0 * counts.oneCount - counts.bitCount)
            <= MAX_DEVIATIONS * Math.sqrt((double) counts.bitCount),
        PRIVATE,
        () ->
            "%s is not uniform: %d of %d bits are set"
                .formatted(sample, counts.oneCount, counts.bitCount));
  }

  private static <K, V> boolean isOnlyValue(Map<K, V> values, K key, V value) {
    return values.computeIfAbsent(key, unused -> value).equals(value);
  }
}
