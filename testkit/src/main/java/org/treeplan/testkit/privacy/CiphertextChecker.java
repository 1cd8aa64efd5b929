package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.Invariant.PRIVATE;
import static org.treeplan.testkit.simulation.Violation.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.check.UnmaskedReply;

/**
 * Checks that the members of one run reuse no keystream, and that movers and non-movers send
 * indistinguishable replies.
 */
final class CiphertextChecker {

  /** Uniform bits exceed this many standard deviations with probability below 10^-13. */
  private static final double MAX_DEVIATIONS = 8;

  private record Sample(String field, boolean isMover) {}

  private static final class BitCounts {
    long oneCount;
    long bitCount;
  }

  private final Map<ByteBuffer, Long> noncesByKey = new HashMap<>();
  private final Set<Long> blindings = new HashSet<>();
  private final Set<Long> maskChecksums = new HashSet<>();
  private final Map<Long, Map<Integer, Long>> tokensByNonce = new HashMap<>();

  private final Map<Sample, BitCounts> bitCounts = new HashMap<>();
  private final Set<Integer> replyLengths = new HashSet<>();

  void checkReply(Message.MemberAnswer answer, UnmaskedReply unmasked, ReplyTruth truth) {
    Token polled = unmasked.polledToken();
    int agent = truth.agent();
    MaskedReply reply = answer.reply().orElseThrow();
    Token token = reply.token();
    require(truth.computeMaskChecksum() != 0, PRIVATE, () -> "agent " + agent + " has zero masks");
    Long lastNonce =
        noncesByKey.put(
            ByteBuffer.wrap(answer.member().publicKey()), token.getIteration(answer.run()));
    require(
        lastNonce == null || lastNonce < token.getIteration(answer.run()),
        PRIVATE,
        () -> "agent " + agent + " repeats a nonce");
    require(
        maskChecksums.add(truth.computeMaskChecksum()),
        PRIVATE,
        () -> "agent " + agent + " repeats a mask");

    if (unmasked.poll().hasRounds()) {
      replyLengths.add(reply.words().length);
    }
    require(
        replyLengths.size() <= 1,
        PRIVATE,
        () -> "the reply of agent " + agent + " differs from others in its length");
    boolean isMover = truth.isMover();
    long oneCount = Arrays.stream(reply.words()).map(Long::bitCount).sum();
    addBits(new Sample("words", isMover), oneCount, Long.SIZE * reply.words().length);
    if (unmasked.poll().kind() != IterationKind.DRY_RUN) {
      checkToken(token, unmasked, truth);
    }
    for (long word : ReplyLayout.getStatisticsSection(reply.words())) {
      addWord(new Sample("statistics", isMover), word);
    }
    addWord(new Sample("count", isMover), ReplyLayout.getCountWord(reply.words()));
    addWord(
        new Sample("checksum change", isMover),
        token.getBlindedChecksum() - polled.getBlindedChecksum());
  }

  /** A token would identify its plan unless its pad and its blinding value are fresh. */
  private void checkToken(Token token, UnmaskedReply unmasked, ReplyTruth truth) {
    require(
        isOnlyValue(
            tokensByNonce.computeIfAbsent(token.nonce(), unused -> new HashMap<>()),
            truth.agent(),
            token.ciphertext()),
        PRIVATE,
        () -> "agent " + truth.agent() + " encrypts two plans with one pad");
    addWord(new Sample("token", truth.isMover()), token.ciphertext());
    addWord(
        new Sample("token XOR polled token", truth.isMover()),
        token.ciphertext() ^ unmasked.polledToken().ciphertext());
    long blinding =
        token.getBlindedChecksum() - LinearChecksum.compute(unmasked.next().toAggregate());
    require(
        blinding != 0 && blindings.add(blinding),
        PRIVATE,
        () -> "agent " + truth.agent() + " has a zero or repeated blinding value");
    addWord(new Sample("blinding", truth.isMover()), blinding);
  }

  private void addWord(Sample sample, long word) {
    addBits(sample, Long.bitCount(word), Long.SIZE);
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
