package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.member.ShiftHistory.Hashes;
import org.treeplan.protocol.privacy.DifferenceCounts;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.privacy.OpeningPolicy;

class ShiftHistoryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAKnownShiftCountsAsDifferent(boolean isKnown) {
    DifferenceLayout layout = DifferenceLayout.create(100, true, false);
    var key =
        new SelectionKey(
            new AgentIdentity(0, new byte[AgentIdentity.SECRET_BYTES], 1, 10_000, true),
            1,
            List.of());
    long[] reply =
        ShiftHistory.create(
                layout,
                Stream.of(
                    Optional.of(new ShiftHistory.Entry(Hashes.ZERO, new Hashes(1, 0)))
                        .filter(unused -> isKnown)))
            .encodeMove(Hashes.ZERO, new Hashes(2, 0), new Hashes(2, 0), key);

    DifferenceCounts counts =
        DifferenceCounts.create(layout).recordReplies(Aggregate.sum(List.of(reply, reply)));

    assertThat(counts.hidesPart(DifferenceLayout.Part.UNFROZEN_SLOTS, new OpeningPolicy(2)))
        .isEqualTo(isKnown);
  }
}
