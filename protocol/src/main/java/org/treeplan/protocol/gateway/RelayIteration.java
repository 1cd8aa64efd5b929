package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.timing.ReplyWindow;
import org.treeplan.protocol.token.Token;

/** One poll at one relay, from the coordinator's request to the sums of the masked replies. */
final class RelayIteration {
  private static final long WAIT_TICK_NANOS = 50_000_000;

  /**
   * A join that has been in this many unreleased sums may be their fault, so it is requested anew.
   */
  private static final int MAX_SUMMED_COUNT = 4;

  /** One polled member. */
  static final class Row {
    private final MemberState member;
    private final SumBuilder sum;
    private final int index;
    private final Token baseToken;
    private final long basis;
    private int keyId;
    private boolean isAwaited;
    private boolean isSummed;

    private Row(
        MemberState member, SumBuilder sum, int index, Token baseToken, long basis, int keyId) {
      this.baseToken = baseToken;
      this.member = member;
      this.sum = sum;
      this.index = index;
      this.basis = basis;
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
              || row.member.needsPoll(row.basis, rules.firstValidIteration(), startNanos))) {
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
              longPlanAgents.stream().toArray(),
              relay.takeLateAgents());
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
    long teamId = cohort.computeTeamId(poll.layout());
    for (int index = 0; index < cohort.agents().length; index++) {
      MemberState member = relay.getMember(request.hosts()[rows.size()], cohort.agents()[index]);
      Token token = cohort.tokens().get(index);
      long basis = MaskedReply.computeBasis(teamId, cohort.agents()[index], token);
      member.row = new Row(member, sum, index, token, basis, request.keyIds()[rows.size()]);
      rows.add(member.row);
    }
  }

  /**
   * Reports the member's held answer, and returns whether it has a valid reply. A stale reply could
   * not be taken out of a masked sum again, so this is the only way into one.
   */
  private boolean useHeldAnswer(Row row, boolean isPrompt) {
    MemberState member = row.member;
    Message.MemberAnswer answer = member.heldAnswer;
    if (answer == null) {
      return false;
    }
    member.heldAnswer = null;
    int agent = answer.member().agent();
    if (!relay.drops.check(isWellFormed(answer), DropReason.MALFORMED)) {
      answers.add(agent, MemberStatus.FAULTY, false);
      return false;
    }
    longPlanAgents.set(agent, answer.hasLongPlans());
    int keyId = Party.computeKeyId(answer.member().publicKey());
    if (keyId != row.keyId) {
      row.keyId = keyId;
      announcements.add(answer.member());
    }
    MaskedReply masked = answer.reply().orElse(null);
    boolean isCurrent = masked == null || masked.basis() == row.basis;
    answers.add(agent, isCurrent ? answer.status() : MemberStatus.UNKNOWN, isPrompt);
    if (masked == null
        || !relay.drops.check(
            isCurrent && answer.iteration() >= rules.firstValidIteration() && !isSpent(member),
            DropReason.STALE_BASIS)) {
      return false;
    }
    if (!relay.drops.check(row.sum.isIntact(row.baseToken, masked), DropReason.CHECKSUM)) {
      answers.add(agent, MemberStatus.FAULTY, false);
      return false;
    }
    boolean isJoin =
        poll.kind() != IterationKind.DRY_RUN && masked.token().hasOtherPlansThan(row.baseToken);
    if (!isJoin
        && poll.kind() == IterationKind.JOIN
        && answer.status() == MemberStatus.READY
        && answer.iteration() < poll.iteration()) {
      // A late move would take the row of the member's revision.
      return false;
    }
    row.isSummed =
        isJoin ? poll.kind() == IterationKind.JOIN : poll.kind() != IterationKind.ROLL_CALL;
    if (row.isSummed) {
      row.sum.add(agent, masked);
      member.summedCount++;
      member.summedIteration = poll.iteration();
    }
    if (isJoin || !row.isSummed) {
      member.heldAnswer = answer;
    }
    return true;
  }

  private boolean isSpent(MemberState member) {
    return member.summedCount >= MAX_SUMMED_COUNT
        || (member.summedCount > 0 && member.summedIteration <= rules.releasedJoinIteration());
  }

  private boolean isWellFormed(Message.MemberAnswer answer) {
    MaskedReply masked = answer.reply().orElse(null);
    return Keys.isValidPublicKey(answer.member().publicKey())
        && answer.member().powerLimitWatts() > 0
        && (masked == null
            // A void reply may have an earlier horizon.
            || answer.iteration() < rules.firstValidIteration()
            || (masked.words().length == ReplyLayout.getWidth(rules.slotCount())
                && masked.token().iteration() == answer.iteration()));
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
            awaited.stream().filter(row -> row.member.needsPoll(row.basis, 0, nowNanos)).toList());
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
      row.member.recordPoll(poll.iteration(), row.basis, nowNanos);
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
