package org.treeplan.protocol.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Polls one member. Its cohort has no holders, so its replies need no masks. */
class RelayTest {
  private static final long RUN = 1;
  private static final int AGENT = 3;
  private static final int HOST = 5;
  private static final int SLOT_COUNT = 2;
  private static final Token BASE_TOKEN = new Token(1, 11, 0);
  private static final Change CHANGE = new Change(3, 3, false);
  private static final SignedGrant GRANT =
      new SignedGrant(new Grant(RUN, 0, 0, new byte[0], 0, false), new byte[0]);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final RecordingNetwork network = new RecordingNetwork();
  private final DropCounter drops = new DropCounter();
  private final Relay relay = new Relay(scheduler, network, host -> true, drops);
  private int seenCount;
  private Change statedChange = CHANGE;

  @Test
  void sumsALateReplyOnceInTheNextPoll() {
    Message.MemberAnswer late = answerMoveLate();

    startPoll(3, IterationKind.MOVE, BASE_TOKEN);
    relay.receiveAnswer(HOST, late);
    assertThat(awaitSummedWatts()).containsExactly(100L);

    startPoll(4, IterationKind.MOVE, BASE_TOKEN);
    relay.receiveAnswer(HOST, late);
    assertThat(awaitSummedWatts()).isEmpty();
    assertThat(network.listMessages(HOST, Message.HostPoll.class))
        .extracting(message -> message.poll().iteration())
        .containsExactly(2L, 4L);
  }

  @Test
  void countsTheWaitOfAPacedPollNeitherAsSilenceNorAsLatency() {
    network.holdPacedMessages();
    startPoll(2, IterationKind.MOVE, BASE_TOKEN);
    scheduler.runFor(Duration.ofSeconds(3));
    network.releasePacedMessages();
    relay.receiveAnswer(HOST, createAnswer(2, IterationKind.MOVE, 100));

    assertThat(awaitSummedWatts()).containsExactly(100L);
    assertThat(relay.getMember(HOST, AGENT).latencyNanos).isZero();
  }

  @Test
  void awaitsAMemberFromTheDepartureOfItsPoll() {
    network.holdPacedMessages();
    pollHosts(2, 2, 0.5, Timeouts.MAX_LATENCY_NANOS);
    scheduler.runFor(Duration.ofSeconds(5));
    network.releasePacedMessages();
    answerWithoutPlans(0, 2);

    scheduler.runFor(Duration.ofSeconds(7));
    assertThat(network.listMessages(RecordingNetwork.REPLICA, Message.RelayReply.class)).isEmpty();
    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(network.listMessages(RecordingNetwork.REPLICA, Message.RelayReply.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "16000, 2"})
  void repeatsAnAwaitedPollLessOftenTheMoreHostsAreSilent(int hostCount, int expectedPollCount) {
    pollHosts(hostCount, 2, 1, Timeouts.MAX_LATENCY_NANOS);

    assertThat(awaitSummedWatts()).isEmpty();
    assertThat(network.listMessages(0, Message.HostPoll.class)).hasSize(expectedPollCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "16000, 1"})
  void pollsASilentHostInTheNextIterationUnlessManyAreSilent(int hostCount, int expectedPollCount) {
    pollHosts(hostCount, 2, 1, 0);
    scheduler.runFor(Duration.ofSeconds(2));
    pollHosts(hostCount, 3, 1, 0);

    assertThat(network.listMessages(0, Message.HostPoll.class)).hasSize(expectedPollCount);
  }

  @Test
  void repeatsAnAwaitedPollWhileAFewSlowHostsKeepAnswering() {
    int hostCount = 1_000;
    int slowCount = 40;
    pollHosts(hostCount, 2, 0.75, Timeouts.MAX_LATENCY_NANOS);
    for (int host = hostCount - 1; host > 0; host--) {
      scheduler.runFor(Duration.ofMillis(host < slowCount ? 50 : 0));
      answerWithoutPlans(host, 2);
    }

    assertThat(network.listMessages(0, Message.HostPoll.class)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "4, 1"})
  void onlyTheTimeoutEndsAnAwaitedPollWhileAnswersKeepArriving(
      long timeoutSeconds, int expectedReplyCount) {
    int hostCount = 1_000;
    pollHosts(
        hostCount,
        2,
        new Message.RelayRules(SLOT_COUNT, 0, 0.75, 0)
            .withWait(
                Duration.ofSeconds(2).toNanos(), Duration.ofSeconds(timeoutSeconds).toNanos()));
    for (int host = hostCount - 1; host > 0; host--) {
      scheduler.runFor(Duration.ofMillis(host < 100 ? 50 : 0));
      answerWithoutPlans(host, 2);
    }

    assertThat(network.listMessages(RecordingNetwork.REPLICA, Message.RelayReply.class))
        .hasSize(expectedReplyCount);
  }

  /** All polls are lost in an outage. Then one home after the other revises, and asks for one. */
  @Test
  void requestedPollsNeitherDelayTheRepetitionNorTheEndOfAnAwaitedPoll() {
    int hostCount = 1_000;
    pollHosts(hostCount, 2, 0.75, Timeouts.MAX_LATENCY_NANOS);
    for (int host = 1; host <= 200; host++) {
      scheduler.runFor(Duration.ofMillis(50));
      relay.receivePollRequest(host, new int[] {host});
      answerWithoutPlans(host, 2);
    }

    assertThat(network.listMessages(0, Message.HostPoll.class)).hasSizeGreaterThan(1);
    assertThat(network.listMessages(RecordingNetwork.REPLICA, Message.RelayReply.class)).hasSize(1);
  }

  /** Hosts 0-9 are silent in the second poll, and have answered the first after {@code millis}. */
  @ParameterizedTest
  @CsvSource({"0, 2", "3000, 1"})
  void aPollForSlowHomesAwaitsNoHomeThatHasBeenPrompt(long millis, int expectedReplyCount) {
    int hostCount = 100;
    pollHosts(hostCount, 2, 0.75, 0);
    IntStream.range(10, hostCount).forEach(host -> answerWithoutPlans(host, 2));
    scheduler.runFor(Duration.ofMillis(millis));
    IntStream.range(0, 10).forEach(host -> answerWithoutPlans(host, 2));
    scheduler.runFor(Duration.ofSeconds(1));

    pollHosts(
        hostCount,
        3,
        new Message.RelayRules(SLOT_COUNT, 0, 0.75, Timeouts.MAX_LATENCY_NANOS)
            .withOnlySlowHomes(true));
    IntStream.range(10, hostCount).forEach(host -> answerWithoutPlans(host, 3));
    scheduler.runFor(Duration.ofSeconds(2));

    assertThat(network.listMessages(RecordingNetwork.REPLICA, Message.RelayReply.class))
        .hasSize(expectedReplyCount);
  }

  private void answerWithoutPlans(int host, long iteration) {
    var member =
        new Message.Announcement(
            host, Keys.computePublicKey(new byte[Keys.KEY_BYTES]), 1, 0, false);
    relay.receiveAnswer(
        host,
        new Message.MemberAnswer(
            RUN,
            iteration,
            member,
            MemberStatus.NO_PLANS,
            Optional.empty(),
            false,
            Change.NONE,
            0,
            Deviation.NONE));
  }

  private void pollHosts(int hostCount, long iteration, double closeFraction, long waitNanos) {
    pollHosts(
        hostCount, iteration, new Message.RelayRules(SLOT_COUNT, 0, closeFraction, waitNanos));
  }

  private void pollHosts(int hostCount, long iteration, Message.RelayRules rules) {
    int[] agents = IntStream.range(0, hostCount).toArray();
    relay.startPoll(
        RecordingNetwork.REPLICA,
        new Message.RelayPoll(
            createPoll(iteration, IterationKind.MOVE),
            0,
            List.of(createCohort(agents, TokenTable.create(hostCount))),
            agents,
            new int[hostCount],
            rules));
  }

  @Test
  void dropsALateReplyWithAStaleBasis() {
    answerMoveLate();

    startPoll(3, IterationKind.MOVE, BASE_TOKEN.withBlindedChecksum(1));

    assertThat(awaitSummedWatts()).isEmpty();
    assertThat(drops.getCount(DropReason.STALE_BASIS)).isOne();
  }

  @Test
  void dropsAnAnswerForTheAgentOfAnotherHost() {
    startPoll(2, IterationKind.MOVE, BASE_TOKEN);
    relay.receiveAnswer(HOST + 1, createAnswer(2, IterationKind.MOVE, 100));
    relay.receiveAnswer(HOST, createAnswer(2, IterationKind.MOVE, 200));

    assertThat(awaitSummedWatts()).containsExactly(200L);
    assertThat(drops.getCount(DropReason.WRONG_SENDER)).isOne();
  }

  @Test
  void dropsALateReplyFromBeforeASeenTotal() {
    answerMoveLate();

    seenCount++;
    startPoll(3, IterationKind.MOVE, BASE_TOKEN);

    assertThat(awaitSummedWatts()).isEmpty();
  }

  @Test
  void reportsNoStatusForAnotherToken() {
    answerMoveLate();

    startPoll(3, IterationKind.ROLL_CALL, new Token(2, 11, 0));

    assertThat(awaitReply().answers())
        .extracting(Message.AnswerGroup::report)
        .containsExactly(MemberReport.STALE);
  }

  @Test
  void sumsNoLateMoveInAnUpdate() {
    answerMoveLate();

    startPoll(3, IterationKind.UPDATE, BASE_TOKEN);
    relay.receiveAnswer(HOST, createAnswer(3, IterationKind.UPDATE, 200));

    assertThat(awaitSummedWatts()).containsExactly(200L);
    assertThat(awaitReply().answers().get(0).report().update()).isEqualTo(CHANGE);
  }

  @Test
  void sumsNoUpdateThatStatesAnotherChange() {
    startPoll(2, IterationKind.UPDATE, BASE_TOKEN);

    statedChange = Change.NONE;
    relay.receiveAnswer(HOST, createAnswer(2, IterationKind.UPDATE, 200));

    assertThat(awaitSummedWatts()).isEmpty();
  }

  /** Answers iteration 2 with a delta of 100 W after its poll has closed. */
  private Message.MemberAnswer answerMoveLate() {
    startPoll(2, IterationKind.MOVE, BASE_TOKEN);
    assertThat(awaitSummedWatts()).isEmpty();
    Message.MemberAnswer answer = createAnswer(2, IterationKind.MOVE, 100);
    relay.receiveAnswer(HOST, answer);
    return answer;
  }

  private void startPoll(long iteration, IterationKind kind, Token token) {
    relay.startPoll(
        RecordingNetwork.REPLICA,
        new Message.RelayPoll(
            createPoll(iteration, kind),
            0,
            List.of(createCohort(token)),
            new int[] {HOST},
            new int[] {Party.computeKeyId(Keys.computePublicKey(new byte[Keys.KEY_BYTES]))},
            new Message.RelayRules(SLOT_COUNT, 0, 1, 0)));
  }

  /** Lets the poll close, and returns the first slot of each of its sums. */
  private List<Long> awaitSummedWatts() {
    return awaitReply().sums().stream().map(sum -> sum.words()[0]).toList();
  }

  private Poll createPoll(long iteration, IterationKind kind) {
    return new Poll(GRANT, iteration, kind, 0, true, Optional.empty(), 1, seenCount);
  }

  private Message.RelayReply awaitReply() {
    scheduler.runFor(Duration.ofNanos(Timeouts.MAX_LATENCY_NANOS));
    List<Message.RelayReply> replies =
        network.listMessages(RecordingNetwork.REPLICA, Message.RelayReply.class);
    return replies.get(replies.size() - 1);
  }

  private static CohortPoll createCohort(Token token) {
    TokenTable tokens = TokenTable.create(1);
    tokens.set(0, token);
    return createCohort(new int[] {AGENT}, tokens);
  }

  private static CohortPoll createCohort(int[] agents, TokenTable tokens) {
    return new CohortPoll(
        0,
        List.of(),
        new long[0],
        agents,
        tokens,
        ZoneSignal.NONE,
        Optional.empty(),
        LookaheadMode.FREE,
        Optional.empty());
  }

  private Message.MemberAnswer createAnswer(long iteration, IterationKind kind, long deltaWatts) {
    long[] words = new long[ReplyLayout.getWidth(SLOT_COUNT)];
    words[0] = deltaWatts;
    Token token =
        new Token(Token.computeNonce(RUN, iteration), 12, 0)
            .withBlindedChecksum(ReplyLayout.computeResidual(words));
    long basis =
        MaskedReply.computeBasis(
            createPoll(iteration, kind),
            createCohort(BASE_TOKEN).computeHolderSetId(0),
            LookaheadMode.FREE,
            AGENT,
            BASE_TOKEN);
    long boundBasis = kind == IterationKind.UPDATE ? MaskedReply.bindChange(basis, CHANGE) : basis;
    return new Message.MemberAnswer(
        RUN,
        iteration,
        new Message.Announcement(
            AGENT, Keys.computePublicKey(new byte[Keys.KEY_BYTES]), 10_000, 0, false),
        MemberStatus.OPTED_OUT,
        Optional.of(new MaskedReply(boundBasis, words, token, new long[0], new long[0])),
        false,
        statedChange,
        seenCount,
        Deviation.COUNTABLE);
  }
}
