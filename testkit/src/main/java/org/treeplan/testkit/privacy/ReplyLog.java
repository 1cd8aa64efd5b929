package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.check.PlanParts;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.check.UnmaskedReply;

/** Keeps every reply of one run, since a late reply is opened in a later iteration. */
final class ReplyLog {

  private final RunTruth run;
  private final Parties parties;
  private final CiphertextChecker ciphertexts = new CiphertextChecker();
  private final List<ReplyTruth> replies = new ArrayList<>();
  private final IdentityHashMap<List<Party>, ReplyTruth.HolderSet> holderSets =
      new IdentityHashMap<>();
  private final Map<Long, ReplyTruth> repliesByTag = new HashMap<>();
  private final Map<Long, Map<Integer, ReplyTruth>> repliesByNonce = new HashMap<>();

  ReplyLog(RunTruth run, Parties parties) {
    this.run = run;
    this.parties = parties;
  }

  /** Returns all replies, by {@link ReplyTruth#index}. */
  List<ReplyTruth> getReplies() {
    return replies;
  }

  ReplyTruth getReply(int agent, long nonce) {
    return Objects.requireNonNull(
        getEntries(repliesByNonce, nonce).get(agent),
        () -> "agent " + agent + " has sent no reply with nonce " + nonce);
  }

  boolean answersPoll(ReplyTruth reply, long iteration) {
    return reply.equals(getEntries(repliesByNonce, iteration).get(reply.agent()));
  }

  ReplyTruth recordReply(Message.MemberAnswer answer, UnmaskedReply unmasked) {
    int agent = answer.member().agent();
    MaskedReply reply = answer.reply().orElseThrow();
    RunRequest request = run.getRequest();
    int slotCount = Math.min(request.getSlotCount(), unmasked.delta().length);
    ReplyTruth truth =
        new ReplyTruth(
            replies.size(),
            agent,
            unmasked.isUpdate(),
            holderSets.computeIfAbsent(unmasked.holders(), this::createHolderSet),
            unmasked.previous(),
            unmasked.next(),
            listChangedParts(unmasked),
            (unmasked.next().isLong(request.getDaySlotCount())
                    || unmasked.previous().isLong(request.getDaySlotCount()))
                && !run.isDayOnly(agent),
            unmasked.isUpdate() && parties.isExposed(agent, run),
            ReplyTruth.computeChecksum(
                Arrays.stream(unmasked.delta()).asLongStream().toArray(), slotCount),
            ReplyTruth.computeChecksum(reply.words(), slotCount));
    ciphertexts.checkReply(answer, unmasked, truth);
    replies.add(truth);
    repliesByTag.put(reply.token().tag(), truth);
    getEntries(repliesByNonce, answer.iteration()).putIfAbsent(agent, truth);
    return truth;
  }

  private Set<Part> listChangedParts(UnmaskedReply reply) {
    if (reply.next().equals(reply.previous())) {
      return Set.of();
    }
    PlanParts parts = new PlanParts(run.getRequest());
    Set<Part> changed = EnumSet.allOf(Part.class);
    changed.removeIf(part -> !parts.differIn(part, reply.previous(), reply.next()));
    if (!reply.previous().isJoined()) {
      // Nobody can know that a first plan is zero.
      changed.addAll(Set.of(Part.LOAD, Part.ENERGY));
    }
    return changed;
  }

  private ReplyTruth.HolderSet createHolderSet(List<Party> holders) {
    return new ReplyTruth.HolderSet(
        holders.stream().mapToInt(Party::agent).toArray(),
        holders.stream().mapToInt(holder -> parties.getKeyOwner(holder.publicKey())).toArray());
  }

  /** An agent that restarts can answer a poll again, under a new key. The relay sums one answer. */
  void recordRelaySum(CohortSum sum) {
    for (int row = 0; row < sum.agents().length; row++) {
      Token token = sum.tokens().get(row);
      ReplyTruth reply = repliesByTag.get(token.tag());
      if (reply != null) {
        getEntries(repliesByNonce, token.getIteration(run.getSpec().key()))
            .put(reply.agent(), reply);
      }
    }
  }

  private static <T> Map<Integer, T> getEntries(
      Map<Long, Map<Integer, T>> entries, long iteration) {
    return entries.computeIfAbsent(iteration, unused -> new HashMap<>());
  }
}
