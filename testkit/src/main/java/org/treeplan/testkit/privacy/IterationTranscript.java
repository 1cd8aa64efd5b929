package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.Invariant.PRIVATE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.topology.Team;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.testkit.privacy.Reading.Content;
import org.treeplan.testkit.privacy.Reading.Role;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * All vectors of one iteration. A vector counts as read once it is sent, even if it arrives after a
 * timeout or never. Each one is checked to equal the sum that it is recorded as.
 */
final class IterationTranscript {
  /** A collector's request for the masks of {@code parts}. */
  private record MaskRequest(int cohort, BitSet parts) {}

  /** A pool that a child has passed to {@code cohort}. */
  private record PoolId(int cohort, int part) {}

  private record ReplyId(int agent, ByteBuffer nonce) {}

  private final RunTruth run;
  private final Scope firstScope;
  private final Topology topology;
  private final List<ReplyTruth> replies = new ArrayList<>();
  private final Map<ReplyId, Integer> replyIndexes = new HashMap<>();
  private final Map<Integer, int[]> listsByCohort = new HashMap<>();
  private final Map<PoolId, int[]> pools = new HashMap<>();
  private final Map<MaskRequest, int[]> requestedReplies = new HashMap<>();
  private final Map<MaskRequest, Map<Content, Long>> maskChecksums = new HashMap<>();
  private final List<int[]> batches = new ArrayList<>();
  private final List<Reading> readings = new ArrayList<>();

  IterationTranscript(RunTruth run, Scope firstScope, Topology topology) {
    this.run = run;
    this.firstScope = firstScope;
    this.topology = topology;
  }

  void recordReply(int relayHost, ReplyTruth reply, byte[] nonce) {
    replyIndexes.put(new ReplyId(reply.agent(), ByteBuffer.wrap(nonce)), replies.size());
    readings.add(
        new Reading(relayHost, Role.RELAY, Content.MASKED_DELTA, new int[] {replies.size()}));
    replies.add(reply);
  }

  /** Records a message between tree roles that is addressed to {@code host}. */
  void recordMessage(int host, Message.Envelope envelope) {
    AgentMessage body = envelope.body();
    int cohort = envelope.scope().cohort();
    if (body instanceof AgentMessage.RelayReply sum) {
      recordSum(
          new Reading(
              host,
              Role.COLLECTOR,
              Content.MASKED_DELTA,
              findReplies(cohort, sum.batch().members(), sum.nonces())),
          sum.words());
    } else if (body instanceof AgentMessage.ReplyList list) {
      int[] batch = findReplies(cohort, list.members(), list.nonces());
      listsByCohort.put(cohort, batch);
      batches.add(batch);
    } else if (body instanceof AgentMessage.OpenParts open) {
      requestedReplies.put(
          new MaskRequest(cohort, open.parts()), collectParts(cohort, open.parts()));
    } else if (body instanceof AgentMessage.ForwardParts forward) {
      pools.put(
          new PoolId(topology.getTree().getParent(cohort), forward.parts().nextSetBit(0)),
          collectParts(cohort, forward.parts()));
    } else if (body instanceof AgentMessage.MaskSum masks) {
      recordMaskSum(host, envelope, masks);
    } else if (body instanceof AgentMessage.PooledMask mask) {
      readings.add(
          new Reading(
              host,
              Role.HOLDER,
              getMaskContent(envelope.scope(), envelope.to()),
              getReplies(pools, new PoolId(cohort, mask.part()))));
    } else if (body instanceof AgentMessage.Report report) {
      report
          .pool()
          .ifPresent(
              pool ->
                  recordSum(
                      new Reading(
                          host,
                          Role.COLLECTOR,
                          Content.MASKED_DELTA,
                          collectCohorts(pool.cohorts())),
                      pool.words()));
      for (AgentMessage.Proposal proposal : report.proposals()) {
        recordSum(
            new Reading(host, Role.COLLECTOR, Content.DELTA, collectCohorts(proposal.cohorts())),
            proposal.delta());
      }
    }
  }

  void recordJoinBatch(JoinBatch batch) {
    BitSet cohorts = new BitSet();
    batch.tokens().agents().stream().map(topology::getCohort).forEach(cohorts::set);
    recordSum(
        new Reading(Reading.LEDGER_PEER, Role.LEDGER, Content.DELTA, collectCohorts(cohorts)),
        batch.delta());
  }

  /**
   * Returns what each peer can open with all of its roles, and checks that these sums are disjoint,
   * consist of whole batches and have {@code min_movers} movers. Every combination of them then has
   * as many.
   */
  List<OpenedSum> verifyOpenableSums() {
    List<OpenedSum> sums = new ArrayList<>();
    Map<Integer, List<int[]>> batchesByFirstReply =
        batches.stream()
            .filter(batch -> batch.length > 0)
            .collect(Collectors.groupingBy(batch -> batch[0]));
    readings.stream()
        .collect(Collectors.groupingBy(Reading::peer))
        .forEach(
            (peer, received) -> {
              BitSet covered = new BitSet();
              for (int[] sum : OpenableSums.computeBasis(received, replies.size())) {
                List<ReplyTruth> movers =
                    Arrays.stream(sum).mapToObj(replies::get).filter(ReplyTruth::isMover).toList();
                Supplier<String> subject =
                    () ->
                        "peer %d with roles %s can open "
                            .formatted(
                                peer,
                                received.stream().map(Reading::role).distinct().sorted().toList());
                requireInvariant(
                    movers.size() >= run.getRequest().tree().minMovers(),
                    () -> subject.get() + "a sum of " + movers.size() + " movers");
                requireInvariant(
                    Arrays.stream(sum).noneMatch(covered::get),
                    () -> subject.get() + "overlapping sums");
                requireInvariant(
                    countRepliesInWholeBatches(sum, batchesByFirstReply) >= sum.length,
                    () -> subject.get() + "a part of a batch");
                Arrays.stream(sum).forEach(covered::set);
                sums.add(new OpenedSum(firstScope.kind(), peer, movers));
              }
            });
    return sums;
  }

  private static int countRepliesInWholeBatches(
      int[] sum, Map<Integer, List<int[]>> batchesByFirstReply) {
    return Arrays.stream(sum)
        .mapToObj(reply -> batchesByFirstReply.getOrDefault(reply, List.of()))
        .flatMap(List::stream)
        .filter(
            batch -> Arrays.stream(batch).allMatch(reply -> Arrays.binarySearch(sum, reply) >= 0))
        .mapToInt(batch -> batch.length)
        .sum();
  }

  private void recordSum(Reading reading, long[] words) {
    requireChecksum(
        computeChecksum(words),
        reading,
        reading.content() == Content.DELTA
            ? ReplyTruth::computeDeltaChecksum
            : ReplyTruth::maskedChecksum);
    readings.add(reading);
  }

  private void recordMaskSum(int host, Message.Envelope envelope, AgentMessage.MaskSum masks) {
    int cohort = envelope.scope().cohort();
    if (masks.parts().isEmpty()) {
      int replyCount = getReplies(listsByCohort, cohort).length;
      requireInvariant(
          replyCount >= run.getRequest().tree().minMovers()
              || Arrays.stream(ReplyLayout.getStatistics(masks.words()))
                  .allMatch(word -> word == 0),
          () -> "host " + host + " can open the statistics of " + replyCount + " members");
    } else if (masks.words().length > 1) {
      MaskRequest request = new MaskRequest(cohort, masks.parts());
      Reading reading =
          new Reading(
              host,
              Role.COLLECTOR,
              getMaskContent(envelope.scope(), envelope.from()),
              getReplies(requestedReplies, request));
      readings.add(reading);
      long checksum = computeChecksum(masks.words());
      requireInvariant(checksum != 0, () -> "holder " + envelope.from() + " has zero masks");
      Map<Content, Long> checksums =
          maskChecksums.computeIfAbsent(request, unused -> new HashMap<>());
      checksums.put(reading.content(), checksum);
      if (checksums.size() == Team.SIDE_COUNT) {
        requireChecksum(
            checksums.values().stream().mapToLong(Long::longValue).sum(),
            reading,
            ReplyTruth::computeMaskChecksum);
      }
    }
  }

  private void requireChecksum(long checksum, Reading reading, ToLongFunction<ReplyTruth> addend) {
    requireInvariant(
        checksum == Arrays.stream(reading.replies()).mapToObj(replies::get).mapToLong(addend).sum(),
        () ->
            "the %s for peer %d is not the sum of its %d replies"
                .formatted(reading.content(), reading.peer(), reading.replies().length));
  }

  private long computeChecksum(long[] words) {
    return ReplyTruth.computeChecksum(words, run.getRequest().getSlotCount());
  }

  private Content getMaskContent(Scope scope, int holder) {
    return topology.getTeam(scope.cohort(), scope.team(), scope.root()).firstHolder() == holder
        ? Content.FIRST_MASK
        : Content.SECOND_MASK;
  }

  private int[] findReplies(int cohort, BitSet members, byte[] nonces) {
    int[] offsets = members.stream().toArray();
    return IntStream.range(0, offsets.length)
        .mapToObj(
            rank ->
                new ReplyId(
                    topology.getMember(cohort, offsets[rank]),
                    ByteBuffer.wrap(nonces, rank * MaskKeys.NONCE_BYTES, MaskKeys.NONCE_BYTES)))
        .mapToInt(id -> Objects.requireNonNull(replyIndexes.get(id)))
        .sorted()
        .toArray();
  }

  private int[] collectParts(int cohort, BitSet parts) {
    return parts.stream()
        .flatMap(
            part ->
                Arrays.stream(
                    part == cohort
                        ? getReplies(listsByCohort, part)
                        : getReplies(pools, new PoolId(cohort, part))))
        .sorted()
        .toArray();
  }

  private int[] collectCohorts(BitSet cohorts) {
    return cohorts.stream()
        .flatMap(cohort -> Arrays.stream(getReplies(listsByCohort, cohort)))
        .sorted()
        .toArray();
  }

  private static <K> int[] getReplies(Map<K, int[]> repliesByKey, K key) {
    return Objects.requireNonNull(
        repliesByKey.get(key), () -> "no replies are recorded for " + key);
  }

  private void requireInvariant(boolean condition, Supplier<String> message) {
    Violation.require(
        condition,
        PRIVATE,
        () ->
            "%s iteration %x of run %s: %s"
                .formatted(firstScope.kind(), firstScope.iteration(), run.getId(), message.get()));
  }
}
