package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.timing.ReplyWindow;
import org.treeplan.protocol.token.Token;

/** One poll at one relay, from the coordinator's request to the sums of the masked replies. */
final class RelayIteration {
  private static final long WAIT_TICK_NANOS = 50_000_000;

  /**
   * An offset that has been in this many unreleased sums may be their fault, so it is requested
   * anew.
   */
  private static final int MAX_SUMMED_COUNT = 4;

  /** One polled member. */
  static final class Row {
    private final MemberState member;
    private final SumBuilder sum;
    private final int index;
    private final Token baseToken;
    private final long moveBasis;
    private final long offsetBasis;
    private int keyId;
    private boolean isAwaited;
    private boolean isSummed;

    private Row(
        MemberState member,
        SumBuilder sum,
        int index,
        Token baseToken,
        long moveBasis,
        long offsetBasis,
        int keyId) {
      this.baseToken = baseToken;
      this.member = member;
      this.sum = sum;
      this.index = index;
      this.moveBasis = moveBasis;
      this.offsetBasis = offsetBasis;
      this.keyId = keyId;
    }
  }

  private final Relay relay;
  private final int coordinator;
  private final Poll poll;
  private final int wave;
  private final boolean isFirst;
  private final Message.RelayRules rules;
  private final long startNanos;
  private final List<Row> rows = new ArrayList<>();
  private final List<SumBuilder> sums = new ArrayList<>();
  private final AnswerGroups answers = new AnswerGroups();
  private final List<Message.Announcement> announcements = new ArrayList<>();
  private final BitSet longPlanAgents = new BitSet();
  private final ReplyWindow window;
  private Message.@Nullable RelayReply reply;

  /** Sums the late replies that are still valid, and polls the other members. */
  RelayIteration(Relay relay, int coordinator, Message.RelayPoll request, boolean isFirst) {
    this.isFirst = isFirst;
    this.relay = relay;
    this.coordinator = coordinator;
    poll = request.poll();
    wave = request.wave();
    rules = request.rules();
    startNanos = relay.scheduler.getNanoTime();
    request.cohorts().forEach(cohort -> addRows(request, cohort));
    List<Row> polled = new ArrayList<>();
    int responsiveCount = 0;
    for (Row row : rows) {
      if (!useHeldAnswer(row, false)
          && (rules.waitNanos() > 0
              || row.member.needsPoll(getBasis(row), rules.firstValidIteration(), startNanos))) {
        row.isAwaited = true;
        responsiveCount +=
            row.member.answeredIteration == row.member.polledIteration
                    && !relay.latencies.isSlow(row.member.latencyNanos)
                ? 1
                : 0;
        polled.add(row);
      }
    }
    window =
        new ReplyWindow(
            relay.scheduler,
            relay.timeout,
            polled.size(),
            responsiveCount,
            rules.closeFraction() * responsiveCount,
            this::awaitSlowMembers);
    sendPolls(polled);
  }

  /** Returns a positive value if {@code other} is a later poll, and 0 if it repeats this one. */
  int compareWith(Message.RelayPoll other) {
    int order = Long.compare(other.poll().iteration(), poll.iteration());
    return order != 0 ? order : other.wave() - wave;
  }

  void receiveAnswer(Row row) {
    boolean answersThisPoll = row.member.answeredIteration == poll.iteration();
    boolean isPrompt =
        answersThisPoll && window.isOpen() && !relay.latencies.isSlow(row.member.latencyNanos);
    if (!row.isSummed && (useHeldAnswer(row, isPrompt) || answersThisPoll) && row.isAwaited) {
      row.isAwaited = false;
      window.recordAnswer();
    }
  }

  void close() {
    if (reply == null) {
      rows.forEach(row -> row.member.row = null);
      reply =
          new Message.RelayReply(
              poll.getRun(),
              poll.iteration(),
              wave,
              sums.stream().map(SumBuilder::build).filter(sum -> sum.agents().length > 0).toList(),
              answers.build(),
              announcements,
              relay.takeRequestingAgents(),
              isFirst,
              longPlanAgents,
              relay.takeLateAgents(),
              answers.listOffers());
      rows.clear();
      sums.clear();
    }
  }

  void sendReplyIfClosed() {
    if (reply != null) {
      relay.network.send(coordinator, reply);
    }
  }

  private void addRows(Message.RelayPoll request, CohortPoll cohort) {
    SumBuilder sum = new SumBuilder(cohort, rules.slotCount());
    sums.add(sum);
    long holderSetId = cohort.computeHolderSetId(poll.layout());
    for (int index = 0; index < cohort.agents().length; index++) {
      MemberState member = relay.getMember(request.hosts()[rows.size()], cohort.agents()[index]);
      Token token = cohort.tokens().get(index);
      int agent = cohort.agents()[index];
      member.row =
          new Row(
              member,
              sum,
              index,
              token,
              MaskedReply.computeBasis(holderSetId, agent, token),
              MaskedReply.computeOffsetBasis(holderSetId, agent, token, poll),
              request.keyIds()[rows.size()]);
      rows.add(member.row);
    }
  }

  /**
   * Reports the member's held answer, and returns whether it has a valid reply for this poll. A
   * stale reply could not be taken out of a masked sum again, so this is the only way into one.
   */
  private boolean useHeldAnswer(Row row, boolean isPrompt) {
    Message.MemberAnswer answer = row.member.heldAnswer;
    row.member.heldAnswer = null;
    boolean hasMove = answer != null && reportAnswer(row, answer, isPrompt);
    if (poll.kind() == IterationKind.JOIN) {
      return sumOffset(row);
    }
    if (answer == null
        || !hasMove
        || !relay.drops.check(
            answer.iteration() >= rules.firstValidIteration(), DropReason.STALE_BASIS)) {
      return false;
    }
    if (poll.kind() == IterationKind.ROLL_CALL) {
      row.member.heldAnswer = answer;
      return true;
    }
    return sumReply(row, answer, row.baseToken);
  }

  /** Returns whether {@code answer} has a move from the current token. */
  private boolean reportAnswer(Row row, Message.MemberAnswer answer, boolean isPrompt) {
    if (!relay.drops.check(isWellFormed(answer), DropReason.MALFORMED)) {
      reportFaulty(row, answer);
      return false;
    }
    int agent = answer.member().agent();
    longPlanAgents.set(agent, answer.hasLongPlans());
    int keyId = answer.member().computeId();
    if (keyId != row.keyId) {
      row.keyId = keyId;
      announcements.add(answer.member());
    }
    Offer offer = answer.offer().orElse(null);
    boolean hasMove = answer.reply().isPresent() && (offer == null || !offer.isReplied());
    boolean isCurrent =
        relay.drops.check(
            (!hasMove || answer.reply().get().basis() == row.moveBasis)
                && (offer == null || offer.anchorDigest() == row.baseToken.getAnchorDigest()),
            DropReason.STALE_BASIS);
    answers.add(
        agent,
        isCurrent ? answer.status() : MemberStatus.UNKNOWN,
        isPrompt,
        isCurrent ? answer.offer() : Optional.empty());
    return hasMove && isCurrent;
  }

  /** The offer is reported again, since the coordinator records the batch by these offers. */
  private boolean sumOffset(Row row) {
    MemberState member = row.member;
    Message.MemberAnswer answer = member.heldOffset;
    if (answer == null) {
      return false;
    }
    if (!relay.drops.check(
        answer.reply().filter(offset -> offset.basis() == row.offsetBasis).isPresent()
            && answer.member().computeId() == row.keyId
            && !isOffsetConsumed(member),
        DropReason.STALE_BASIS)) {
      member.heldOffset = null;
      return false;
    }
    member.summedCount++;
    member.summedIteration = poll.iteration();
    answers.addOffer(answer.member().agent(), answer.offer().orElseThrow());
    return sumReply(row, answer, Token.STANDARD_PROFILE);
  }

  private boolean sumReply(Row row, Message.MemberAnswer answer, Token baseToken) {
    MaskedReply masked = answer.reply().orElseThrow();
    row.isSummed = relay.drops.check(row.sum.isIntact(baseToken, masked), DropReason.CHECKSUM);
    if (row.isSummed) {
      row.sum.add(answer.member().agent(), masked);
    } else {
      reportFaulty(row, answer);
    }
    return row.isSummed;
  }

  private void reportFaulty(Row row, Message.MemberAnswer answer) {
    row.member.discardAnswers();
    answers.add(answer.member().agent(), MemberStatus.FAULTY, false, Optional.empty());
  }

  private long getBasis(Row row) {
    return poll.kind() == IterationKind.JOIN ? row.offsetBasis : row.moveBasis;
  }

  private boolean isOffsetConsumed(MemberState member) {
    return member.summedCount >= MAX_SUMMED_COUNT
        || (member.summedCount > 0 && member.summedIteration <= rules.releasedJoinIteration());
  }

  private boolean isWellFormed(Message.MemberAnswer answer) {
    MaskedReply masked = answer.reply().orElse(null);
    return Keys.isValidPublicKey(answer.member().publicKey())
        && answer.member().powerLimitWatts() > 0
        && (masked == null || masked.token().iteration() == answer.iteration());
  }

  private void awaitSlowMembers() {
    if (reply != null) {
      return;
    }
    long nowNanos = relay.scheduler.getNanoTime();
    List<Row> awaited =
        rules.waitNanos() == 0
            ? List.of()
            : rows.stream()
                .filter(row -> row.isAwaited && relay.isConnected.test(row.member.host))
                .toList();
    // While answers keep arriving, the missing members are queued at an overloaded host.
    boolean isBusy = window.getSilenceNanos() < 2 * WAIT_TICK_NANOS;
    if (awaited.stream()
        .anyMatch(row -> isBusy || getWaitedNanos(row.member, nowNanos) < rules.waitNanos())) {
      if (!isBusy) {
        sendPolls(
            awaited.stream()
                .filter(row -> row.member.needsPoll(getBasis(row), 0, nowNanos))
                .toList());
      }
      relay.scheduler.schedule(WAIT_TICK_NANOS, this::awaitSlowMembers);
    } else {
      close();
      sendReplyIfClosed();
    }
  }

  private long getWaitedNanos(MemberState member, long nowNanos) {
    return Math.max(
        nowNanos - startNanos, member.isSilent ? nowNanos - member.silentSinceNanos : 0);
  }

  /** Sends each host one message. {@code polled} is in cohort order. */
  private void sendPolls(List<Row> polled) {
    long nowNanos = relay.scheduler.getNanoTime();
    Map<Integer, List<Row>> rowsByHost = new LinkedHashMap<>();
    for (Row row : polled) {
      row.member.recordPoll(poll.iteration(), getBasis(row), nowNanos);
      rowsByHost.computeIfAbsent(row.member.host, unused -> new ArrayList<>(1)).add(row);
    }
    rowsByHost.forEach(
        (host, hostRows) ->
            relay.network.send(host, new Message.HostPoll(poll, selectPolls(hostRows))));
  }

  private static List<CohortPoll> selectPolls(List<Row> hostRows) {
    List<CohortPoll> cohorts = new ArrayList<>(1);
    int[] indexes = new int[hostRows.size()];
    for (int start = 0, end = 0; start < indexes.length; start = end) {
      SumBuilder sum = hostRows.get(start).sum;
      for (; end < indexes.length && hostRows.get(end).sum == sum; end++) {
        indexes[end] = hostRows.get(end).index;
      }
      cohorts.add(sum.getPoll().select(Arrays.copyOfRange(indexes, start, end)));
    }
    return cohorts;
  }
}
