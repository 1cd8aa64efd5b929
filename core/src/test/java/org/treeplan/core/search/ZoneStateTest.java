package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneStateTest {
  @ParameterizedTest
  @CsvSource({"64, 32", "500, 32", "1000, 64", "2000, 128", "25000, 384"})
  void poolSizeGrowsWithTheHomesThatCanMove(int maxMoverCount, int expectedMoverCount) {
    assertThat(new ZoneState(maxMoverCount, 0, 1, 1, 0).computePoolSize(32))
        .isEqualTo(expectedMoverCount);
  }
}
