package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Poll;

class ReplyValidityTest {
  /** A relay may hold the dry-run replies of the epoch in between, whose tokens name no plan. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void lateRepliesDoNotOutliveAnotherCoordinatorsEpoch(int epoch, boolean expected) {
    assertThat(ReplyValidity.haveEquivalentReplies(createJoinPoll(1), createJoinPoll(epoch)))
        .isEqualTo(expected);
  }

  private static Poll createJoinPoll(int epoch) {
    SignedGrant grant = new SignedGrant(new Grant(1, epoch, 0, new byte[0], 0, false), new byte[0]);
    return new Poll(
        grant,
        (long) epoch << Integer.SIZE,
        IterationKind.JOIN,
        0,
        false,
        Optional.empty(),
        new BitSet());
  }
}
