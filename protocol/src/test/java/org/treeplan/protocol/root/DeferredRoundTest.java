package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SearchProblem;
import org.treeplan.protocol.privacy.LoadGuard;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.privacy.SelectionSketch;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.topology.ZoneCohorts;

/** Which total becomes a round when the reserve ends. */
class DeferredRoundTest {
  private static final RunSpec SPEC = TestSpecs.createSpec(false);
  private static final double RESERVE_SHARE = 0.05;

  @Test
  @ExpectedToFail(
      value = "the end of the reserve commits the working total, even if an earlier one was better",
      withExceptions = AssertionError.class)
  void aWorseRefinementDoesNotReplaceTheBestTotal() {
    WorkingTotals initial = createTotals(1000);
    var problem =
        new SearchProblem(
            SPEC.request().search(),
            SPEC.getGrid(),
            new ZoneCohorts(SPEC.createZoneIndex(), SPEC.request().tree()).countAll(),
            SPEC.request().tree().minMovers(),
            false,
            0);
    var loop = new SearchLoop(problem, initial.copyUnfrozenSlots(), Optional.empty());
    var selector =
        new RoundSelector(initial, loop, PublicationGuard.EMPTY, LoadGuard.EMPTY, new long[0]);
    for (long peakWatts : new long[] {610, 600, 630}) {
      selector.offerTotals(createTotals(peakWatts), false, RESERVE_SHARE);
    }

    selector.offerTotals(createTotals(630), false, 0);

    assertThat(Aggregate.getPeakWatts(selector.getLastTotals().sumUnfrozenSlots())).isEqualTo(600);
  }

  /** All these totals have the sketch of round 0, so the guards permit each of them. */
  private static WorkingTotals createTotals(long peakWatts) {
    long[] total = new long[Aggregate.getWidth(TestSpecs.SLOT_COUNT)];
    total[0] = peakWatts;
    long[] sketch = new long[SelectionSketch.WIDTH];
    return new WorkingTotals(
        SPEC, List.of(new WorkingTotals.Zone(total, 0, sketch, sketch)), List.of());
  }
}
