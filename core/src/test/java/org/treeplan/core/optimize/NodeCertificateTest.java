package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.grid.Grid;

class NodeCertificateTest {
  @Test
  void slackTermCountsRoomBelowBothLimitsAndIgnoresViolatedSlots() {
    Grid grid = new Grid(List.of(new Grid.Node("feeder", Grid.NO_NODE, 100, 20)), List.of(0));
    int[] weights = {3, -5, 7, -11};
    long[] total = {90, -16, 150, -30, 0, 0, 0};

    assertThat(Certifier.computeSlackTerm(grid, List.of(weights), List.of(total)))
        .isEqualTo(-3 * 10 - 5 * 4);
  }

  @Test
  void nodeWeightsShareUnitOfCityWeightsUpToOverflowLimit() {
    assertThat(Certifier.createNodeWeights(new double[] {1, 1}, Double.MAX_VALUE))
        .isEqualTo(Certifier.createWeights(new double[] {0.5, 0.5}));
    assertThat(Certifier.createNodeWeights(new double[] {30, -10}, 400)).containsExactly(300, -100);
  }
}
