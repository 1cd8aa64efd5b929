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
    assertThat(formPools(Collections.nCopies(900, 1), poolMoverCount).get(0))
        .hasSize(expectedMoverCount);
  }

  @Test
  void formsPoolsWithoutLeavingARemainder() {
    assertThat(formPools(List.of(50, 46, 95, 1, 95), 96))
        .containsExactly(List.of(50, 46), List.of(95, 1, 95));
    assertThat(formPools(List.of(16, 15), 384)).containsExactly(List.of(16, 15));
  }

  @Test
  void poolGrowsUntilItsMoversAreAnonymous() {
    assertThat(policy.formPools(List.of(20, 11, 1, 32), count -> createMoves(40, count, 0, 0), 0))
        .containsExactly(List.of(20, 11, 1), List.of(32));
  }

  @ParameterizedTest
  @CsvSource({
    "32, 32, 0, 0, true",
    "0, 32, 0, 0, false",
    "31, 99, 0, 0, false",
    "99, 31, 0, 0, false",
    "99, 99, 0, 5, true",
    "99, 99, 31, 99, false",
    "99, 99, 99, 31, false",
    "99, 99, 32, 32, true"
  })
  void opensMovesOnlyWithEnoughMoversAndAnonymityInEachPart(
      int movers, int anonymous, int lookaheadMovers, int lookaheadAnonymous, boolean expected) {
    assertThat(
            policy.canOpenDelta(
                createMoves(movers, anonymous, lookaheadMovers, lookaheadAnonymous)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, true",
    "31, 0, 0, false",
    "32, 0, 0, true",
    "40, 31, 0, false",
    "40, 32, 31, false",
    "40, 32, 32, true"
  })
  void opensAnUpdateOnlyWithNoneOrEnoughMoversInEachPart(
      int load, int energy, int lookahead, boolean expected) {
    assertThat(
            policy.canOpenDelta(
                new SumSize(
                    load + 1, 0, 0, load, 0, new PartCounts(load, 0, energy, lookahead, 0, 0, 0))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, true",
    "0, 5, true",
    "1, 1, false",
    "31, 99, false",
    "99, 31, false",
    "32, 32, true"
  })
  void movesAfterMidnightHideNoMoveOfTheDay(int dayMovers, int dayAnonymous, boolean expected) {
    assertThat(
            policy.canOpenDelta(
                new SumSize(
                    1000,
                    0,
                    1000,
                    50 + dayMovers,
                    50 + dayAnonymous,
                    new PartCounts(dayMovers, dayAnonymous, 0, 50, 50, 0, 0))))
        .isEqualTo(expected);
  }

  @Test
  void aClassicMoveNeedsNoAnonymity() {
    assertThat(new OpeningPolicy(1).canOpenDelta(createMoves(1, 0, 1, 0))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"68, true", "69, false"})
  void lateRepliesNeedMinMoversPunctualOnes(int lateCount, boolean expected) {
    assertThat(policy.canOpenStatistics(new SumSize(100, lateCount, 100, 100, 100)))
        .isEqualTo(expected);
  }

  private List<List<Integer>> formPools(List<Integer> moverCounts, int poolMoverCount) {
    return policy.formPools(moverCounts, count -> createMoves(count, count, 0, 0), poolMoverCount);
  }

  private static SumSize createMoves(
      int movers, int anonymous, int lookaheadMovers, int lookaheadAnonymous) {
    return new SumSize(
        1000,
        0,
        1000,
        movers,
        anonymous,
        new PartCounts(movers, anonymous, 0, lookaheadMovers, lookaheadAnonymous, 0, 0));
  }
}
