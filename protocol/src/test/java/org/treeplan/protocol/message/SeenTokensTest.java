package org.treeplan.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.treeplan.protocol.token.TokenTable;

class SeenTokensTest {
  @Test
  void selectsTheTokensOfSomeMembers() {
    long[] nonces = {10, 11, 30, 40, 41, 42};
    var all =
        new SeenTokens(
            new int[] {1, 3, 2, 0},
            new int[] {2, 0, 1, 3},
            new TokenTable(nonces, nonces, new long[0]));

    SeenTokens selected = all.select(new int[] {1, 3});

    assertThat(selected.firstIndexes()).containsExactly(3, 0);
    assertThat(selected.tokenCounts()).containsExactly(0, 3);
    assertThat(selected.tokens().nonces()).containsExactly(40, 41, 42);
  }
}
