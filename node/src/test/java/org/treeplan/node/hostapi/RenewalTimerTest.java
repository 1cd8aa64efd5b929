package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RenewalTimerTest {
  @ParameterizedTest
  @CsvSource({"-1, 100", "90, 121", "400, 431"})
  void aSlotHasOneRenewalAfterAnyRun(int lastBusySecond, int expectedSecond) {
    var timer = new RenewalTimer();

    assertThat(
            IntStream.range(0, 900)
                .filter(
                    second ->
                        timer.takeRenewal(
                            Instant.ofEpochSecond(second),
                            second == 100,
                            second <= lastBusySecond)))
        .containsExactly(expectedSecond);
  }
}
