package org.treeplan.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortBlockTest {
  @ParameterizedTest
  @CsvSource({"16384, 12", "16383, 11", "32768, 44", "49152, 44", "1024, 44", "0, 44"})
  void usesOnlyBlocksBelowTheEphemeralRangeIfThereAreAny(
      int firstEphemeralPort, int expectedCount) {
    assertThat(PortBlock.countBlocksBelow(firstEphemeralPort)).isEqualTo(expectedCount);
  }
}
