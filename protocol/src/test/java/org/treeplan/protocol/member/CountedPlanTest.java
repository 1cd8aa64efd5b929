package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.BASE_WATTS;
import static org.treeplan.protocol.member.TestPlans.DAY;
import static org.treeplan.protocol.member.TestPlans.HORIZON;
import static org.treeplan.protocol.member.TestPlans.createLookaheadRequest;
import static org.treeplan.protocol.member.TestPlans.createPlans;
import static org.treeplan.protocol.member.TestPlans.createRequest;
import static org.treeplan.protocol.member.TestPlans.createWatts;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** What a member's tokens name, and when it waits. {@link TestHome} checks each delta. */
class CountedPlanTest {
  private static final RunRequest REQUEST = createRequest(32);

  private TestHome home = new TestHome(REQUEST, createPlans(DAY, BASE_WATTS, 18, 3, 13));

  @Test
  void roundZeroCountsTheDefaultPlanAndAMoveAnotherCandidate() {
    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.WAITING);
    home.commitUpdate();
    assertThat(home.getCountedWatts()).isEqualTo(createWatts(DAY, BASE_WATTS, 18));

    home.moveLoad(3);

    assertThat(home.getCountedWatts()).isEqualTo(createWatts(DAY, BASE_WATTS, 3));
    assertThat(Aggregate.getMovedCount(home.total)).isOne();
    assertThat(home.pollUpdate().message().reply()).isEmpty();
    assertThat(home.history.writeCount).isZero();
  }

  @Test
  void eachReplyEncryptsThePlanAfresh() {
    home.commitUpdate();
    Token joined = home.token;

    home.approveReply(home.pollMove(18));

    assertThat(home.token.ciphertext()).isNotEqualTo(joined.ciphertext());
    assertThat(home.repeatMove(3).message().reply()).isEmpty();
  }

  @Test
  void otherCandidatesAndTheirOrderDoNotMatter() {
    home.commitUpdate().moveLoad(3);
    int revisionCount = home.pollStatus().message().member().revisionCount();

    home.submitPlans(createPlans(DAY, BASE_WATTS, 3, 20));

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
    assertThat(home.pollStatus().message().member().revisionCount()).isEqualTo(revisionCount + 1);
    home.moveLoad(20);
    assertThat(home.getCountedWatts()).isEqualTo(createWatts(DAY, BASE_WATTS, 20));
  }

  @Test
  void theSamePlansAreNoRevision() {
    int revisionCount = home.commitUpdate().pollStatus().message().member().revisionCount();

    home.submitPlans(createPlans(DAY, BASE_WATTS, 18, 3, 13));

    assertThat(home.pollStatus().message().member().revisionCount()).isEqualTo(revisionCount);
  }

  @Test
  void aRevisedHomeWaitsForAnUpdateToItsNearestCandidate() {
    home.commitUpdate().moveLoad(3);

    home.submitPlans(createPlans(DAY, BASE_WATTS + 20, 18, 3, 13));

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.WAITING);
    assertThat(home.pollMove(13).message().reply()).isEmpty();
    home.commitUpdate();
    assertThat(home.getCountedWatts()).isEqualTo(createWatts(DAY, BASE_WATTS + 20, 3));
    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
  }

  @Test
  void anUpdateTakesTheCandidateThatTheKnownPricesFavor() {
    home.commitUpdate();
    long[] prices = LongStream.range(0, DAY).map(slot -> slot == 13 ? 1 : 9).toArray();
    home.history.total = Optional.of(new RoundTotal(Objective.of("price", prices), new long[DAY]));

    home.submitPlans(createPlans(DAY, BASE_WATTS + 20, 18, 3, 13));

    assertThat(home.commitUpdate().getCountedWatts())
        .isEqualTo(createWatts(DAY, BASE_WATTS + 20, 13));
  }

  @Test
  void aNewLocalCostAloneIsAnUpdateWithoutParts() {
    home.commitUpdate();

    home.submitPlans(
        new PlanSet(
            new int[][] {createWatts(DAY, BASE_WATTS, 3), home.getCountedWatts()},
            new long[] {0, 7},
            0));

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.WAITING);
    assertThat(home.pollStatus().message().update()).isEqualTo(Change.NONE);
    assertThat(Aggregate.getLocalCost(home.commitUpdate().total)).isEqualTo(7);
  }

  @Test
  void theCommittedTokenDecidesWhetherTheHomeIsReportedAsWaiting() {
    home.commitUpdate();
    home.committedToken = Optional.of(home.token.withoutTag());
    home.moveLoad(3);
    assertThat(home.pollStatus().message().deviation()).isEqualTo(Deviation.NONE);

    home.submitPlans(createPlans(DAY, BASE_WATTS, 3));

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
    assertThat(home.pollStatus().message().deviation()).isEqualTo(Deviation.COUNTABLE);
    home.committedToken = Optional.of(home.token.withoutTag());
    assertThat(home.pollStatus().message().deviation()).isEqualTo(Deviation.NONE);
  }

  @Test
  void anOptOutIsAlsoAMoveWithoutRegret() {
    home.commitUpdate().moveLoad(3);

    home.optOut();

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.OPTED_OUT);
    assertThat(home.pollMove(13).getRegret()).isZero();
    home.moveLoad(13);
    assertThat(home.getCountedWatts()).isEqualTo(createWatts(DAY, BASE_WATTS, 18));
    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
  }

  @Test
  void anOptOutWithANewForecastOrAtTheProfileIsNoMove() {
    home.optOut();
    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.WAITING);
    home.commitUpdate();

    home.submitPlans(createPlans(DAY, BASE_WATTS + 20, 18, 3));
    home.optOut();

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.WAITING);
  }

  @Test
  void anySubmissionWithTheCountedValuesResolvesTheToken() {
    home.commitUpdate().moveLoad(3);
    home.loseDisk();
    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.UNRESOLVED);
    assertThat(home.pollMove(13).message().reply()).isEmpty();

    PlanSet resubmitted = createPlans(DAY, BASE_WATTS, 20, 7, 3);
    home.submitPlans(resubmitted);

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
    assertThat(home.resolveToken().orElseThrow().plan().planIndex()).isEqualTo(2);
    assertThat(home.pinnedPlans).contains(resubmitted);
  }

  @Test
  void noTokenNamesPlansThatCannotBePinned() {
    home.commitUpdate();
    home.canPin = false;

    home.submitPlans(createPlans(DAY, BASE_WATTS, 18, 20));
    assertThat(home.pollMove(20).changesWatts()).isFalse();
    home.submitPlans(createPlans(DAY, BASE_WATTS, 20));
    assertThat(home.pollUpdate().message().reply()).isEmpty();
  }

  @Test
  void frozenSlotsKeepTheirCountedValuesThroughLaterAmendments() {
    home.commitUpdate().moveLoad(3);
    home.submitPlans(createPlans(DAY, 400, 18, 13));

    home.startRun(REQUEST.withFrozenSlotCount(6));
    home.commitUpdate().moveLoad(13);
    home.submitPlans(createPlans(DAY, 500, 18, 20));
    home.startRun(REQUEST.withFrozenSlotCount(15));
    home.commitUpdate().moveLoad(20);
    home.restartMember();

    int[] expected = createWatts(DAY, 0, 3, 13, 20);
    Arrays.setAll(
        expected, slot -> expected[slot] + (slot < 6 ? BASE_WATTS : slot < 15 ? 400 : 500));
    assertThat(home.getCountedWatts()).isEqualTo(expected);
    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
  }

  @Test
  void aRevisionOfFrozenSlotsAloneKeepsTheHomeActive() {
    home.commitUpdate().moveLoad(3);

    home.submitPlans(createPlans(DAY, BASE_WATTS, 4));
    home.startRun(REQUEST.withFrozenSlotCount(6));

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
  }

  @Test
  void anAnswerWaitsUntilItsSpliceIsStored() {
    home.commitUpdate().startRun(REQUEST.withFrozenSlotCount(6));
    int writeCount = home.history.writeCount;
    home.moveLoad(13);
    assertThat(home.history.writeCount).isEqualTo(writeCount).isOne();
    home = new TestHome(REQUEST.withFrozenSlotCount(6), createPlans(DAY, BASE_WATTS, 18, 13));
    home.commitUpdate();
    home.history.nextWrite = new CompletableFuture<>();

    CompletableFuture<?> prepared = home.prepareAnswer();

    assertThat(prepared).isNotDone();
    home.history.nextWrite.complete(true);
    assertThat(prepared).isCompleted();
  }

  @Test
  void aLateHomeKeepsItsProfileInTheSlotsThatWereFrozenWhenItJoined() {
    home.submitPlans(createPlans(DAY, BASE_WATTS, 18, 13));
    home.skipRoundZero();
    home.startRun(REQUEST.withFrozenSlotCount(6));
    home.commitUpdate().startRun(REQUEST.withFrozenSlotCount(9));
    home.moveLoad(13);

    Selection selection =
        home.resolveToken().orElseThrow().toSelection(0, () -> createWatts(DAY, 77));

    int[] expected = createWatts(DAY, BASE_WATTS, 13);
    Arrays.fill(expected, 0, 6, 77);
    assertThat(selection.countedWatts()).isEqualTo(expected);
  }

  @Test
  void roundZeroTakesTheNearestEligibleCandidateInAllSlots() {
    var plans =
        new PlanSet(
            new int[][] {
              createWatts(DAY, BASE_WATTS, 3, 18),
              createWatts(DAY, BASE_WATTS, 4, 20),
              createWatts(DAY, BASE_WATTS, 4, 18)
            },
            new long[3],
            0);
    home.startFreshRun(REQUEST.withFrozenSlotCount(6));

    home.submitCandidates(new Candidates(plans, new int[] {1, 2}, false));

    assertThat(home.commitUpdate().getCountedWatts()).isEqualTo(plans.getWatts(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortPlanRepeatsItsMoveAfterMidnightOnlyWithoutPrices(boolean hasPrices) {
    home = new TestHome(createLookaheadRequest(hasPrices), createPlans(DAY, BASE_WATTS, 7, 3));

    home.commitUpdate().moveLoad(3);

    assertThat(home.getCountedWatts())
        .isEqualTo(createWatts(HORIZON, BASE_WATTS, 3, DAY + (hasPrices ? 7 : 3)));
    assertThat(home.history.writeCount).isZero();
  }

  @Test
  void aPriceAmendmentOfAPeakResultLeavesTheLookaheadOfAShortPlan() {
    home = new TestHome(createLookaheadRequest(false), createPlans(DAY, BASE_WATTS, 5, 3, 7));
    home.commitUpdate().moveLoad(3);

    home.startRun(createLookaheadRequest(true));
    home.moveLoad(7);

    assertThat(home.getCountedWatts()).isEqualTo(createWatts(HORIZON, BASE_WATTS, 7, DAY + 3));
  }

  @Test
  void aShorterRevisionDropsTheLoadAfterMidnight() {
    home = new TestHome(createLookaheadRequest(false), createPlans(HORIZON, BASE_WATTS, 26));
    home.commitUpdate();

    home.submitPlans(new PlanSet(new int[][] {createWatts(DAY, BASE_WATTS)}, new long[1], 0));

    assertThat(home.pollStatus().message().update().changes(Part.LOOKAHEAD)).isTrue();
    assertThat(home.commitUpdate().getCountedWatts()).isEqualTo(createWatts(HORIZON, BASE_WATTS));
  }

  @Test
  void aFrozenLookaheadKeepsItsCountedValues() {
    home = new TestHome(createLookaheadRequest(false), createPlans(HORIZON, BASE_WATTS, 26));
    home.commitUpdate().submitPlans(createPlans(HORIZON, BASE_WATTS, 20));

    home.startRun(createLookaheadRequest(false).withFrozenLookahead(true));

    assertThat(home.commitUpdate().getCountedWatts())
        .isEqualTo(createWatts(HORIZON, BASE_WATTS, 20, 26));
  }

  @Test
  void aDayOnlyZoneCountsNoLoadAfterMidnightAndMovesNoneThere() {
    PlanSet plans = createPlans(HORIZON, BASE_WATTS, 18, 26, 20);
    home = new TestHome(createLookaheadRequest(false), plans);
    home.mode = LookaheadMode.DAY_ONLY;
    assertThat(home.pollStatus().message().hasLongPlans()).isTrue();
    home.commitUpdate();

    assertThat(home.pollMove(26).changesWatts()).isFalse();
    home.moveLoad(20);
    Selection selection = home.resolveToken().orElseThrow().toSelection(0, () -> new int[0]);
    assertThat(selection.watts()).isEqualTo(plans.getWatts(2));
  }

  @Test
  void noMoveChangesAFixedLookahead() {
    home =
        new TestHome(createLookaheadRequest(false), createPlans(HORIZON, BASE_WATTS, 18, 26, 20));
    home.commitUpdate().mode = LookaheadMode.FIXED;

    assertThat(home.pollMove(26).changesWatts()).isFalse();
    assertThat(home.pollMove(20).changesWatts()).isTrue();
  }

  @Test
  void aBackupReplacesTheSplicesOfALostDisk() {
    home.commitUpdate().moveLoad(3);
    var content =
        new BackupContent(home.resolveToken().map(TokenResolver.Match::plan), new byte[0]);
    byte[] backup = new BackupCipher(home.identity, REQUEST).encryptContent(content);
    home.submitPlans(createPlans(DAY, 400, 18, 13));
    home.startRun(REQUEST.withFrozenSlotCount(6));
    home.commitUpdate().moveLoad(13);
    home.loseDisk();

    home.history.stored = new AgentHistory(TestHome.AGENT, List.of(), List.of(backup));
    home.submitPlans(createPlans(DAY, 400, 18, 13));

    assertThat(home.pollStatus().getStatus()).isEqualTo(MemberStatus.ACTIVE);
    assertThat(home.resolveToken().orElseThrow().getCounted().toAggregate()).isEqualTo(home.total);
  }

  @Test
  void movesAmongKnownPlansReadNeitherPlansNorHistory() {
    home.commitUpdate().moveLoad(3);
    int sourceReadCount = home.sourceReadCount;
    int historyReadCount = home.history.readCount;

    for (int step = 0; step < 30; step++) {
      home.moveLoad(new int[] {13, 18, 3}[step % 3]);
      home.revealTotal();
    }

    assertThat(home.sourceReadCount).isEqualTo(sourceReadCount);
    assertThat(home.history.readCount).isEqualTo(historyReadCount);
  }

  /** Mixes revisions of any length, both kinds of cost, growing freezes and restarts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyTokenResolvesToTheSumOfItsDeltasAndNoFrozenSlotChanges(long seed) {
    var random = new SplittableRandom(seed);
    home = new TestHome(createLookaheadRequest(random.nextBoolean()), createRandomPlans(random));
    home.commitUpdate();
    for (int frozenCount = 0; frozenCount < DAY; frozenCount += random.nextInt(4)) {
      RunRequest request =
          createLookaheadRequest(random.nextBoolean())
              .withFrozenSlotCount(frozenCount)
              .withFrozenLookahead(frozenCount > 16);
      int[] before = home.getCountedWatts();
      home.startRun(request);
      for (int step = 0; step < 6; step++) {
        switch (random.nextInt(6)) {
          case 0 -> home.submitPlans(createRandomPlans(random));
          case 1 -> home.restartMember();
          case 2 -> home.optOut();
          default -> home.revealTotal();
        }
        boolean moves = home.pollStatus().getStatus().canMove();
        home.approveReply(moves ? home.pollMove(random.nextInt(HORIZON)) : home.pollUpdate());
      }
      int[] after = home.getCountedWatts();
      assertThat(IntStream.range(0, HORIZON).filter(request.getFreeze()::isFrozen))
          .allMatch(slot -> after[slot] == before[slot]);
    }
  }

  private static PlanSet createRandomPlans(SplittableRandom random) {
    int slotCount = new int[] {DAY, 30, HORIZON, 48}[random.nextInt(4)];
    int[][] watts =
        Stream.generate(
                () -> createWatts(slotCount, random.nextInt(500), random.nextInt(slotCount)))
            .limit(5)
            .toArray(int[][]::new);
    return new PlanSet(watts, random.longs(5, 0, 1_000_000).toArray(), random.nextInt(5));
  }
}
