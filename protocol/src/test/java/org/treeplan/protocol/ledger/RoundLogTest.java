package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

class RoundLogTest {
  private static final RunSpec SPEC = TestSpecs.createSpec(false);

  private final RoundLog log = new RoundLog(new ArrayList<>());
  private TokenTable tokens = TokenTable.create(TestSpecs.AGENT_COUNT);

  @BeforeEach
  void appendThreeRounds() {
    appendRound(10, 3, 0);
    appendRound(20, 70, 500);
    appendRound(30, 3, 400);
  }

  @Test
  void numbersRoundsAndCountsTheirStandardProfiles() {
    assertThat(log.listRounds()).extracting(Round::number).containsExactly(0, 1, 2);
    assertThat(log.listRounds())
        .extracting(Round::standardProfileCount)
        .containsExactly(99, 98, 98);
    assertThat(log.getLatestId()).isEqualTo(30);
  }

  @Test
  void keepsElapsedTimeMonotonicAcrossLeaderClocks() {
    assertThat(log.listRounds()).extracting(Round::elapsedMillis).containsExactly(0L, 500L, 500L);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 10", "1, 20, 10", "2, 20, 30"})
  void replaysTheTokensOfEachRoundWithoutTags(int round, long nonceOf70, long nonceOf3) {
    TokenTable replayed = log.selectTokens(tokens, round, new int[] {3, 70});
    assertThat(replayed.nonces()).containsExactly(nonceOf3, nonceOf70);
    assertThat(replayed.tags()).isEmpty();
  }

  @Test
  void retainsRoundZeroAndTheFinalRoundWithoutChangingACopy() {
    RoundLog copy = log.copy();
    log.finalizeLatest();
    log.discardEarlierRounds();

    assertThat(log.listRounds()).extracting(Round::number).containsExactly(0, 2);
    assertThat(log.hasEarlierTokens()).isFalse();
    assertThat(copy.listRounds()).hasSize(3).noneMatch(Round::isFinal);
    assertThat(copy.hasEarlierTokens()).isTrue();
  }

  /** Appends round {@code id}, in which {@code agent} has a token with nonce {@code id}. */
  private void appendRound(long id, int agent, long elapsedMillis) {
    TokenTable next = tokens.copy();
    next.set(agent, new Token(id, 7, 5));
    var commit = new RoundLog.Commit(id, 1, Optional.empty(), Optional.empty());
    log.appendRound(
        SPEC,
        commit,
        List.of(TestRounds.createTotal(1, 2)),
        TokenChange.apply(tokens, next.computeUpdates(tokens)),
        elapsedMillis);
    tokens = next;
  }
}
