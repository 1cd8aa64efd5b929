package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;

class ApproverTest {
  private static final SearchSettings SETTINGS = SearchSettings.create(Objective.of("peak"));
  private static final long[] TOTAL = {1000, 0, 0, 0, 0};
  private final Approver approver = new Approver(SETTINGS);
  private final Signal signal =
      new Controller(SETTINGS, Effort.QUICK, 2, 1, TOTAL, Optional.empty())
          .createSignal(TOTAL, TOTAL);

  @Test
  void rootApprovesOnlyAsManyDeltasAsLevelTheTotal() {
    assertThat(approver.approve(signal, Collections.nCopies(200, new long[] {-10, 10, 0, 0, 0}), 1))
        .hasSize(50);
  }

  @Test
  void rootApprovesTwoDeltasThatHelpOnlyTogether() {
    List<long[]> deltas =
        List.of(
            new long[] {-3000, 3000, 0, 0, 0},
            new long[] {5, 5, 0, 0, 0},
            new long[] {2500, -2500, 0, 0, 0});
    assertThat(approver.approve(signal, deltas, 1)).containsExactly(new int[] {0}, new int[] {2});
  }

  @Test
  void otherCollectorsForwardEveryDeltaOnceInABoundedNumberOfGroups() {
    List<int[]> groups = approver.approve(signal, Collections.nCopies(200, TOTAL), 0.5);
    assertThat(groups).hasSize(48);
    assertThat(groups.stream().flatMapToInt(Arrays::stream).toArray())
        .isEqualTo(IntStream.range(0, 200).toArray());
  }

  @Test
  void approvesNothingIfNothingIsOffered() {
    assertThat(approver.approve(signal, List.of(), 1)).isEmpty();
    assertThat(approver.approve(signal, List.of(), 0.5)).isEmpty();
  }
}
