package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.BASE_WATTS;
import static org.treeplan.protocol.member.TestPlans.DAY;
import static org.treeplan.protocol.member.TestPlans.HORIZON;
import static org.treeplan.protocol.member.TestPlans.createLookaheadRequest;
import static org.treeplan.protocol.member.TestPlans.createPlans;
import static org.treeplan.protocol.member.TestPlans.createRequest;
import static org.treeplan.protocol.member.TestPlans.createWatts;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.token.Token;

/** A member's part of the disclosure rule: which plans are novel, and the coin of the others. */
class NoveltyTest {
  private static final int LOAD = Change.getBit(Part.LOAD);
  private static final int ENERGY = Change.getBit(Part.ENERGY);
  private static final int LOOKAHEAD = Change.getBit(Part.LOOKAHEAD);
  private static final int NIGHT = Change.getBit(Part.NIGHT);
  private static final int POLL_COUNT = 400;

  private TestHome home = new TestHome(createRequest(32), createPlans(DAY, BASE_WATTS, 18, 3, 13));

  @Test
  void aNovelMoveNeedsNoCoin() {
    home.commitUpdate();

    assertThat(pollMoves(3))
        .allMatch(
            answer -> answer.changesWatts() && answer.hasMoveCounts(new Change(LOAD, LOAD, false)));
    assertThat(pollMoves(18)).allMatch(answer -> answer.hasMoveCounts(Change.NONE));
  }

  @Test
  void aMoveToASeenPlanAbstainsHalfOfTheTime() {
    home.commitUpdate().moveLoad(3);

    assertNeedsCoin(18, LOAD, 0);
  }

  @Test
  void aPlanIsNovelUntilATotalWithItIsSeen() {
    Token joined = home.commitUpdate().token;
    home.moveLoad(3);
    Token moved = home.token;
    home.token = joined;
    assertThat(pollMoves(3)).allMatch(TestHome.Answer::changesWatts);

    home.seenTokens.add(moved.withoutTag());

    assertNeedsCoin(3, LOAD, 0);
  }

  @Test
  void aLinearCombinationOfSeenPlansIsNotNovel() {
    int[][] watts = {
      createWatts(DAY, BASE_WATTS, 18, 20), createWatts(DAY, BASE_WATTS, 3, 20),
      createWatts(DAY, BASE_WATTS, 18, 5), createWatts(DAY, BASE_WATTS, 3, 5)
    };
    for (int index = 0; index < 3; index++) {
      home.submitPlans(new PlanSet(new int[][] {watts[index]}, new long[1], 0));
      assertThat(home.pollStatus().message().update().isAnonymous(Part.LOAD)).isTrue();
      home.commitUpdate();
    }

    home.submitPlans(new PlanSet(new int[][] {watts[3]}, new long[1], 0));

    assertThat(home.pollStatus().message().update()).isEqualTo(new Change(LOAD, 0, false));
  }

  @ParameterizedTest
  @CsvSource({"49, false", "60, true"})
  void aResidualNearRoundingIsNotNovel(int addedWatts, boolean isNovel) {
    int[] watts = home.commitUpdate().getCountedWatts().clone();
    watts[0] += addedWatts;

    home.submitPlans(new PlanSet(new int[][] {watts}, new long[1], 0));

    assertThat(home.pollStatus().message().update())
        .isEqualTo(new Change(LOAD | ENERGY, isNovel ? LOAD | ENERGY : 0, false));
  }

  @Test
  void anEnergyIsNotNovelIfAMoveCanReturnToAnEarlierOne() {
    home.commitUpdate().submitPlans(createPlans(DAY, 400, 18));
    int[][] watts = {
      createPlans(DAY, 420, 17).getWatts(0), createPlans(DAY, BASE_WATTS, 7).getWatts(0)
    };
    home.commitUpdate().submitPlans(new PlanSet(watts, new long[2], 0));

    assertThat(home.pollStatus().message().update())
        .isEqualTo(new Change(LOAD | ENERGY, LOAD, false));
  }

  @Test
  void anEarlierEnergyIsNotNovelInAnotherShape() {
    home.commitUpdate().submitPlans(createPlans(DAY, 400, 18));
    home.commitUpdate().submitPlans(createPlans(DAY, BASE_WATTS, 7));

    assertThat(home.pollStatus().message().update())
        .isEqualTo(new Change(LOAD | ENERGY, LOAD, false, 0, false, /* repeatsSlots= */ true));
  }

  @Test
  void aFreshRunOfTheSameDefaultPlanIsNotNovel() {
    Change first = home.pollStatus().message().update();

    home.commitUpdate().startFreshRun(createRequest(32));

    assertThat(first).isEqualTo(new Change(LOAD | ENERGY, LOAD | ENERGY, false));
    assertThat(home.pollStatus().message().update()).isEqualTo(new Change(LOAD | ENERGY, 0, false));
  }

  @Test
  void plansThatDifferOnlyInFrozenSlotsAreNotNovel() {
    home.commitUpdate().submitPlans(createPlans(DAY, BASE_WATTS, 20));
    home.commitUpdate();

    home.submitPlans(
        new PlanSet(new int[][] {createWatts(DAY, BASE_WATTS, 3, 18)}, new long[1], 0));
    home.startRun(createRequest(32).withFrozenSlotCount(6));

    assertThat(home.pollStatus().message().update()).isEqualTo(new Change(LOAD, 0, false));
  }

  @Test
  void aNovelLoadWithASeenLookaheadNeedsTheCoin() {
    home = new TestHome(createLookaheadRequest(false), createPlans(HORIZON, BASE_WATTS, 26, 20));
    home.commitUpdate();

    assertNeedsCoin(20, LOAD | LOOKAHEAD | NIGHT, LOAD | NIGHT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortPlanNeverChangesTheLookahead(boolean hasPrices) {
    home = new TestHome(createLookaheadRequest(hasPrices), createPlans(DAY, BASE_WATTS, 7, 3));
    assertThat(home.pollStatus().message().update().changes(Part.LOOKAHEAD)).isFalse();
    // Under prices, a move does not repeat the morning after midnight.
    int parts = hasPrices ? LOAD : LOAD | NIGHT;
    assertThat(home.commitUpdate().pollMove(3).hasMoveCounts(new Change(parts, parts, false)))
        .isTrue();
    home.moveLoad(3);

    home.submitPlans(createPlans(DAY, 400, 7, 3));

    assertThat(home.pollStatus().message().update().changedParts())
        .isEqualTo(LOAD | ENERGY | NIGHT);
  }

  /** The delta has the frozen morning after midnight, where revisions of short plans are zero. */
  @ParameterizedTest
  @CsvSource({"0, false", "2, true"})
  void aLateJoinChangesTheLookaheadOfADayOnlyZoneWithItsFrozenMorning(
      int frozenSlotCount, boolean changesLookahead) {
    home =
        new TestHome(
            createLookaheadRequest(false).withFrozenSlotCount(frozenSlotCount),
            createPlans(DAY, BASE_WATTS, 18));
    home.mode = LookaheadMode.DAY_ONLY;
    home.skipRoundZero();

    TestHome.Answer answer = home.pollUpdate();

    assertThat(answer.getDelta()[DAY] != answer.getDelta()[0]).isEqualTo(changesLookahead);
    assertThat(answer.message().update().changes(Part.LOOKAHEAD)).isEqualTo(changesLookahead);
  }

  @Test
  void nothingIsNovelBesideASeenTokenThatCannotBeResolved() {
    home.commitUpdate().seenTokens.add(new Token(1, 2, 0));

    assertNeedsCoin(3, LOAD, 0);
  }

  /** With k = 32 a home has 17 sets, and each lost plan may have filled one. */
  @ParameterizedTest
  @CsvSource({"0, false", "16, true"})
  void lostPlansUseUpTheBudget(int lostPlanCount, boolean exceedsBudget) {
    for (int digest = 1; digest <= lostPlanCount; digest++) {
      home.seenTokens.add(new Token(digest, digest, 0));
    }
    home.commitUpdate().submitPlans(createPlans(DAY, 400, 18));
    home.commitUpdate().submitPlans(createPlans(DAY, BASE_WATTS, 18));

    assertThat(home.pollStatus().message().update().exceedsBudget()).isEqualTo(exceedsBudget);
  }

  /** With k = 3 a home has two sets. No total has the move, so the next shows the whole change. */
  @ParameterizedTest
  @CsvSource({"1, false, false", "1, true, false", "2, false, true", "2, true, true"})
  void aMoveBeforeAnUpdateDoesNotChangeItsBudget(
      int revisionCount, boolean hasMoved, boolean exceedsBudget) {
    List<PlanSet> alternatives =
        List.of(createPlans(DAY, BASE_WATTS, 18, 3), createPlans(DAY, 400, 18, 7));
    home = new TestHome(createRequest(3), alternatives.get(0)).commitUpdate();
    for (int revision = 1; revision <= revisionCount; revision++) {
      home.submitPlans(alternatives.get(revision % 2));
      home.commitUpdate();
    }
    if (hasMoved) {
      home.moveLoad(revisionCount == 1 ? 7 : 3);
    }

    home.submitPlans(alternatives.get((revisionCount + 1) % 2).selectPlans(new int[] {0}, 0));

    assertThat(home.pollStatus().message().update().exceedsBudget()).isEqualTo(exceedsBudget);
  }

  @Test
  void nothingIsNovelInAnIncompleteHistory() {
    home.commitUpdate().historyId = Poll.INCOMPLETE_HISTORY;

    assertNeedsCoin(3, LOAD, 0);
  }

  @Test
  void nothingIsNovelAfterALostRun() {
    home.commitUpdate().history.hasLostRun = true;

    assertNeedsCoin(3, LOAD, 0);
  }

  @Test
  void aMemberThatLacksSeenTotalsSendsNoReply() {
    home.commitUpdate().revealTotal();
    home.firstSeenIndex = 1;
    home.restartMember();

    Message.MemberAnswer answer = home.pollMove(3).message();

    assertThat(answer.reply()).isEmpty();
    assertThat(answer.seenCount()).isZero();
    assertThat(answer.status()).isEqualTo(MemberStatus.ACTIVE);
    home.firstSeenIndex = 0;
    assertThat(home.pollMove(3).message().seenCount()).isEqualTo(2);
    assertThat(home.pollMove(3).changesWatts()).isTrue();
  }

  @Test
  void aZoneWithoutPrivacyHasNoCoin() {
    home = new TestHome(createRequest(1), createPlans(DAY, BASE_WATTS, 18, 3));
    home.commitUpdate().moveLoad(3);

    assertThat(pollMoves(18)).allMatch(TestHome.Answer::changesWatts);
  }

  private void assertNeedsCoin(int cheapSlot, int changedParts, int novelParts) {
    List<TestHome.Answer> answers = pollMoves(cheapSlot);
    assertThat(answers.stream().filter(TestHome.Answer::changesWatts).count())
        .isBetween(160L, 240L);
    assertThat(answers)
        .allMatch(answer -> answer.getRegret() > 0)
        .allMatch(
            answer ->
                answer.hasMoveCounts(
                    answer.changesWatts()
                        ? new Change(changedParts, novelParts, false)
                        : new Change(0, changedParts, false)));
  }

  private List<TestHome.Answer> pollMoves(int cheapSlot) {
    return Stream.generate(() -> home.pollMove(cheapSlot)).limit(POLL_COUNT).toList();
  }
}
