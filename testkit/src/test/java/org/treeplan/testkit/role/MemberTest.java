package org.treeplan.testkit.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.role.CohortFixture.SCOPE;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;

class MemberTest {
  private final CohortFixture cohort = new CohortFixture();

  @Test
  void statesTheResidualsThatItsHoldersCompute() {
    MaskedReply reply = cohort.pollJoins(1).get(0);

    assertThat(reply.maskResiduals())
        .isEqualTo(
            cohort.checkList(0, 0).stream()
                .mapToLong(result -> ((RoleResult.ListChecked) result).residuals()[0])
                .toArray());
    long[] counts = reply.hiddenCounts();
    int sideCount = reply.maskResiduals().length;
    long countResidual =
        IntStream.range(0, sideCount)
            .mapToLong(
                side ->
                    ReplyLayout.computeCountResidual(
                        ReplyLayout.selectHiddenCounts(counts, side), side, sideCount))
            .sum();
    assertThat(
            ReplyLayout.computeResidual(reply.words())
                + countResidual
                - Arrays.stream(reply.maskResiduals()).sum())
        .isEqualTo(reply.token().getBlindedChecksum());
  }

  @Test
  void masksOneReplyPerIteration() {
    assertThat(cohort.pollJoin(0, SCOPE.iteration() + 1, cohort.holderSet)).isPresent();

    assertThat(cohort.pollJoin(0, SCOPE.iteration() + 1, cohort.holderSet)).isEmpty();
    assertThat(cohort.pollJoin(0, SCOPE.iteration(), cohort.holderSet)).isEmpty();
    assertThat(cohort.drops.getCount(DropReason.OUT_OF_TURN)).isPositive();
  }

  @Test
  void refusesTooFewRepeatedAndUndrawnHolders() {
    Party first = cohort.holderSet.get(0);
    Party second = cohort.holderSet.get(1);

    assertThat(cohort.pollJoin(0, SCOPE.iteration(), List.of(first, second))).isEmpty();
    assertThat(cohort.pollJoin(1, SCOPE.iteration(), List.of(first, second, second))).isEmpty();
    assertThat(cohort.pollJoin(2, SCOPE.iteration(), List.of(first, second, cohort.findOutsider())))
        .isEmpty();
    assertThat(cohort.drops.getCount(DropReason.OUT_OF_ROLE)).isEqualTo(3);
  }
}
