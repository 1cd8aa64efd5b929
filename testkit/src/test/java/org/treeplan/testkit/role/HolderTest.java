package org.treeplan.testkit.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.role.CohortFixture.MIN_MOVERS;
import static org.treeplan.testkit.role.CohortFixture.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask.Release;

class HolderTest {
  private final CohortFixture cohort = new CohortFixture();

  @ParameterizedTest
  @EnumSource(names = {"DELTA", "STATISTICS"})
  void refusesASmallSum(Release release) {
    assertDeclined(
        DropReason.PRIVACY, cohort.releaseToRoot(release, cohort.pollJoins(MIN_MOVERS - 1)));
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

  private void assertDeclined(DropReason expectedReason, List<RoleResult> results) {
    assertThat(results).containsOnly(new RoleResult.Declined());
    assertThat(cohort.drops.getCount(expectedReason)).isEqualTo(results.size());
  }
}
