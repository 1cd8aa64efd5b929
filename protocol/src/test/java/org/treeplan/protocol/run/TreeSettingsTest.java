package org.treeplan.protocol.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TreeSettingsTest {
  private static final TreeSettings DEFAULTS = TreeSettings.create(12, 512, 32, 1);

  @Test
  void poolingThresholdGrowsFromMinMoversToThreeTimesThat() {
    assertThat(IntStream.of(2, 6, 12, 18, 2_000).map(DEFAULTS::computePoolingThreshold))
        .containsExactly(32, 32, 64, 96, 96);
    assertThat(TreeSettings.createClassic(4, 1).computePoolingThreshold(2_000)).isOne();
  }

  @Test
  void groupsPoolsWithoutLeavingARemainder() {
    assertThat(groupPools(96, 50, 46, 95, 1, 95))
        .containsExactly(List.of(50, 46), List.of(95, 1, 95));
    assertThat(groupPools(96, 50, 45)).isEmpty();
    assertThat(groupPools(32, 16, 16)).containsExactly(List.of(16, 16));
    assertThat(groupPools(32, 16, 15)).isEmpty();
  }

  private static List<List<Integer>> groupPools(int minMoverCount, Integer... moverCounts) {
    return DEFAULTS.groupPools(List.of(moverCounts), Integer::intValue, minMoverCount);
  }
}
