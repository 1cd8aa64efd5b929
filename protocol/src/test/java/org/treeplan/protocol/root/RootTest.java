package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.tree.Collector;

class RootTest {
  private static final int AGENT_COUNT = TestSpecs.AGENT_COUNT;
  private static final long MILLIS_UNTIL_FINAL = 500_000;
  private static final MemberCounts ABSENT =
      new MemberCounts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  private static final MemberCounts READY =
      new MemberCounts(AGENT_COUNT, 0, 0, AGENT_COUNT, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  private static final MemberCounts JOINED =
      new MemberCounts(AGENT_COUNT, AGENT_COUNT, AGENT_COUNT, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  private final Root root = new Root(TestSpecs.createSpec(false), createBaseline(false));

  @Test
  void waitsAndWarmsUpBeforeItOpensTheJoins() {
    assertThat(decideKind(createLoadTask(false, ABSENT))).isEqualTo(IterationKind.ROLL_CALL);
    for (int dryRun = 0; dryRun < 3; dryRun++) {
      assertThat(decideKind(createTask(READY, 1_000))).isEqualTo(IterationKind.DRY_RUN);
    }
    assertThat(decideKind(createTask(READY, 1_000))).isEqualTo(IterationKind.JOIN);
  }

  @Test
  void proposesTheJoinsAsRoundZeroAndSearchesAfterAReload() {
    assertThat(decideKind(createLoadTask(false, READY))).isEqualTo(IterationKind.JOIN);
    long[] total = createTotal();
    SealedContent.Proposal joins =
        new SealedContent.Proposal(
            Arrays.copyOf(total, ReplyLayout.getDeltaWidth(Aggregate.getSlotCount(total))),
            new int[] {0, 1});
    SealedContent.Report report =
        new SealedContent.Report(
            List.of(joins), new long[ReplyLayout.STATISTICS_WIDTH], AGENT_COUNT);

    RoleResult.Decision decision =
        root.decide(
            createTask(READY, 0), Optional.of(new Collector.Outcome(report, List.of(), List.of())));

    assertThat(decision.action()).isEqualTo(RoleResult.Action.RELOAD);
    assertThat(decision.approvedPools()).containsExactly(0, 1);
    RoleResult revealed =
        root.revealRound(new RoleTask.Reveal(decision.round().orElseThrow().number()));
    assertThat(((RoleResult.RevealedRound) revealed).round().total()).isEqualTo(total);
    assertThat(root.expectsTask(createTask(JOINED, 0))).isFalse();
    assertSearchStartsAfterASilence();
  }

  @Test
  void idlesWithoutMembersUntilABatchCanBeOpened() {
    assertThat(root.decide(createLoadTask(true, ABSENT), Optional.empty()).status().isIdle())
        .isTrue();
    MemberCounts late =
        new MemberCounts(
            AGENT_COUNT,
            AGENT_COUNT,
            AGENT_COUNT,
            AGENT_COUNT,
            0,
            0,
            0,
            AGENT_COUNT,
            0,
            0,
            0,
            0,
            0);
    assertThat(decideKind(createTask(late, 0))).isEqualTo(IterationKind.JOIN);
  }

  @Test
  void expectsABaselineExactlyWhileLoading() {
    assertRefused(createTask(JOINED, 0));
    assertSearchStartsAfterASilence();

    assertRefused(createLoadTask(true, JOINED));
    assertThat(decideKind(createTask(JOINED, 0))).isEqualTo(IterationKind.MOVE);
  }

  @Test
  void throwsOnATransitionAfterItHasFinished() {
    Root finalizing = new Root(TestSpecs.createSpec(true), createBaseline(true));

    assertThat(finalizing.decide(createLoadTask(true, ABSENT), Optional.empty()).action())
        .isEqualTo(RoleResult.Action.FINALIZE);
    assertThatIllegalStateException()
        .isThrownBy(() -> finalizing.decide(createTask(JOINED, 0), Optional.empty()))
        .withMessage("illegal transition from FINISHED to SEARCHING");
  }

  @ParameterizedTest
  @CsvSource({
    "LOADING, AWAITING_MEMBERS, true",
    "JOINING, WAITING, true",
    "AWAITING_MEMBERS, ADMITTING, true",
    "SEARCHING, LOADING, true",
    "CERTIFYING, LOADING, true",
    "IDLE, SEARCHING, true",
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

  private void assertSearchStartsAfterASilence() {
    assertThat(decideKind(createLoadTask(true, JOINED))).isEqualTo(IterationKind.ROLL_CALL);
    assertThat(decideKind(createTask(JOINED, 0))).isEqualTo(IterationKind.ROLL_CALL);
    var later =
        new RoleTask.Decide(
            Optional.empty(), JOINED, Optional.empty(), -3_000, MILLIS_UNTIL_FINAL - 3_000);
    assertThat(decideKind(later)).isEqualTo(IterationKind.ROLL_CALL);
    var afterWait =
        new RoleTask.Decide(
            Optional.empty(), JOINED, Optional.empty(), -40_000, MILLIS_UNTIL_FINAL - 40_000);
    assertThat(decideKind(afterWait)).isEqualTo(IterationKind.MOVE);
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
        Optional.empty(), memberCounts, Optional.empty(), millisUntilStart, MILLIS_UNTIL_FINAL);
  }

  private static RoleTask.Decide createLoadTask(boolean isRound, MemberCounts memberCounts) {
    return new RoleTask.Decide(
        Optional.of(createBaseline(isRound)),
        memberCounts,
        Optional.empty(),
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
            Optional.empty()),
        PublicationGuard.EMPTY);
  }

  private static long[] createTotal() {
    return Arrays.copyOf(new long[] {90_000, 10_000}, Aggregate.getWidth(TestSpecs.SLOT_COUNT));
  }
}
