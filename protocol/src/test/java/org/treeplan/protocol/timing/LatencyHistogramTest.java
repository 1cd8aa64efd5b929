package org.treeplan.protocol.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyHistogramTest {
  @ParameterizedTest
  @CsvSource({"1, 300, false", "50, 500, true", "1000, 1900, false", "1000, 4000, true"})
  void comparesWithTheMedianOfTheLatestLatencies(
      long medianMillis, long latencyMillis, boolean isSlow) {
    LatencyHistogram histogram = new LatencyHistogram();
    for (int agent = 0; agent < 5; agent++) {
      histogram.replaceLatency(-1, Timeouts.MAX_LATENCY_NANOS);
    }
    for (int agent = 0; agent < 3; agent++) {
      histogram.replaceLatency(Timeouts.MAX_LATENCY_NANOS, MILLISECONDS.toNanos(medianMillis));
    }

    assertThat(histogram.isSlow(MILLISECONDS.toNanos(latencyMillis))).isEqualTo(isSlow);
  }
}
