package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.Order;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.tree.Collector;

class RootTest {
  private static final int AGENT_COUNT = TestSpecs.AGENT_COUNT;
  private static final long MILLIS_UNTIL_FINAL = 500_000;
  private static final MemberCounts ABSENT = MemberCounts.EMPTY;
  private static final MemberCounts READY =
      new MemberCounts(AGENT_COUNT, 0, 0, 0, AGENT_COUNT, AGENT_COUNT, 0, 0, 0, 0, false);
  private static final MemberCounts JOINED =
      new MemberCounts(AGENT_COUNT, AGENT_COUNT, AGENT_COUNT, 0, 0, 0, 0, 0, 0, 0, false);
  private static final MemberCounts PARTLY_JOINED =
      new MemberCounts(AGENT_COUNT, 80, 80, 0, 0, 0, 0, 0, 0, 0, false);
  private static final MemberCounts REVISED =
      new MemberCounts(AGENT_COUNT, AGENT_COUNT, 60, 0, 40, 40, 0, 0, 0, 0, false);

  private final Root root =
      new Root(TestSpecs.createSpec(false), createBaseline(false), ClaimRounding.EXACT);

  @Test
  void waitsAndWarmsUpBeforeItOpensTheJoins() {
    assertThat(decideKind(createLoadTask(false, ABSENT))).isEqualTo(IterationKind.ROLL_CALL);
    var nearlyReady = new MemberCounts(AGENT_COUNT, 0, 0, 0, AGENT_COUNT - 1, 0, 0, 0, 0, 0, false);
    for (int dryRun = 0; dryRun < 3; dryRun++) {
      assertThat(decideKind(createTask(nearlyReady, 1_000))).isEqualTo(IterationKind.DRY_RUN);
    }
    assertThat(decideKind(createTask(nearlyReady, 1_000))).isEqualTo(IterationKind.ROLL_CALL);
    assertThat(decideKind(createTask(READY, 1_000))).isEqualTo(IterationKind.UPDATE);
  }

  @Test
  void noDryRunDelaysAnEarlyStart() {
    assertThat(decideKind(createLoadTask(false, ABSENT))).isEqualTo(IterationKind.ROLL_CALL);

    assertThat(decideKind(createTask(READY, 1_000))).isEqualTo(IterationKind.UPDATE);
  }

  @Test
  void proposesTheJoinsAsRoundZeroAndSearchesAfterAReload() {
    assertThat(decideKind(createLoadTask(false, READY))).isEqualTo(IterationKind.UPDATE);
    long[] total = createTotal();
    SealedContent.Proposal joins =
        new SealedContent.Proposal(
            Arrays.copyOf(total, ReplyLayout.getDeltaWidth(Aggregate.getSlotCount(total))),
            new int[] {0, 1});
    SealedContent.Report report =
        new SealedContent.Report(
            List.of(joins), new long[ReplyLayout.STATISTICS_WIDTH], AGENT_COUNT);

    RoleResult.Decision decision =
        root.decide(createTask(READY, 0), Optional.of(new Collector.Outcome(report, List.of())));

    assertThat(decision.action()).isEqualTo(RoleResult.Action.RELOAD);
    assertThat(decision.approvedPools()).containsExactly(0, 1);
    assertThat(root.findRound(decision.round().orElseThrow().number()).orElseThrow().total())
        .isEqualTo(total);
    assertThat(root.expectsTask(createTask(JOINED, 0))).isFalse();
    assertThat(decideKind(createLoadTask(true, JOINED))).isEqualTo(IterationKind.MOVE);
  }

  @Test
  void aNewRootSearchesAtOnceIfRoundZeroWasTheUpdateAtTheGate() {
    assertThat(decideKind(createLoadTask(true, JOINED))).isEqualTo(IterationKind.MOVE);
  }

  @Test
  void aNewRootOpensTheUpdateBeforeItSearchesIfEveryHomeHasReplied() {
    Order rollCall =
        root.decide(createLoadTask(true, PARTLY_JOINED), Optional.empty()).order().orElseThrow();

    assertThat(rollCall.kind()).isEqualTo(IterationKind.UPDATE_ROLL_CALL);
    Order update = root.decide(createTask(REVISED, 0), Optional.empty()).order().orElseThrow();
    assertThat(update.kind()).isEqualTo(IterationKind.UPDATE);
    assertThat(update.waitNanos()).isEqualTo(Timeouts.MAX_LATENCY_NANOS);
  }

  @Test
  void aNewRootOfAPriceRunAwaitsEveryHomeInItsRollCall() {
    RunSpec spec = TestSpecs.createSpec(false);
    Objective prices = Objective.of("price", LongStream.range(0, TestSpecs.SLOT_COUNT).toArray());
    Root priced =
        new Root(
            spec.withRequest(spec.request().withObjective(prices)),
            createBaseline(false),
            ClaimRounding.EXACT);

    Order rollCall =
        priced.decide(createLoadTask(true, PARTLY_JOINED), Optional.empty()).order().orElseThrow();

    assertThat(rollCall.kind()).isEqualTo(IterationKind.UPDATE_ROLL_CALL);
    assertThat(rollCall.waitNanos()).isEqualTo(Timeouts.MAX_LATENCY_NANOS);
    assertThat(priced.decide(createTask(REVISED, 0), Optional.empty()).order().orElseThrow().kind())
        .isEqualTo(IterationKind.UPDATE);
  }

  /** One home stays pending, and each iteration takes 250 ms. */
  @Test
  void searchesWithoutARoundWhileItAwaitsAPendingHomeForALimitedTime() {
    MemberCounts counts =
        new MemberCounts(AGENT_COUNT, AGENT_COUNT, 98, 0, 2, 2, 0, 0, 0, 0, false)
            .withPendingCount(1);
    root.decide(createLoadTask(true, PARTLY_JOINED), Optional.empty());
    List<IterationKind> kinds = new ArrayList<>();

    while (!kinds.contains(IterationKind.UPDATE)) {
      RoleResult.Decision decision =
          decideAt(MILLIS_UNTIL_FINAL - 250L * (kinds.size() + 1), counts, List.of());
      assertThat(decision.round()).isEmpty();
      Order order = decision.order().orElseThrow();
      assertThat(order.overlapsUpdate()).isEqualTo(order.kind() != IterationKind.UPDATE);
      kinds.add(order.kind());
    }

    assertThat(kinds).startsWith(IterationKind.MOVE).contains(IterationKind.UPDATE_ROLL_CALL);
    assertThat(250L * kinds.size()).isBetween(16_000L, 16_500L);
  }

  @Test
  void opensThePreparedRepliesOfManyWaitingHomesWithoutAwaitingAnybody() {
    root.decide(createLoadTask(true, PARTLY_JOINED), Optional.empty());

    var counts = new MemberCounts(AGENT_COUNT, AGENT_COUNT, 0, 0, 200, 200, 0, 0, 0, 0, false);

    Order update =
        root.decide(createTask(counts.withPendingCount(1), 0), Optional.empty())
            .order()
            .orElseThrow();

    assertThat(update.kind()).isEqualTo(IterationKind.UPDATE);
    assertThat(update.waitNanos()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 100, 500000, false",
    "0, 100, 500000, true",
    "0, 89, 500000, false",
    "0, 90, 500000, true",
    "0, 89, 100000, true"
  })
  void theGateClosesAtItsTimeUnlessManyHomesAreDisconnected(
      long millisUntilGate, int presentCount, long millisUntilFinal, boolean isDue) {
    RunSpec spec = TestSpecs.createSpec(false);
    var gate = new Gate(spec.withRequest(spec.request().withGateClosure(200_000)));
    var counts =
        new MemberCounts(presentCount, AGENT_COUNT, presentCount, 0, 0, 0, 0, 0, 0, 0, false);
    var task =
        new RoleTask.Decide(
            Optional.empty(), counts, Optional.empty(), 0, millisUntilGate, millisUntilFinal);

    assertThat(gate.isDue(task, false)).isEqualTo(isDue);
  }

  /** One home returns per second for 5 s, and the gate then waits for 3 s without a return. */
  @Test
  void afterAnOutageNoMoveIsOrderedWhileHomesReturn() {
    var outage = new MemberCounts(50, 80, 50, 0, 0, 0, 0, 0, 0, 0, false);
    root.decide(createLoadTask(true, outage), Optional.empty());
    List<IterationKind> kinds = new ArrayList<>();

    for (int step = 1; step <= 40; step++) {
      int presentCount = 90 + Math.min(step / 4, 5);
      var counts = new MemberCounts(presentCount, 100, presentCount, 0, 0, 0, 0, 0, 0, 0, false);
      kinds.add(
          decideAt(MILLIS_UNTIL_FINAL - 250L * step, counts, List.of())
              .order()
              .orElseThrow()
              .kind());
    }

    assertThat(kinds.subList(0, 31)).containsOnly(IterationKind.UPDATE_ROLL_CALL);
    assertThat(kinds).contains(IterationKind.MOVE);
  }

  @Test
  void aPostponedGateCollectsTheRepliesOfItsUpdate() {
    var outage = new MemberCounts(50, 80, 40, 0, 10, 0, 0, 0, 0, 0, false);

    Order rollCall =
        root.decide(createLoadTask(true, outage), Optional.empty()).order().orElseThrow();

    assertThat(rollCall.kind()).isEqualTo(IterationKind.UPDATE_ROLL_CALL);
    assertThat(rollCall.waitNanos()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"500000, false", "5000, true"})
  void withSlowHomesAMoveNearTheCloseVoidsLateReplies(long millisUntilFinal, boolean isExpected) {
    var slow = new MemberCounts(AGENT_COUNT, AGENT_COUNT, AGENT_COUNT, 0, 0, 0, 0, 0, 0, 20, false);
    var task =
        new RoleTask.Decide(
            Optional.of(createBaseline(true)), slow, Optional.empty(), 0, 0, millisUntilFinal);

    assertThat(root.decide(task, Optional.empty()).order().orElseThrow().voidsLateReplies())
        .isEqualTo(isExpected);
  }

  /** The moves take 1.3 s, so the search stops 12.5 s before the close. */
  @Test
  void withSlowHomesAnUnfitUpdateIsRevertedBeforeTheLastBound() {
    var waiting = new MemberCounts(AGENT_COUNT, AGENT_COUNT, 60, 0, 40, 40, 0, 0, 0, 20, false);
    var updated =
        new MemberCounts(AGENT_COUNT, AGENT_COUNT, AGENT_COUNT, 0, 0, 0, 0, 0, 0, 20, false);
    root.decide(createLoadTask(true, PARTLY_JOINED), Optional.empty());
    assertThat(decideKind(createTask(waiting, 0))).isEqualTo(IterationKind.UPDATE);
    long[] rise = Arrays.copyOf(createTotal(), ReplyLayout.getDeltaWidth(TestSpecs.SLOT_COUNT));
    RoleResult.Decision decision =
        decideAt(19_000, waiting, List.of(new SealedContent.Proposal(rise, new int[] {0})));

    for (long millis = 17_700; decision.order().orElseThrow().waitNanos() == 0; millis -= 1_300) {
      decision = decideAt(millis, updated, List.of());
    }

    assertThat(decision.revertedZones()).containsExactly(0);
  }

  private RoleResult.Decision decideAt(
      long millisUntilFinal, MemberCounts counts, List<SealedContent.Proposal> approved) {
    var report = new SealedContent.Report(approved, new long[ReplyLayout.STATISTICS_WIDTH], 40);
    return root.decide(
        new RoleTask.Decide(Optional.empty(), counts, Optional.empty(), 0, 0, millisUntilFinal),
        Optional.of(new Collector.Outcome(report, List.of())));
  }

  @Test
  void expectsABaselineExactlyWhileLoading() {
    assertRefused(createTask(JOINED, 0));
    assertSearchStartsAfterARollCall();

    assertRefused(createLoadTask(true, JOINED));
    assertThat(decideKind(createTask(JOINED, 0))).isEqualTo(IterationKind.MOVE);
  }

  @Test
  void throwsOnATransitionAfterItHasFinished() {
    Root finalizing =
        new Root(TestSpecs.createSpec(true), createBaseline(true), ClaimRounding.EXACT);

    finalizing.decide(createLoadTask(true, ABSENT), Optional.empty());
    assertThat(finalizing.decide(createTask(ABSENT, 0), Optional.empty()).action())
        .isEqualTo(RoleResult.Action.FINALIZE);
    assertThatIllegalStateException()
        .isThrownBy(() -> finalizing.decide(createTask(JOINED, 0), Optional.empty()))
        .withMessage("illegal transition from FINISHED to SEARCHING");
  }

  @ParameterizedTest
  @CsvSource({
    "LOADING, AWAITING_GATE, true",
    "JOINING, WAITING, true",
    "PREPARING_UPDATE, UPDATING, true",
    "IDLE, SEARCHING, true",
    "AWAITING_GATE, SEARCHING, false",
    "SEARCHING, LOADING, false",
    "LOADING, LOADING, false",
    "WAITING, SEARCHING, false",
    "WARMING_UP, LOADING, false",
    "JOINING, SEARCHING, false",
    "SEARCHING, JOINING, false",
    "IDLE, WAITING, false",
    "FINISHED, LOADING, false"
  })
  void permitsOnlyLegalTransitions(Root.State state, Root.State next, boolean isLegal) {
    assertThat(state.canPrecede(next)).isEqualTo(isLegal);
  }

  private void assertSearchStartsAfterARollCall() {
    assertThat(decideKind(createLoadTask(true, PARTLY_JOINED)))
        .isEqualTo(IterationKind.UPDATE_ROLL_CALL);
    assertThat(decideKind(createTask(JOINED, 0))).isEqualTo(IterationKind.MOVE);
  }

  private void assertRefused(RoleTask.Decide task) {
    assertThat(root.expectsTask(task)).isFalse();
    assertThatIllegalStateException()
        .isThrownBy(() -> root.decide(task, Optional.empty()))
        .withMessageContaining("baseline");
  }

  private IterationKind decideKind(RoleTask.Decide task) {
    return root.decide(task, Optional.empty()).order().orElseThrow().kind();
  }

  private static RoleTask.Decide createTask(MemberCounts memberCounts, long millisUntilStart) {
    return new RoleTask.Decide(
        Optional.empty(),
        memberCounts,
        Optional.empty(),
        millisUntilStart,
        millisUntilStart,
        MILLIS_UNTIL_FINAL);
  }

  private static RoleTask.Decide createLoadTask(boolean isRound, MemberCounts memberCounts) {
    return new RoleTask.Decide(
        Optional.of(createBaseline(isRound)),
        memberCounts,
        Optional.empty(),
        0,
        0,
        MILLIS_UNTIL_FINAL);
  }

  private static RoleTask.Baseline createBaseline(boolean isRound) {
    return new RoleTask.Baseline(
        isRound ? RunState.OPTIMIZING : RunState.JOINING,
        new RoundProposal(
            createTotal(),
            0,
            0,
            Optional.empty(),
            new byte[0],
            ZoneTotals.NONE,
            new long[0],
            Optional.empty()));
  }

  private static long[] createTotal() {
    return Arrays.copyOf(new long[] {90_000, 10_000}, Aggregate.getWidth(TestSpecs.SLOT_COUNT));
  }
}
