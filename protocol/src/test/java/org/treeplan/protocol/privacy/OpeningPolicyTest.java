package org.treeplan.protocol.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpeningPolicyTest {
  private final OpeningPolicy policy = new OpeningPolicy(32);

  @ParameterizedTest
  @CsvSource({"-1, 32", "31, 32", "64, 64", "384, 384"})
  void poolHasTheOrderedSizeButAtLeastMinMovers(int poolMoverCount, int expectedMoverCount) {
    assertThat(
            policy.formPools(Collections.nCopies(900, 1), Integer::intValue, poolMoverCount).get(0))
        .hasSize(expectedMoverCount);
  }

  @Test
  void formsPoolsWithoutLeavingARemainder() {
    assertThat(policy.formPools(List.of(50, 46, 95, 1, 95), Integer::intValue, 96))
        .containsExactly(List.of(50, 46), List.of(95, 1, 95));
    assertThat(policy.formPools(List.of(16, 15), Integer::intValue, 384))
        .containsExactly(List.of(16, 15));
  }

  @ParameterizedTest
  @CsvSource({"32, 0, true", "31, 0, false", "40, 31, false", "40, 32, true"})
  void opensADeltaOnlyWithEnoughMovers(int moverCount, int lookaheadCount, boolean expected) {
    SumSize size = new SumSize(1000, moverCount, 0, lookaheadCount, 0);
    assertThat(policy.canOpenMoves(size)).isEqualTo(expected);
    assertThat(policy.canOpenOffsets(size)).isEqualTo(expected);
  }

  @Test
  void opensFewOffsetsOnlyIfAllAreOfExposedSites() {
    assertThat(policy.canOpenOffsets(new SumSize(2, 2, 2, 0, 0))).isTrue();
    assertThat(policy.canOpenOffsets(new SumSize(3, 3, 2, 0, 0))).isFalse();
    assertThat(policy.canOpenMoves(new SumSize(2, 2, 2, 0, 0))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"68, true", "69, false"})
  void lateRepliesNeedMinMoversPunctualOnes(int lateCount, boolean expected) {
    assertThat(policy.canOpenStatistics(new SumSize(100, 100, 0, 0, lateCount)))
        .isEqualTo(expected);
  }
}
