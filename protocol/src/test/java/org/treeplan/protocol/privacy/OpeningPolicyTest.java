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
  @CsvSource({"0, 40000, 32", "1, 40000, 513", "1, 300, 101", "1, 64, 32"})
  void opensADeltaOnlyWithEnoughMovers(int joinCount, int participantCount, int requiredCount) {
    assertThat(policy.canOpenDelta(new SumSize(1000, requiredCount, joinCount), participantCount))
        .isTrue();
    assertThat(
            policy.canOpenDelta(new SumSize(1000, requiredCount - 1, joinCount), participantCount))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"68, 0, 500, true", "69, 0, 500, false", "100, 100, 500, false", "100, 100, 0, true"})
  void lateRepliesNeedMinMoversPunctualOnes(
      int lateCount, int joinCount, int participantCount, boolean expected) {
    assertThat(
            new OpeningPolicy(32)
                .canOpenStatistics(
                    new SumSize(100, 100, joinCount, 0, lateCount), participantCount))
        .isEqualTo(expected);
  }
}
