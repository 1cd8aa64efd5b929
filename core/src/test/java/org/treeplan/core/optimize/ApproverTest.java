package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;

class ApproverTest {
  private static final SearchSettings SETTINGS = SearchSettings.create(Objective.of("peak"));
  private static final long[] TOTAL = {1000, 0, 0, 0, 0};
  private final Approver approver = new Approver(SETTINGS);
  private final Signal signal = Signal.createUnpriced(new long[0]);

  @Test
  void otherCollectorsForwardEveryDeltaOnceInABoundedNumberOfGroups() {
    List<int[]> groups = approveDeltas(Collections.nCopies(200, TOTAL), 0.5);
    assertThat(groups).hasSize(48);
    assertThat(groups.stream().flatMapToInt(Arrays::stream).toArray())
        .isEqualTo(IntStream.range(0, 200).toArray());
  }

  @Test
  void approvesNothingIfNothingIsOffered() {

    assertThat(approveDeltas(List.of(), 0.5)).isEmpty();
  }

  @Test
  void collectorsMergeNoDeltasOfDifferentZones() {
    int[] zones = IntStream.range(0, 200).map(index -> index / 7).toArray();
    List<int[]> groups = approver.approve(signal, Collections.nCopies(200, TOTAL), zones, 0.5);
    assertThat(groups)
        .hasSizeLessThan(48 + 29)
        .allMatch(group -> zones[group[0]] == zones[group[group.length - 1]]);
    assertThat(groups.stream().flatMapToInt(Arrays::stream).toArray())
        .isEqualTo(IntStream.range(0, 200).toArray());
  }

  private List<int[]> approveDeltas(List<long[]> deltas, double rosterShare) {
    return approver.approve(signal, deltas, new int[deltas.size()], rosterShare);
  }
}
