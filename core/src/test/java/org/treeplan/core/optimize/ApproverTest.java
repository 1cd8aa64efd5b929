package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;

class ApproverTest {
  private static final SearchSettings SETTINGS = SearchSettings.create(Objective.of("peak"));
  private static final long[] TOTAL = {1000, 0, 0, 0, 0};
  private final Approver approver = new Approver(SETTINGS);
  private final Controller controller =
      new Controller(SETTINGS, Grid.NONE, Effort.QUICK, 2, 1, List.of(TOTAL), Optional.empty());
  private final Signal signal = controller.createSignal(List.of(TOTAL), List.of(TOTAL));

  @Test
  void rootApprovesOnlyAsManyDeltasAsLevelTheTotal() {
    assertThat(approveDeltas(Collections.nCopies(200, new long[] {-10, 10, 0, 0, 0}), 1))
        .hasSize(50);
  }

  @Test
  void rootApprovesTwoDeltasThatHelpOnlyTogether() {
    List<long[]> deltas =
        List.of(
            new long[] {-3000, 3000, 0, 0, 0},
            new long[] {5, 5, 0, 0, 0},
            new long[] {2500, -2500, 0, 0, 0});
    assertThat(approveDeltas(deltas, 1)).containsExactly(new int[] {0}, new int[] {2});
  }

  @Test
  void otherCollectorsForwardEveryDeltaOnceInABoundedNumberOfGroups() {
    List<int[]> groups = approveDeltas(Collections.nCopies(200, TOTAL), 0.5);
    assertThat(groups).hasSize(48);
    assertThat(groups.stream().flatMapToInt(Arrays::stream).toArray())
        .isEqualTo(IntStream.range(0, 200).toArray());
  }

  @Test
  void approvesNothingIfNothingIsOffered() {
    assertThat(approveDeltas(List.of(), 1)).isEmpty();
    assertThat(approveDeltas(List.of(), 0.5)).isEmpty();
  }

  @Test
  void collectorsMergeNoDeltasOfDifferentZones() {
    int[] zones = IntStream.range(0, 200).map(index -> index / 7).toArray();
    List<int[]> groups =
        approver.approve(signal, GridPenalty.NONE, Collections.nCopies(200, TOTAL), zones, 0.5);
    assertThat(groups)
        .hasSizeLessThan(48 + 29)
        .allMatch(group -> zones[group[0]] == zones[group[group.length - 1]]);
    assertThat(groups.stream().flatMapToInt(Arrays::stream).toArray())
        .isEqualTo(IntStream.range(0, 200).toArray());
  }

  private List<int[]> approveDeltas(List<long[]> deltas, double rosterShare) {
    return approver.approve(
        signal, controller.getGridPenalty(), deltas, new int[deltas.size()], rosterShare);
  }
}
