package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.LookaheadGuard;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.privacy.SelectionSketch;
import org.treeplan.protocol.run.TestSpecs;

class WorkingTotalsTest {
  /** A result of ledger format 4 has moved 200 homes, and has no sketch. */
  @ParameterizedTest
  @CsvSource({"100, true", "199, false", "200, true"})
  void permitsNoReturnOfAllButAFewHomesToTheirDefaultPlans(int returnCount, boolean isPermitted) {
    int movedIndex = TestSpecs.SLOT_COUNT + 2;
    long[] total = new long[Aggregate.getWidth(TestSpecs.SLOT_COUNT)];
    total[movedIndex] = 200;
    long[] sketch = new long[SelectionSketch.WIDTH];
    long[] words = new long[ReplyLayout.getWidth(TestSpecs.SLOT_COUNT)];
    words[movedIndex] = -returnCount;
    IntStream.range(0, returnCount)
        .forEach(home -> ReplyLayout.addToSketch(words, SplitMix.mix(home, 1), -1));

    WorkingTotals totals =
        new WorkingTotals(
                TestSpecs.createSpec(true),
                List.of(new WorkingTotals.Zone(total, 0, sketch, sketch)),
                List.of())
            .addSums(new WorkingTotals.Sums(Map.of(0, ReplyLayout.getDeltaSection(words))));

    assertThat(totals.isPermittedBy(PublicationGuard.EMPTY, new LookaheadGuard(1, new long[0])))
        .isEqualTo(isPermitted);
  }
}
