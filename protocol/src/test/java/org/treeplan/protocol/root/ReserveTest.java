package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReserveTest {
  @Test
  void returnsOnlyRoundsThatALaterOneUndercutsByTheReserve() {
    Reserve<Long> reserve = new Reserve<>();

    List<Long> returned =
        Stream.of(500L, 800L, 820L, 930L, 990L, 999L, 1000L)
            .flatMap(saving -> reserve.deferRound(saving, saving, 0.05).stream())
            .toList();

    assertThat(returned).containsExactly(500L, 800L, 930L);
    assertThat(reserve.findDeferredRound()).contains(990L);
  }
}
