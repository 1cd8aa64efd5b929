package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class RateControllerTest {
  private static final double MAX_RATE = 400_000;
  private static final int BURST_SIZE = 16_000;
  private static final long PAUSE_NANOS = 1_000_000_000;

  private final RateController controller = new RateController(MAX_RATE, 0);
  private final Random random = new Random(1);
  private long nowNanos;

  @Test
  void keepsTheMaximumOnLinksThatLoseTwoPercent() {
    sendBursts(50, rate -> 0.02);
    assertThat(controller.getRate()).isEqualTo(MAX_RATE);
  }

  @Test
  void followsTheCapacityOfTheNetworkDownAndUp() {
    for (double capacity : new double[] {8_000, 40_000}) {
      sendBursts(10, rate -> Math.max(0, 1 - capacity / rate));
      assertThat(controller.getRate()).isBetween(0.6 * capacity, 1.2 * capacity);
    }
  }

  @Test
  void usesMostOfTheCapacityDespiteStalls() {
    long sendingNanos = 0;
    for (int burst = 0; burst < 50; burst++) {
      sendingNanos -= nowNanos + PAUSE_NANOS;
      long stallNanos = nowNanos + 1_000_000_000;
      sendBursts(
          1,
          rate -> Math.abs(nowNanos - stallNanos) < 100_000_000 ? 1 : Math.max(0, 1 - 8000 / rate));
      sendingNanos += nowNanos;
    }
    assertThat(50.0 * BURST_SIZE * 1e9 / sendingNanos).isGreaterThan(0.7 * 8000);
  }

  @Test
  void keepsAMinimumOnLinksThatLoseMuchAtAnyRate() {
    sendBursts(20, rate -> 0.3);
    assertThat(controller.getRate()).isEqualTo(2000);
  }

  /** The sender's cores manage at most 60,000 messages a second, and it pauses between bursts. */
  private void sendBursts(int burstCount, DoubleUnaryOperator lossByRate) {
    for (int burst = 0; burst < burstCount; burst++) {
      for (int count = 0; count < BURST_SIZE; count += RateController.SAMPLING_INTERVAL) {
        double rate = Math.min(60_000, controller.getRate());
        nowNanos += (long) (1e9 * RateController.SAMPLING_INTERVAL / rate);
        controller.recordSample(
            nowNanos,
            random.nextDouble() < lossByRate.applyAsDouble(rate),
            nowNanos + RateController.SAMPLE_DELAY_NANOS);
      }
      nowNanos += PAUSE_NANOS;
    }
  }
}
