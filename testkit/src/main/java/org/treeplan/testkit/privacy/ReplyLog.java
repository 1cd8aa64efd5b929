package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.check.RunTruth;

/** Decrypts and keeps every reply of one run, since a late reply is opened in a later iteration. */
final class ReplyLog {
  private record Polled(Poll poll, Token token, ReplyTruth.HolderSet holderSet) {}

  private final RunTruth run;
  private final Parties parties;
  private final CiphertextChecker ciphertexts = new CiphertextChecker();
  private final List<ReplyTruth> replies = new ArrayList<>();
  private final Map<Long, Map<Integer, Polled>> pollsByIteration = new HashMap<>();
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

  void recordPoll(Message.HostPoll message) {
    Poll poll = message.poll();
    for (CohortPoll cohort : message.cohorts()) {
      ReplyTruth.HolderSet holderSet =
          new ReplyTruth.HolderSet(
              cohort.holders().stream().mapToInt(Party::agent).toArray(),
              cohort.holders().stream()
                  .mapToInt(holder -> parties.getKeyOwner(holder.publicKey()))
                  .toArray());
      for (int row = 0; row < cohort.agents().length; row++) {
        getEntries(pollsByIteration, poll.iteration())
            .put(cohort.agents()[row], new Polled(poll, cohort.tokens().get(row), holderSet));
      }
    }
  }

  ReplyTruth recordReply(Message.MemberAnswer answer) {
    int agent = answer.member().agent();
    MaskedReply reply = answer.reply().orElseThrow();
    Polled polled =
        Objects.requireNonNull(getEntries(pollsByIteration, answer.iteration()).get(agent));
    boolean isOffset = answer.offer().filter(Offer::isReplied).isPresent();
    boolean isDryRun = !isOffset && polled.poll().kind() == IterationKind.DRY_RUN;
    ReplyTruth.Kind kind = isOffset ? classifyOffset(polled.token()) : ReplyTruth.Kind.MOVE;
    Selection previous =
        run.resolveToken(agent, isOffset ? polled.token().withoutShift() : polled.token());
    Selection chosen = isDryRun ? previous : run.resolveToken(agent, reply.token());
    int firstSlot = polled.poll().hasRounds() ? run.getRequest().getFrozenSlotCount() : 0;
    ReplyTruth truth =
        new ReplyTruth(
            replies.size(),
            agent,
            kind,
            polled.holderSet(),
            kind == ReplyTruth.Kind.JOIN
                ? new int[run.getRequest().getSlotCount()]
                : getWatts(previous, firstSlot),
            getWatts(chosen, firstSlot),
            chosen.plans().isPresent()
                && chosen.watts().length > run.getRequest().getDaySlotCount(),
            ReplyTruth.computeChecksum(reply.words(), run.getRequest().getSlotCount()));
    ciphertexts.checkReply(isDryRun, polled.token(), answer, truth);
    if (chosen.plans().isPresent()) {
      ciphertexts.checkBlinding(chosen, reply.token(), truth);
    }
    replies.add(truth);
    repliesByTag.put(reply.token().tag(), truth);
    getEntries(repliesByNonce, answer.iteration()).putIfAbsent(agent, truth);
    return truth;
  }

  /** An agent that restarts can answer a poll again, under a new key. The relay sums one answer. */
  void recordRelaySum(CohortSum sum) {
    for (int row = 0; row < sum.agents().length; row++) {
      Token token = sum.tokens().get(row);
      ReplyTruth reply = repliesByTag.get(token.tag());
      if (reply != null) {
        getEntries(repliesByNonce, token.iteration()).put(reply.agent(), reply);
      }
    }
  }

  void recordBackup(Command.Backup backup) {
    ciphertexts.checkBackup(backup, run.getLatestSelection(backup.agent()).kind());
  }

  private static ReplyTruth.Kind classifyOffset(Token polled) {
    return polled.isAnchored() ? ReplyTruth.Kind.REVISION : ReplyTruth.Kind.JOIN;
  }

  /** Returns the counted load, with zeros before {@code firstSlot}. */
  private static int[] getWatts(Selection selection, int firstSlot) {
    if (firstSlot == 0) {
      return selection.countedWatts();
    }
    int[] watts = selection.countedWatts().clone();
    Arrays.fill(watts, 0, firstSlot, 0);
    return watts;
  }

  private static <T> Map<Integer, T> getEntries(
      Map<Long, Map<Integer, T>> entries, long iteration) {
    return entries.computeIfAbsent(iteration, unused -> new HashMap<>());
  }
}
