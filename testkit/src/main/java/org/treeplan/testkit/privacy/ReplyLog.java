package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
  private record Polled(IterationKind kind, Token token, ReplyTruth.Team team) {}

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
      ReplyTruth.Team team =
          new ReplyTruth.Team(
              cohort.holders().stream().mapToInt(Party::agent).toArray(),
              cohort.holders().stream()
                  .mapToInt(holder -> parties.getKeyOwner(holder.publicKey()))
                  .toArray());
      for (int row = 0; row < cohort.agents().length; row++) {
        getEntries(pollsByIteration, poll.iteration())
            .put(cohort.agents()[row], new Polled(poll.kind(), cohort.tokens().get(row), team));
      }
    }
  }

  ReplyTruth recordReply(Message.MemberAnswer answer) {
    int agent = answer.member().agent();
    MaskedReply reply = answer.reply().orElseThrow();
    Polled polled =
        Objects.requireNonNull(getEntries(pollsByIteration, answer.iteration()).get(agent));
    boolean isDryRun = polled.kind() == IterationKind.DRY_RUN;
    Optional<Selection> previous = findSelection(agent, polled.token());
    Optional<Selection> chosen = isDryRun ? previous : findSelection(agent, reply.token());
    ReplyTruth truth =
        new ReplyTruth(
            replies.size(),
            agent,
            isDryRun ? ReplyTruth.Kind.MOVE : classifyReply(polled.token(), reply.token()),
            polled.team(),
            getWatts(previous),
            getWatts(chosen),
            chosen
                .filter(plan -> plan.watts().length > run.getRequest().getDaySlotCount())
                .isPresent(),
            ReplyTruth.computeChecksum(reply.words(), run.getRequest().getSlotCount()));
    ciphertexts.checkReply(isDryRun, polled.token(), answer, truth);
    chosen.ifPresent(selection -> ciphertexts.checkBlinding(selection, reply.token(), truth));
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
    ciphertexts.checkBackup(backup);
  }

  private static ReplyTruth.Kind classifyReply(Token polled, Token token) {
    if (!polled.isJoined()) {
      return ReplyTruth.Kind.JOIN;
    }
    return token.digest() == polled.digest() ? ReplyTruth.Kind.MOVE : ReplyTruth.Kind.REVISION;
  }

  private Optional<Selection> findSelection(int agent, Token token) {
    return Optional.of(token)
        .filter(Token::isJoined)
        .map(joined -> run.resolveToken(agent, joined));
  }

  private int[] getWatts(Optional<Selection> selection) {
    return selection
        .map(Selection::countedWatts)
        .orElseGet(() -> new int[run.getRequest().getSlotCount()]);
  }

  private static <T> Map<Integer, T> getEntries(
      Map<Long, Map<Integer, T>> entries, long iteration) {
    return entries.computeIfAbsent(iteration, unused -> new HashMap<>());
  }
}
