package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.TestSpecs;

class ReplyValidityTest {
  private final ReplyValidity validity = new ReplyValidity();
  private final BitSet skippedCohorts = new BitSet();
  private long iteration;
  private boolean overlapsUpdate;

  /** A relay may hold the dry-run replies of the epoch in between, whose tokens name no plan. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void lateRepliesDoNotOutliveAnotherCoordinatorsEpoch(int epoch, boolean expected) {
    acceptsLateReplies(1, IterationKind.MOVE);

    assertThat(acceptsLateReplies(epoch, IterationKind.MOVE)).isEqualTo(expected);
  }

  @Test
  void lateRepliesDoNotOutliveASeenTotal() {
    acceptsLateReplies(1, IterationKind.MOVE);

    validity.voidReplies();

    assertThat(acceptsLateReplies(1, IterationKind.MOVE)).isFalse();
  }

  @Test
  void anUpdateHasNoLateReplies() {
    acceptsLateReplies(1, IterationKind.UPDATE);

    assertThat(acceptsLateReplies(1, IterationKind.UPDATE)).isFalse();
  }

  @Test
  void anUpdateHasTheRepliesOfItsRollCalls() {
    acceptsLateReplies(1, IterationKind.UPDATE_ROLL_CALL);

    assertThat(acceptsLateReplies(1, IterationKind.UPDATE_ROLL_CALL)).isTrue();
    assertThat(acceptsLateReplies(1, IterationKind.UPDATE)).isTrue();
  }

  @Test
  void lateRepliesDoNotOutliveTheSkippingOfTheirCohort() {
    acceptsLateReplies(1, IterationKind.MOVE);
    skippedCohorts.set(3);
    assertThat(acceptsLateReplies(1, IterationKind.MOVE)).isTrue();
    assertThat(acceptsLateReplies(1, IterationKind.MOVE)).isTrue();

    skippedCohorts.clear();

    assertThat(acceptsLateReplies(1, IterationKind.MOVE)).isFalse();
  }

  @Test
  void updateRepliesOutliveTheMovesBetweenTheirRollCalls() {
    acceptsLateReplies(1, IterationKind.UPDATE_ROLL_CALL);
    overlapsUpdate = true;
    acceptsLateReplies(1, IterationKind.MOVE);
    validity.voidMoveReplies();
    assertThat(acceptsLateReplies(1, IterationKind.MOVE)).isFalse();

    assertThat(findFirstValidIteration(1, IterationKind.UPDATE_ROLL_CALL)).isEqualTo(1);
    assertThat(findFirstValidIteration(1, IterationKind.UPDATE)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateMovesOutliveOnlyARollCallThatOverlapsTheSearch(boolean overlaps) {
    overlapsUpdate = overlaps;
    acceptsLateReplies(1, IterationKind.MOVE);
    acceptsLateReplies(1, IterationKind.UPDATE_ROLL_CALL);

    assertThat(acceptsLateReplies(1, IterationKind.MOVE)).isEqualTo(overlaps);
  }

  private boolean acceptsLateReplies(int epoch, IterationKind kind) {
    return findFirstValidIteration(epoch, kind) < iteration;
  }

  private long findFirstValidIteration(int epoch, IterationKind kind) {
    SignedGrant grant = new SignedGrant(new Grant(1, epoch, 0, new byte[0], 0, false), new byte[0]);
    Poll poll = new Poll(grant, ++iteration, kind, 0, true, Optional.empty(), 1, 0);
    return validity
        .createRules(TestSpecs.createSpec(true).request(), poll, 0, skippedCohorts, overlapsUpdate)
        .firstValidIteration();
  }
}
