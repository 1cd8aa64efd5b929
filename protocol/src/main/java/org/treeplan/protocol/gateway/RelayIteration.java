package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.timing.ReplyWindow;
import org.treeplan.protocol.token.Token;

/** One poll at one relay, from the coordinator's request to the sums of the masked replies. */
final class RelayIteration {
  private static final long WAIT_TICK_NANOS = 50_000_000;

  /** Limits repeated polls to 2,500 a second. */
  private static final long REPOLL_NANOS_PER_HOST = 400_000;

  /** The answers of so few missing members are those of slow homes, and show no overload. */
  private static final double MAX_STRAGGLER_SHARE = 0.05;

  /** Among many slow members, some are always stalled as well. */
  private static final double MAX_SKIPPED_SLOW_SHARE = 0.001;

  /** One polled member. */
  static final class Row {
    private final MemberState member;
    private final SumBuilder sum;
    private final int index;
    private final Token baseToken;
    private final long basis;
    private final long viewId;
    private int keyId;
    private boolean isAwaited;
    private boolean hasRequestedPoll;
    private boolean isSummed;
    private boolean isPrompt;
    private @Nullable MemberReport report;

    private Row(Poll poll, long holderSetId, MemberState member, SumBuilder sum, int index) {
      this.member = member;
      this.sum = sum;
      this.index = index;
      CohortPoll cohort = sum.getPoll();
      baseToken = cohort.tokens().get(index);
      basis =
          MaskedReply.computeBasis(
              poll, holderSetId, cohort.lookaheadMode(), getAgent(), baseToken);
      long committedNonce =
          cohort.committed().isPresent() ? cohort.committed().get().tokens().nonces()[index] : 0;
      viewId =
          SplitMix.mix(baseToken.nonce(), committedNonce)
              + 2L * poll.seenCount()
              + (cohort.lookaheadMode() == LookaheadMode.DAY_ONLY ? 1 : 0);
    }

    private int getAgent() {
      return sum.getPoll().agents()[index];
    }

    private boolean isPending() {
      return report == null
          || report.status() == MemberStatus.UNKNOWN
          || (report.status().canUpdate() && member.heldAnswer == null);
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

  private final List<Message.Announcement> announcements = new ArrayList<>();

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
    long dueNanos = computeRepollTimeNanos(rows, startNanos);
    for (Row row : rows) {
      if (!useHeldAnswer(row, false)
          && (rules.waitNanos() > 0
              || row.member.needsPoll(
                  row.basis, row.viewId, rules.firstValidIteration(), dueNanos))) {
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
    window.setSending(true);
    sendPolls(polled);
    relay.network.runAfterPacedMessages(() -> window.setSending(false));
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
      if (row.hasRequestedPoll) {
        window.recordDemandedAnswer();
      } else {
        window.recordAnswer();
      }
    }
  }

  /** A member that asks for a poll while it is awaited has restarted since it was sent one. */
  void repeatPoll(Row row) {
    if (row.isAwaited && rules.waitNanos() > 0) {
      row.hasRequestedPoll = true;
      sendPolls(List.of(row));
    }
  }

  void close() {
    if (reply == null) {
      AnswerGroups answers = new AnswerGroups();
      for (Row row : rows) {
        row.member.row = null;
        if (row.report != null) {
          answers.add(row.getAgent(), row.report, row.isPrompt);
        }
      }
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
              relay.takeLateAgents(),
              poll.kind() == IterationKind.UPDATE_ROLL_CALL
                  ? rows.stream().filter(Row::isPending).mapToInt(Row::getAgent).toArray()
                  : new int[0]);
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
      member.row = new Row(poll, holderSetId, member, sum, index);
      member.row.keyId = request.keyIds()[rows.size()];
      rows.add(member.row);
    }
  }

  /**
   * Reports the member's held answer, and returns whether it has all that this poll asks for. A
   * stale reply could not be taken out of a masked sum again, so this is the only way into one.
   */
  private boolean useHeldAnswer(Row row, boolean isPrompt) {
    Message.MemberAnswer answer = row.member.heldAnswer;
    row.member.heldAnswer = null;
    if (answer == null) {
      return false;
    }
    relay.clearLateAgent(row.getAgent());
    if (!relay.drops.check(isWellFormed(answer), DropReason.MALFORMED)) {
      reportFaulty(row);
      return false;
    }
    MaskedReply masked = answer.reply().orElse(null);
    if (!reportAnswer(row, answer, isPrompt || row.member.isHeldAnswerPrompt)) {
      return false;
    }
    if (masked == null
        || !relay.drops.check(hasCurrentBasis(row, answer, masked), DropReason.STALE_BASIS)) {
      boolean owesReply = poll.kind().asksForUpdate() && answer.status().canUpdate();
      return poll.kind().isRollCall() && !owesReply;
    }
    if (poll.kind().isRollCall()) {
      row.member.heldAnswer = answer;
      row.member.isHeldAnswerPrompt = row.isPrompt;
      return true;
    }
    row.isSummed = relay.drops.check(row.sum.isIntact(row.baseToken, masked), DropReason.CHECKSUM);
    if (row.isSummed) {
      row.sum.add(row.getAgent(), masked);
    } else {
      reportFaulty(row);
    }
    return row.isSummed;
  }

  /** Returns whether {@code answer} is about the tokens of this poll. */
  private boolean reportAnswer(Row row, Message.MemberAnswer answer, boolean isPrompt) {
    int keyId = answer.member().computeId();
    if (keyId != row.keyId) {
      row.keyId = keyId;
      announcements.add(answer.member());
    }
    boolean isCurrent =
        relay.drops.check(
            row.member.hasView(answer.iteration(), row.viewId), DropReason.STALE_BASIS);
    row.isPrompt |= isPrompt;
    row.report =
        isCurrent
            ? new MemberReport(
                answer.status(),
                answer.hasLongPlans(),
                answer.update(),
                Math.min(answer.seenCount(), poll.seenCount()),
                answer.deviation())
            : MemberReport.STALE;
    return isCurrent;
  }

  private boolean hasCurrentBasis(Row row, Message.MemberAnswer answer, MaskedReply masked) {
    long basis =
        poll.kind().asksForUpdate()
            ? MaskedReply.bindChange(row.basis, answer.update())
            : row.basis;
    return masked.basis() == basis && answer.iteration() >= rules.firstValidIteration();
  }

  private static void reportFaulty(Row row) {
    row.report = MemberReport.FAULTY;
    row.isPrompt = false;
  }

  private boolean isWellFormed(Message.MemberAnswer answer) {
    MaskedReply masked = answer.reply().orElse(null);
    return Keys.isValidPublicKey(answer.member().publicKey())
        && answer.member().powerLimitWatts() > 0
        && answer.seenCount() >= 0
        && (masked == null || masked.token().getIteration(poll.getRun()) == answer.iteration());
  }

  private void awaitSlowMembers() {
    if (reply != null) {
      return;
    }
    long nowNanos = relay.scheduler.getNanoTime();
    List<Row> awaited =
        rules.waitNanos() == 0
                || (rules.timeoutNanos() > 0 && nowNanos - startNanos >= rules.timeoutNanos())
            ? List.of()
            : rows.stream()
                .filter(row -> row.isAwaited && relay.isConnected.test(row.member.host))
                .toList();
    // While answers keep arriving, the missing members are queued at an overloaded host.
    boolean isBusy = window.getSilenceNanos() < 2 * WAIT_TICK_NANOS;
    if (!awaited.isEmpty() && (isBusy || isWorthWaiting(awaited, nowNanos))) {
      if (!isBusy || awaited.size() <= MAX_STRAGGLER_SHARE * rows.size()) {
        long dueNanos = computeRepollTimeNanos(awaited, nowNanos);
        sendPolls(
            awaited.stream()
                .filter(row -> row.member.needsPoll(row.basis, row.viewId, 0, dueNanos))
                .toList());
      }
      relay.scheduler.schedule(WAIT_TICK_NANOS, this::awaitSlowMembers);
    } else {
      close();
      sendReplyIfClosed();
    }
  }

  /** A member that is usually prompt is offline or stalled, and can answer a later poll. */
  private boolean isWorthWaiting(List<Row> awaited, long nowNanos) {
    Stream<MemberState> expected =
        awaited.stream()
            .map(row -> row.member)
            .filter(member -> member.getWaitedNanos(nowNanos) < rules.waitNanos());
    if (!rules.awaitsOnlySlowHomes()) {
      return expected.findAny().isPresent();
    }
    return expected
            .filter(
                member -> member.latencyNanos < 0 || relay.latencies.isSlow(member.latencyNanos))
            .count()
        > MAX_SKIPPED_SLOW_SHARE * rows.size();
  }

  /**
   * Returns the time at which to judge whether a poll is lost. Thousands of silent hosts are
   * overloaded or behind a full queue, and have lost nothing.
   */
  private static long computeRepollTimeNanos(List<Row> candidates, long nowNanos) {
    return nowNanos
        - REPOLL_NANOS_PER_HOST
            * candidates.stream()
                .filter(row -> row.member.isSilent)
                .mapToInt(row -> row.member.host)
                .distinct()
                .count();
  }

  /** Sends each host one message. {@code polled} is in cohort order. */
  private void sendPolls(List<Row> polled) {
    long nowNanos = relay.scheduler.getNanoTime();
    Map<Integer, List<Row>> rowsByHost = new LinkedHashMap<>();
    for (Row row : polled) {
      row.member.recordPoll(poll.iteration(), row.basis, row.viewId, nowNanos);
      rowsByHost.computeIfAbsent(row.member.host, unused -> new ArrayList<>(1)).add(row);
    }
    rowsByHost.forEach(
        (host, hostRows) -> relay.network.sendPaced(host, () -> createHostPoll(hostRows)));
  }

  private Message createHostPoll(List<Row> hostRows) {
    long nowNanos = relay.scheduler.getNanoTime();
    hostRows.forEach(row -> row.member.recordDeparture(nowNanos));
    return new Message.HostPoll(poll, selectPolls(hostRows));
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
