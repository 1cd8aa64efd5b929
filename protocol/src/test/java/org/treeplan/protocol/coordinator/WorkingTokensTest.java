package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.ZoneIndex;

/** Agents 0 and 1 are in zone 0, and agents 2 and 3 in zone 1. A token's nonce names its reply. */
class WorkingTokensTest {
  private final WorkingTokens tokens =
      new WorkingTokens(new ZoneIndex(4, 2, agent -> agent / 2), TokenTable.create(4));

  @Test
  void revertsOneZoneWithItsUpdates() {
    tokens.addUpdate(createSum(1, 0, 2), agent -> 0);
    tokens.addMoves(createSum(2, 0, 1, 3));

    tokens.revertZone(0);
    WorkingTokens.Version round = tokens.createRound(RoundNotice.Source.WORKING);

    assertThat(round.tokens().nonces()).containsExactly(0, 0, 1, 2);
    assertThat(round.updatedAgents().stream()).containsExactly(2);
  }

  @Test
  void aKeptRoundDiscardsLaterChanges() {
    tokens.addMoves(createSum(1, 0));
    tokens.keepWorkingTokens();
    tokens.addUpdate(createSum(2, 0, 1), agent -> 0);

    WorkingTokens.Version round = tokens.createRound(RoundNotice.Source.KEPT);

    assertThat(round.tokens().nonces()).containsExactly(1, 0, 0, 0);
    assertThat(round.updatedAgents().stream()).isEmpty();
    assertThat(tokens.getTable().nonces()).containsExactly(1, 0, 0, 0);
  }

  @Test
  void laterMovesChangeNeitherARoundNorItsRepetition() {
    tokens.addUpdate(createSum(1, 0), agent -> 0);
    WorkingTokens.Version first = tokens.createRound(RoundNotice.Source.WORKING);
    tokens.addMoves(createSum(2, 0));

    WorkingTokens.Version repeated = tokens.createRound(RoundNotice.Source.LAST_ROUND);

    assertThat(first.tokens().nonces()).containsExactly(1, 0, 0, 0);
    assertThat(repeated.tokens().nonces()).containsExactly(1, 0, 0, 0);
    assertThat(repeated.updatedAgents().stream()).isEmpty();
    assertThat(tokens.getTable().nonces()).containsExactly(2, 0, 0, 0);
  }

  @Test
  void onlyTheFirstTokenOfAHomeTakesOverItsFrozenProfile() {
    tokens.addUpdate(createSum(1, 0), agent -> 7);
    assertThat(tokens.getTable().sumBlindedChecksums()).isEqualTo(107);

    tokens.addUpdate(createSum(2, 0), agent -> 7);

    assertThat(tokens.getTable().sumBlindedChecksums()).isEqualTo(100);
  }

  private static CohortSum createSum(long nonce, int... agents) {
    TokenTable table = TokenTable.create(agents.length);
    IntStream.range(0, agents.length)
        .forEach(row -> table.set(row, new Token(nonce, 1, 0).withBlindedChecksum(100)));
    return new CohortSum(0, agents, table, new long[0], new long[0], new long[0]);
  }
}
