package org.treeplan.protocol.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Tells whether new plans keep arriving, at any rate. A stream has ended when its last fifth has
 * taken longer than the rest, which a steady stream hardly ever does.
 */
final class ArrivalMonitor {
  private static final int SAMPLE_COUNT = 50;
  private static final int TAIL_DIVISOR = 5;

  /** Keeps a burst, as after an outage, from displacing the samples of the stream. */
  private static final int MAX_SAMPLES_PER_UPDATE = SAMPLE_COUNT / TAIL_DIVISOR;

  /** Times are in milliseconds from the run's start. */
  private final List<Long> arrivalMillis = new ArrayList<>();

  private long nowMillis;

  /** Spreads {@code count} arrivals evenly over the time since the last member counts. */
  void recordArrivals(int count, long countedMillis) {
    // The first member counts of a root follow none, and can even precede the start.
    long intervalMillis =
        Math.max(
            0,
            Math.min(
                countedMillis - nowMillis,
                TimeUnit.NANOSECONDS.toMillis(Timeouts.MAX_LATENCY_NANOS)));
    int newCount = Math.min(MAX_SAMPLES_PER_UPDATE, count);
    for (int rank = newCount - 1; rank >= 0; rank--) {
      arrivalMillis.add(countedMillis - intervalMillis * rank / newCount);
    }
    arrivalMillis.subList(0, Math.max(0, arrivalMillis.size() - SAMPLE_COUNT)).clear();

    nowMillis = countedMillis;
  }

  boolean expectsArrivals() {
    int count = arrivalMillis.size();
    if (count < TAIL_DIVISOR) {
      return false;
    }
    int tailIndex = count - count / TAIL_DIVISOR;
    // The longest interval may separate this stream from an earlier one.
    LongSummaryStatistics intervals =
        IntStream.range(0, tailIndex)
            .mapToLong(index -> arrivalMillis.get(index + 1) - arrivalMillis.get(index))
            .summaryStatistics();
    return nowMillis - arrivalMillis.get(tailIndex) < intervals.getSum() - intervals.getMax();
  }
}
