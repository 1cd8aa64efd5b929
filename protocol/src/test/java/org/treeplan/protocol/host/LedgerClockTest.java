package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerClockTest {
  private static final long OFFSET_MILLIS = 1_800_000_000_000L;

  private final LedgerClock clock = new LedgerClock();

  @Test
  void delayedMessagesNeverSetTheClockBack() {
    var random = new SplittableRandom(1);
    long previous = 0;
    for (long now = 0; now < 600_000; now += 100) {
      if (now % 2000 == 0) {
        clock.updateTime(OFFSET_MILLIS + now - random.nextInt(5000), now);
      }
      long millis = clock.getMillis(now).orElseThrow();

      assertThat(millis)
          .isGreaterThan(previous)
          .isBetween(OFFSET_MILLIS + now - 5000, OFFSET_MILLIS + now);
      previous = millis;
    }
  }

  @Test
  void aSmallCorrectionAppliesGradually() {
    clock.updateTime(OFFSET_MILLIS, 0);

    clock.updateTime(OFFSET_MILLIS - 2000, 0);

    assertThat(clock.getMillis(10_000)).hasValue(OFFSET_MILLIS + 9000);
    assertThat(clock.getMillis(30_000)).hasValue(OFFSET_MILLIS + 28_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 1000})
  void aLargeOrForwardCorrectionAppliesAtOnce(long stepMillis) {
    clock.updateTime(OFFSET_MILLIS, 0);

    clock.updateTime(OFFSET_MILLIS + stepMillis, 0);

    assertThat(clock.getMillis(0)).hasValue(OFFSET_MILLIS + stepMillis);
  }
}
