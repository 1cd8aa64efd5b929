package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CohortSampleTest {
  private final CohortSample all = new CohortSample(new int[] {8, 2, 10}, 1);

  @Test
  void pollsTheFirstCohortsOfEachZoneAndAtLeastOne() {
    CohortSample sample = all.resize(4);

    assertThat(sample.findSkippedCohorts().stream())
        .containsExactly(2, 3, 4, 5, 6, 7, 9, 12, 13, 14, 15, 16, 17, 18, 19);
    assertThat(sample.getZoneShare(1)).isEqualTo(0.5);
    assertThat(sample.computePolledShare()).isEqualTo(0.25);
  }

  @Test
  void aSampleAsLargeAsTheRosterIsComplete() {
    assertThat(all.resize(44).isComplete()).isTrue();
    assertThat(all.resize(10).isComplete()).isFalse();
  }
}
