package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.RoundProposal;

class ReserveTest {
  @Test
  void returnsOnlyRoundsThatALaterOneUndercutsByTheReserve() {
    Reserve reserve = new Reserve();

    List<Long> returned =
        Stream.of(500L, 800L, 820L, 930L, 990L, 999L, 1000L)
            .flatMap(saving -> reserve.deferRound(createRound(saving), saving, 0.05).stream())
            .map(RoundProposal::blinding)
            .toList();

    assertThat(returned).containsExactly(500L, 800L, 930L);
    assertThat(reserve.getDeferredBlinding()).isEqualTo(990);
  }

  private static RoundProposal createRound(long blinding) {
    return new RoundProposal(new long[0], blinding, 0, Optional.empty(), new byte[0]);
  }
}
