package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.Invariant.PRIVATE;
import static org.treeplan.testkit.simulation.Violation.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;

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
  private final Map<Long, Map<Integer, Byte>> tokensByIteration = new HashMap<>();
  private final Map<Integer, ByteBuffer> backupsByAgent = new HashMap<>();
  private final Map<Sample, BitCounts> bitCounts = new HashMap<>();
  private final Set<Integer> replyLengths = new HashSet<>();
  private final Map<Selection.Kind, Integer> backupLengths = new HashMap<>();

  void checkReply(boolean isDryRun, Token polled, Message.MemberAnswer answer, ReplyTruth truth) {
    int agent = truth.agent();
    MaskedReply reply = answer.reply().orElseThrow();
    Token token = reply.token();
    require(truth.computeMaskChecksum() != 0, PRIVATE, () -> "agent " + agent + " has zero masks");
    Long lastNonce =
        noncesByKey.put(ByteBuffer.wrap(answer.member().publicKey()), token.iteration());
    require(
        lastNonce == null || lastNonce < token.iteration(),
        PRIVATE,
        () -> "agent " + agent + " repeats a nonce");
    require(
        maskChecksums.add(truth.computeMaskChecksum()),
        PRIVATE,
        () -> "agent " + agent + " repeats a mask");
    require(
        isOnlyValue(
            tokensByIteration.computeIfAbsent(token.iteration(), unused -> new HashMap<>()),
            agent,
            token.ciphertext()),
        PRIVATE,
        () -> "agent " + agent + " encrypts two plan indexes with one pad");
    replyLengths.add(reply.words().length);
    require(
        replyLengths.size() == 1
            && truth.isJoin() == answer.offer().filter(Offer::isReplied).isPresent(),
        PRIVATE,
        () -> "the reply of agent " + agent + " differs from others in its length or status");
    boolean isMover = truth.isMover();
    long oneCount = Arrays.stream(reply.words()).map(Long::bitCount).sum();
    addBits(new Sample("words", isMover), oneCount, Long.SIZE * reply.words().length);
    if (!isDryRun) {
      addByte(new Sample("token", isMover), token.ciphertext());
      addByte(
          new Sample("token XOR polled token", isMover), token.ciphertext() ^ polled.ciphertext());
    }
    for (long word : ReplyLayout.getStatisticsSection(reply.words())) {
      addWord(new Sample("statistics", isMover), word);
    }
    addWord(new Sample("count", isMover), ReplyLayout.getCountWord(reply.words()));
    addWord(
        new Sample("checksum change", isMover),
        token.getBlindedChecksum() - polled.getBlindedChecksum());
  }

  /** A token's checksum would identify the plan unless its blinding value is fresh. */
  void checkBlinding(Selection selection, Token token, ReplyTruth truth) {
    long blinding = token.getBlindedChecksum() - computePlanChecksum(selection);
    require(
        blinding != 0 && blindings.add(blinding),
        PRIVATE,
        () -> "agent " + truth.agent() + " has a zero or repeated blinding value");
    addWord(new Sample("blinding", truth.isMover()), blinding);
  }

  /** A backup has a constant nonce, so its key must encrypt only one plaintext. */
  void checkBackup(Command.Backup backup, Selection.Kind kind) {
    // The operator knows which homes are counted by an estimate, whose backups are longer.
    require(
        isOnlyValue(backupLengths, kind, backup.ciphertext().length),
        PRIVATE,
        () -> "the backup of agent " + backup.agent() + " differs from others in its length");
    require(
        isOnlyValue(backupsByAgent, backup.agent(), ByteBuffer.wrap(backup.ciphertext())),
        PRIVATE,
        () -> "agent " + backup.agent() + " encrypts two backups with one nonce");
  }

  static long computePlanChecksum(Selection selection) {
    int slotCount = selection.watts().length;
    long[] whole = new long[Aggregate.getWidth(slotCount)];
    selection.plans().orElseThrow().addTo(whole, selection.planIndex(), 1);
    return LinearChecksum.compute(
        LongStream.concat(
                Arrays.stream(selection.countedWatts()).asLongStream(),
                Arrays.stream(whole, slotCount, whole.length))
            .toArray());
  }

  private void addWord(Sample sample, long word) {
    addBits(sample, Long.bitCount(word), Long.SIZE);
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
