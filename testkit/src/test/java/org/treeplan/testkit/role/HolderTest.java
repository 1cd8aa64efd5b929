package org.treeplan.testkit.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.role.CohortFixture.MIN_MOVERS;
import static org.treeplan.testkit.role.CohortFixture.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask.Release;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;

class HolderTest {
  private static final int LOAD = Change.getBit(Part.LOAD);

  private final CohortFixture cohort = new CohortFixture();

  @Test
  void refusesKeysThatAListHasOvertaken() {
    assertThat(cohort.sendKeys(0)).allMatch(RoleResult.KeysAccepted.class::isInstance);
    cohort.checkList(0, 0, 1);

    assertDeclined(DropReason.OUT_OF_TURN, cohort.sendKeys(0));
  }

  @Test
  void refusesASmallUpdate() {
    assertDeclined(
        DropReason.PRIVACY, cohort.releaseToRoot(Release.DELTA, cohort.pollJoins(MIN_MOVERS - 1)));
  }

  @ParameterizedTest
  @EnumSource(names = {"DELTA", "STATISTICS"})
  void refusesASmallSumOfMoves(Release release) {
    assertDeclined(
        DropReason.PRIVACY,
        cohort.releaseToRoot(release, createMoves(MIN_MOVERS - 1, new Change(LOAD, LOAD, false))));
  }

  @Test
  void refusesMoversThatAreNotAnonymous() {
    assertDeclined(
        DropReason.PRIVACY,
        cohort.releaseToRoot(Release.DELTA, createMoves(MIN_MOVERS, new Change(LOAD, 0, false))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensLookaheadMovesOnlyIfTheyAreAnonymous(boolean isAnonymous) {
    int parts = LOAD | Change.getBit(Part.LOOKAHEAD);
    List<MaskedReply> moves =
        createMoves(MIN_MOVERS, new Change(parts, isAnonymous ? parts : LOAD, false));

    assertThat(cohort.releaseToRoot(Release.DELTA, moves))
        .map(result -> ((RoleResult.SealedOutput) result).opensDelta())
        .containsOnly(isAnonymous);
  }

  @Test
  void refusesAListThatIsPaddedWithDuplicates() {
    assertDeclined(DropReason.MALFORMED, cohort.checkList(0, 0, 0, 0, 0));
  }

  @Test
  void refusesAListThatIsPaddedWithMembersWhoDidNotReply() {
    assertDeclined(
        DropReason.CHECKSUM,
        cohort.releaseMasks(
            Release.DELTA,
            cohort.pollJoins(1),
            cohort.collectCountMasks(MIN_MOVERS),
            cohort.getParty(ROOT)));
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 0"})
  void padsAForwardedListThatCouldNotBeOpenedByItself(int memberCount, int expectedPadCount) {
    List<RoleResult> outputs =
        cohort.releaseMasks(
            Release.FORWARD,
            cohort.pollJoins(memberCount),
            cohort.collectCountMasks(memberCount),
            cohort.holderSet.get(0));
    assertThat(outputs)
        .filteredOn(output -> ((RoleResult.SealedOutput) output).padCiphertext().length > 0)
        .hasSize(expectedPadCount);
  }

  @ParameterizedTest
  @EnumSource
  void refusesARecipientWithoutTheRole(Release release) {
    assertDeclined(
        DropReason.OUT_OF_ROLE,
        cohort.releaseMasks(
            release,
            cohort.pollJoins(MIN_MOVERS),
            cohort.collectCountMasks(MIN_MOVERS),
            cohort.findOutsider()));
  }

  @Test
  void hasNoMaskOfAMemberThatIsListedAtAnotherIndex() {
    cohort.memberIndexFlip = 1;
    assertDeclined(
        DropReason.CHECKSUM, cohort.releaseToRoot(Release.DELTA, cohort.pollJoins(MIN_MOVERS)));
  }

  @Test
  void acceptsOneListPerIteration() {
    assertThat(cohort.checkList(0, 0, 1, 2, 3)).allMatch(RoleResult.ListChecked.class::isInstance);

    assertDeclined(DropReason.OUT_OF_TURN, cohort.checkList(0, 0, 1, 2, 3, 4));
  }

  @Test
  void releasesEachReplyOnce() {
    assertThat(cohort.releaseToRoot(Release.DELTA, cohort.pollJoins(MIN_MOVERS)))
        .allMatch(RoleResult.SealedOutput.class::isInstance);

    assertDeclined(DropReason.PRIVACY, cohort.checkList(1, 3, 4, 5, 6));
  }

  /** Sixteen coins count as many as the four novel movers that k requires. */
  @ParameterizedTest
  @CsvSource({
    "4, 7, false",
    "4, 8, false",
    "4, 11, false",
    "4, 12, true",
    "8, 7, false",
    "8, 8, true",
    "3, 13, false"
  })
  void requiresSixteenCoinsBelowAMinMoversOfEight(
      int moverCount, int abstainerCount, boolean isReleased) {
    List<MaskedReply> replies =
        createMoves(
            moverCount + abstainerCount,
            row -> row < moverCount ? new Change(LOAD, 0, false) : new Change(0, LOAD, false));
    assertThat(cohort.releaseToRoot(Release.DELTA, replies))
        .allMatch(result -> result instanceof RoleResult.SealedOutput == isReleased);
  }

  private List<MaskedReply> createMoves(int memberCount, Change change) {
    return createMoves(memberCount, row -> change);
  }

  /** Replaces the counts of the first members' joins by those of a move, under the same masks. */
  private List<MaskedReply> createMoves(int memberCount, IntFunction<Change> changes) {
    int joinParts = LOAD | Change.getBit(Part.ENERGY);
    Change join = new Change(joinParts, joinParts, false);
    long[] joinWords = new long[ReplyLayout.getWidth(CohortFixture.SLOT_COUNT)];

    ReplyLayout.completeUpdate(joinWords, 0, join);
    List<MaskedReply> replies = cohort.pollJoins(memberCount);
    for (int row = 0; row < memberCount; row++) {
      MaskedReply reply = replies.get(row);
      long[] moveWords = new long[joinWords.length];
      ReplyLayout.complete(moveWords, 0, new long[0], changes.apply(row), MIN_MOVERS);
      long[] moveCounts =
          ReplyLayout.encodeHiddenCounts(changes.apply(row), MIN_MOVERS, /* isUpdate= */ false);
      long[] joinCounts = ReplyLayout.encodeHiddenCounts(join, MIN_MOVERS, /* isUpdate= */ true);
      Arrays.setAll(reply.words(), word -> reply.words()[word] + moveWords[word] - joinWords[word]);
      Arrays.setAll(
          reply.hiddenCounts(),
          word ->
              reply.hiddenCounts()[word]
                  + moveCounts[word % moveCounts.length]
                  - joinCounts[word % joinCounts.length]);
    }
    return replies;
  }

  private void assertDeclined(DropReason expectedReason, List<RoleResult> results) {
    assertThat(results).containsOnly(new RoleResult.Declined());
    assertThat(cohort.drops.getCount(expectedReason)).isEqualTo(results.size());
  }
}
