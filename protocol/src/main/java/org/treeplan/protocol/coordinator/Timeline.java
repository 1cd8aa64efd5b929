package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Logs where the time of each iteration goes, in one line. Enable it with {@code
 * -Dorg.slf4j.simpleLogger.log.org.treeplan.protocol.coordinator.Timeline=debug}. Each step has the
 * leader's own milliseconds before it, the answers, when half, 90% and the last of them had
 * arrived, when it closed, and who was last:
 *
 * <pre>
 * check leader=5 answers=15/15 p50=402 p90=405 last=405 closed=405 (agent 2755, gateway -2, ...)
 * </pre>
 */
final class Timeline {
  private static final Logger LOG = LoggerFactory.getLogger(Timeline.class);
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** The simultaneous requests of one step. Their times count from the end of sending. */
  final class Step {
    private final String name;
    private final int requestCount;
    private final long sentNanos = scheduler.getNanoTime();
    private final LongStream.Builder answerMillis = LongStream.builder();
    private Supplier<String> lastSender = () -> "none";
    private boolean isClosed;

    private Step(String name, int requestCount) {
      this.name = name;
      this.requestCount = requestCount;
    }

    /** {@code sender} describes who has answered and how much work it had. */
    void recordAnswer(Supplier<String> sender) {
      if (!isClosed) {
        answerMillis.add(getMillisSince(sentNanos));
        lastSender = sender;
      }
    }

    void close() {
      if (!isClosed && LOG.isDebugEnabled()) {
        long[] millis = answerMillis.build().toArray();
        entries.add(
            "%s leader=%d answers=%d/%d p50=%d p90=%d last=%d closed=%d (%s)"
                .formatted(
                    name,
                    Math.max(0, sentNanos - previousEndNanos) / NANOS_PER_MILLI,
                    millis.length,
                    requestCount,
                    getPercentile(millis, 50),
                    getPercentile(millis, 90),
                    getPercentile(millis, 100),
                    getMillisSince(sentNanos),
                    lastSender.get()));
        previousEndNanos = scheduler.getNanoTime();
      }
      isClosed = true;
    }
  }

  private final Scheduler scheduler;
  private final List<String> entries = new ArrayList<>();
  private long startNanos;
  private long previousEndNanos;

  Timeline(Scheduler scheduler) {
    this.scheduler = scheduler;
    startNanos = scheduler.getNanoTime();
    previousEndNanos = startNanos;
  }

  /** Must be called after the step's requests have been sent. */
  Step startStep(String name, int requestCount) {
    return new Step(name, requestCount);
  }

  /** Ends a wait for the ledger or a pause, which began when the previous step ended. */
  void recordWait(String name) {
    if (LOG.isDebugEnabled()) {
      entries.add(name + " wait=" + getMillisSince(previousEndNanos));
      previousEndNanos = scheduler.getNanoTime();
    }
  }

  /** Logs the steps since the previous line. */
  void logLine(String runId, long millisSinceStart, String title) {
    if (LOG.isDebugEnabled()) {

      LOG.debug(
          "Run {} at {} ms: {} took {} ms: {}",
          runId,
          millisSinceStart,
          title,
          getMillisSince(startNanos),
          String.join("; ", entries));
    }
    entries.clear();
    startNanos = scheduler.getNanoTime();
  }

  private long getMillisSince(long nanos) {
    return (scheduler.getNanoTime() - nanos) / NANOS_PER_MILLI;
  }

  private static long getPercentile(long[] sorted, int percent) {
    return sorted.length == 0 ? 0 : sorted[(sorted.length * percent - 1) / 100];
  }
}
