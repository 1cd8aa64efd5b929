package org.treeplan.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalMonitorTest {
  private final ArrivalMonitor monitor = new ArrivalMonitor();
  private int previousCount;

  @ParameterizedTest
  @ValueSource(ints = {100, 5_000})
  void followsARandomStreamAtAnyRate(int meanIntervalMillis) {
    SplittableRandom random = new SplittableRandom(1);
    long nowMillis = 0;
    for (int count = 1; count <= 800; count++) {
      nowMillis += (long) (meanIntervalMillis * random.nextExponential());
      recordWaitingCount(count - 1, nowMillis);
      assertThat(monitor.expectsArrivals() || count < 30).isTrue();
      recordWaitingCount(count, nowMillis);
    }

    recordWaitingCount(800, nowMillis + 50L * meanIntervalMillis);

    assertThat(monitor.expectsArrivals()).isFalse();
  }

  @Test
  void expectsNothingAfterASingleLateHome() {
    recordWaitingCount(1, 100_000);

    assertThat(monitor.expectsArrivals()).isFalse();
  }

  @Test
  void ignoresThePauseBetweenTwoBursts() {
    recordWaitingCount(100, 1_000);
    recordWaitingCount(100, 100_000);
    recordWaitingCount(200, 101_000);
    recordWaitingCount(200, 104_000);

    assertThat(monitor.expectsArrivals()).isFalse();
  }

  private void recordWaitingCount(int waitingCount, long nowMillis) {
    monitor.recordArrivals(waitingCount - previousCount, nowMillis);
    previousCount = waitingCount;
  }
}
