package org.treeplan.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalClusterOptionsTest {
  @ParameterizedTest
  @CsvSource({"40000, 32, 26", "1000000, 32, 28", "40000, 8, 7", "2000000, 384, 200"})
  void sharedHostsFollowTheAgentsAndTheCores(int agentCount, int coreCount, int expectedCount) {
    assertThat(LocalClusterOptions.computeSharedHostCount(agentCount, coreCount))
        .isEqualTo(expectedCount);
  }
}
