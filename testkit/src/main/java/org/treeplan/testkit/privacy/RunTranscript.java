package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.testkit.simulation.SimulatedCryptography;
import org.treeplan.testkit.simulation.check.RoundChecker;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Follows the vectors of one run through its roles. A vector counts as read once it is sent, or
 * sealed to a party's key, even if it never arrives. Each one is checked to equal the sum that it
 * is recorded as.
 */
final class RunTranscript {
  private record RequestId(int host, long id) {}

  private record HolderId(long iteration, int cohort, int agent) {}

  private record PoolId(long iteration, int pool) {}

  /** A holder's sum of one mask of each of {@code replies}. */
  private record MaskSum(List<ReplyTruth> replies, int[] terms, long checksum) {}

  private final RunTruth run;
  private final RoundChecker rounds;
  private final Parties parties;
  private final ReplyLog replies;
  private final Knowledge knowledge;
  private final ListChecker lists;
  private final Map<Integer, Topology> topologiesByLayout = new HashMap<>();
  private final Map<Long, Poll> pollsByIteration = new HashMap<>();
  private final Map<RequestId, RoleTask> unansweredTasks = new HashMap<>();
  private final Map<HolderId, RoleTask.CheckList> checkedLists = new HashMap<>();
  private final Map<HolderId, MaskSum> maskSums = new HashMap<>();
  private final Map<HolderId, MaskSum> pads = new HashMap<>();
  private final Map<HolderId, Long> remainderChecksums = new HashMap<>();
  private final Map<PoolId, List<ReplyTruth>> openedPools = new HashMap<>();
  private final Set<RequestId> answeredRequests = new HashSet<>();
  private final BitSet releasedMasks = new BitSet();

  RunTranscript(RunTruth run, RoundChecker rounds, Parties parties) {
    this.run = run;
    this.rounds = rounds;
    this.parties = parties;
    replies = new ReplyLog(run, parties);
    knowledge = new Knowledge(run, parties, replies.getReplies());
    lists = new ListChecker(knowledge);
  }

  void recordMessage(int from, int to, Message message) {
    if (message instanceof Message.RelayPoll poll) {
      pollsByIteration.putIfAbsent(poll.poll().iteration(), poll.poll());
      topologiesByLayout.computeIfAbsent(
          poll.poll().layout(), unused -> rounds.getTopology(poll.poll()));

    } else if (message instanceof Message.MemberAnswer answer && answer.reply().isPresent()) {
      knowledge.addReply(
          parties.getParty(to),
          replies.recordReply(answer, rounds.getReplies().findCurrentReply().orElseThrow()));
    } else if (message instanceof Message.RelayReply reply) {
      reply.sums().forEach(replies::recordRelaySum);
    } else if (message instanceof Message.Forwarded forwarded) {
      recordCall(from, to, forwarded.call());
    }
  }

  List<OpenedSum> verifyOpenableSums() {
    return knowledge.verifyOpenableSums();
  }

  private void recordCall(int from, int to, Call call) {
    if (call instanceof Call.RoleRequest request && Peers.isHost(to)) {
      RequestId id = new RequestId(to, request.id());
      if (!answeredRequests.contains(id) && unansweredTasks.put(id, request.task()) == null) {
        findSums(request.task())
            .ifPresent(
                task ->
                    task.pools()
                        .forEach(
                            pool ->
                                recordPool(parties.getParty(to), task.scope().iteration(), pool)));
      }
    } else if (call instanceof Call.RoleResponse response
        && !(response.result() instanceof RoleResult.Declined)) {
      RequestId id = new RequestId(from, response.id());
      RoleTask task = unansweredTasks.remove(id);
      if (task != null) {
        answeredRequests.add(id);
        recordResult(response.sender(), task, response.result());
      }
    }
  }

  private void recordResult(Party sender, RoleTask task, RoleResult result) {
    if (task instanceof RoleTask.CheckList list) {
      checkedLists.put(getHolderId(list.scope(), sender), list);
    } else if (task instanceof RoleTask.ReleaseMasks release) {
      recordMasks(sender, release, (RoleResult.SealedOutput) result);
    } else {
      findSums(task).ifPresent(sums -> recordApproval(sums, result));
    }
  }

  private void recordMasks(
      Party holder, RoleTask.ReleaseMasks task, RoleResult.SealedOutput output) {
    byte[] ciphertext = output.ciphertext();
    HolderId id = getHolderId(task.scope(), holder);
    SealedContent content = SimulatedCryptography.decodeContent(ciphertext);
    long[] remainder = output.remainder().map(SealedContent.MaskSum::words).orElse(new long[0]);
    long[] words =
        content instanceof SealedContent.ForwardedMasks forwarded
            ? forwarded.masks().words()
            : Aggregate.sum(
                List.of(
                    remainder, ((SealedContent.Pad) content).getMasks(remainder.length).words()));
    List<ReplyTruth> listed = resolveList(Objects.requireNonNull(checkedLists.get(id)));
    knowledge.addList(listed);
    List<ReplyTruth> summed = new ArrayList<>(listed);
    IntStream.Builder terms = IntStream.builder();
    int holderParty = parties.getKeyOwner(holder.publicKey());
    for (ReplyTruth reply : listed) {
      int term = reply.getMaskTerm(holder.agent());
      knowledge.requireInvariant(
          !releasedMasks.get(term),
          () ->
              Parties.describeParty(holderParty)
                  + " releases a mask of agent "
                  + reply.agent()
                  + " twice");
      releasedMasks.set(term);
      terms.add(term);
    }
    if (output.padCiphertext().length > 0) {
      terms.add(recordPad(id, listed, output.padCiphertext()));
    } else if (task.release() == RoleTask.Release.FORWARD) {
      // A faulty device can extend its empty pad, which the coordinator then passes on.
      pads.put(id, new MaskSum(List.of(), new int[0], 0));
    }
    for (Sealed sealed : task.parts()) {
      MaskSum part = getMaskSum(id.iteration(), sealed);
      summed.addAll(part.replies());
      Arrays.stream(part.terms()).forEach(terms);
    }
    lists.checkRelease(task, output, listed, summed);
    MaskSum masks = new MaskSum(summed, terms.build().toArray(), computeChecksum(words));
    maskSums.put(id, masks);
    int recipient = getRecipient(ciphertext);
    if (content instanceof SealedContent.Pad) {
      remainderChecksums.put(id, computeChecksum(remainder));
      knowledge.requireInvariant(
          !Arrays.equals(remainder, words),
          () -> "holder " + holder.agent() + " shows its masks to the operator");
      // An update has no statistics.
      if (output.opensDelta() || !summed.stream().allMatch(ReplyTruth::isUpdate)) {
        knowledge.checkStatistics(recipient, summed);
      }
      if (Objects.requireNonNull(pollsByIteration.get(id.iteration())).hasRounds()) {
        knowledge.checkPunctualReplies(summed, reply -> replies.answersPoll(reply, id.iteration()));
      }
    }
    knowledge.requireInvariant(
        masks.checksum() != 0
            || task.release() == RoleTask.Release.STATISTICS
            || output.lookaheadMoverCount() > 0,
        () -> "holder " + holder.agent() + " has zero masks");
    if (masks.checksum() != 0) {
      knowledge.addMasks(recipient, summed, masks.terms());
    }
  }

  /** Returns the term of a pad that a holder has split off its forwarded masks. */
  private int recordPad(HolderId id, List<ReplyTruth> listed, byte[] ciphertext) {
    var content = (SealedContent.Pad) SimulatedCryptography.decodeContent(ciphertext);
    long[] words = content.getMasks(ReplyLayout.getWidth(run.getRequest().getSlotCount())).words();
    int[] terms = {Terms.getPadTerm(listed.get(0).index())};
    pads.put(id, new MaskSum(List.of(), terms, computeChecksum(words)));
    knowledge.addMasks(getRecipient(ciphertext), listed, terms);
    return terms[0];
  }

  private void recordPool(int party, long iteration, RoleTask.MaskedPool pool) {
    List<MaskSum> sides =
        pool.masks().stream()
            .map(
                side ->
                    pads.getOrDefault(
                        new HolderId(iteration, side.cohort(), side.sender()),
                        getMaskSum(iteration, side)))
            .toList();
    List<ReplyTruth> summed = sides.get(sides.size() - 1).replies();
    long checksum = computeChecksum(pool.subtractPads(new long[pool.getWidth()]));
    if (checksum != 0) {
      long remainderChecksum =
          pool.masks().stream()
              .map(side -> new HolderId(iteration, side.cohort(), side.sender()))
              .mapToLong(holder -> remainderChecksums.getOrDefault(holder, 0L))
              .sum();
      long error =
          checksum
              + remainderChecksum
              + sumReplacedProfiles(iteration, summed)
              - summed.stream().mapToLong(ReplyTruth::maskedChecksum).sum();
      // Narrow words determine only the low half of the checksum.
      knowledge.requireInvariant(
          (pool.narrowWords().length > 0 ? (int) error : error) == 0,
          () -> "a masked pool does not match its %d replies".formatted(summed.size()));
      requireSum(
          "sum of the holders' masks",
          sides.stream().mapToLong(MaskSum::checksum).sum(),
          summed,
          ReplyTruth::computeMaskChecksum);
      openedPools.put(new PoolId(iteration, pool.pool()), summed);
      knowledge.addMaskedSum(party, summed);
    }
  }

  private void recordApproval(RoleTask.Collect task, RoleResult result) {
    long iteration = task.scope().iteration();
    if (result instanceof RoleResult.SealedOutput output) {
      var report = (SealedContent.Report) SimulatedCryptography.decodeContent(output.ciphertext());
      for (SealedContent.Proposal proposal : report.proposals()) {
        List<ReplyTruth> summed = collectPools(iteration, Arrays.stream(proposal.pools()));
        requireSum(
            "proposal",
            computeChecksum(proposal.words()) + sumReplacedProfiles(iteration, summed),
            summed,
            ReplyTruth::deltaChecksum);
        knowledge.addProposal(getRecipient(output.ciphertext()), summed);
      }
    } else if (result instanceof RoleResult.Decision decision) {
      knowledge.addApprovedSum(collectPools(iteration, Arrays.stream(decision.approvedPools())));
    } else {
      // Feedback is not sealed and does not name its pools, so each may be its only one.
      task.checksums()
          .forEach(
              pool ->
                  knowledge.addProposal(
                      Parties.OPERATOR, collectPools(iteration, IntStream.of(pool.pool()))));
    }
  }

  private List<ReplyTruth> resolveList(RoleTask.CheckList list) {
    Scope scope = list.scope();
    Topology topology = Objects.requireNonNull(topologiesByLayout.get(scope.layout()));
    return IntStream.range(0, list.memberIndexes().length)
        .mapToObj(
            row ->
                replies.getReply(
                    topology.getMember(scope.cohort(), list.memberIndexes()[row]),
                    scope.iteration() - list.getNonceAge(row)))
        .toList();
  }

  private List<ReplyTruth> collectPools(long iteration, IntStream pools) {
    return pools
        .mapToObj(pool -> Objects.requireNonNull(openedPools.get(new PoolId(iteration, pool))))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the checksum of the public profiles that the coordinator subtracts from late joins. */
  private long sumReplacedProfiles(long iteration, List<ReplyTruth> summed) {
    if (!Objects.requireNonNull(pollsByIteration.get(iteration)).hasRounds()) {
      return 0;
    }
    return summed.stream()
        .filter(reply -> reply.next().isJoined() && !reply.previous().isJoined())
        .map(reply -> reply.previous().getWatts())
        .map(
            watts ->
                IntStream.range(0, watts.length)
                    .mapToLong(
                        slot -> run.getRequest().getFreeze().isFrozen(slot) ? 0 : watts[slot])
                    .toArray())
        .mapToLong(this::computeChecksum)
        .sum();
  }

  private void requireSum(
      String vector, long checksum, List<ReplyTruth> summed, ToLongFunction<ReplyTruth> addend) {
    knowledge.requireInvariant(
        checksum == summed.stream().mapToLong(addend).sum(),
        () -> "a %s does not match its %d replies".formatted(vector, summed.size()));
  }

  private MaskSum getMaskSum(long iteration, Sealed sealed) {
    return Objects.requireNonNull(
        maskSums.get(new HolderId(iteration, sealed.cohort(), sealed.sender())));
  }

  private int getRecipient(byte[] ciphertext) {
    return parties.getKeyOwner(SimulatedCryptography.getRecipientKey(ciphertext));
  }

  private long computeChecksum(long[] words) {
    return ReplyTruth.computeChecksum(words, run.getRequest().getSlotCount());
  }

  private static HolderId getHolderId(Scope scope, Party holder) {
    return new HolderId(scope.iteration(), scope.cohort(), holder.agent());
  }

  private static Optional<RoleTask.Collect> findSums(RoleTask task) {
    if (task instanceof RoleTask.Decide decide) {
      return decide.sums();
    }
    return task instanceof RoleTask.Collect collect ? Optional.of(collect) : Optional.empty();
  }
}
