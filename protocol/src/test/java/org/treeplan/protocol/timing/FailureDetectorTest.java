package org.treeplan.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.runtime.ManualScheduler;

class FailureDetectorTest {
  private static final int AGENT = 7;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final FailureDetector detector = new FailureDetector(scheduler::getNanoTime);

  @Test
  void toleratesAStallThatSpansManyShortIterations() {
    missRequests(30, 40);

    assertThat(detector.isSuspected(AGENT)).isTrue();
    assertThat(detector.hasFailed(AGENT)).isFalse();
  }

  @Test
  void failsOnlyTheAgentWhoseMissesOutlastAStall() {
    missRequests(2, 1_200);

    assertThat(detector.hasFailed(AGENT)).isTrue();
    assertThat(detector.isUnresponsive(AGENT)).isFalse();
    assertThat(detector.isSuspected(AGENT + 1)).isFalse();
  }

  @Test
  void promptAnswerResetsTheMisses() {
    missRequests(2, 1_200);
    detector.recordPromptAnswer(AGENT);
    assertThat(detector.isSuspected(AGENT)).isFalse();

    missRequests(1, 1_200);
    assertThat(detector.hasFailed(AGENT)).isFalse();
  }

  @Test
  void awaitsASlowAgentOnlyAfterItHasFailed() {
    answerLate(2_000);
    assertThat(detector.getWaitNanos(AGENT)).isZero();

    answerLate(2_000);
    assertThat(detector.getWaitNanos(AGENT)).isEqualTo(Duration.ofSeconds(3).toNanos());

    answerLate(7_000);
    assertThat(detector.getWaitNanos(AGENT)).isEqualTo(Timeouts.MAX_LATENCY_NANOS);
  }

  @Test
  void silentAgentIsUnresponsiveUntilItAnswers() {
    missRequests(9, 1_000);
    assertThat(detector.isUnresponsive(AGENT)).isTrue();

    answerLate(2_000);
    assertThat(detector.isUnresponsive(AGENT)).isFalse();

    missRequests(9, 1_000);
    assertThat(detector.isUnresponsive(AGENT)).isTrue();
  }

  @Test
  void missesExpire() {
    missRequests(2, 1_200);
    scheduler.runFor(Duration.ofSeconds(24));

    assertThat(detector.isSuspected(AGENT)).isFalse();
    assertThat(detector.hasFailed(AGENT)).isFalse();
  }

  private void missRequests(int requestCount, long intervalMillis) {
    for (int request = 0; request < requestCount; request++) {
      detector.recordMiss(AGENT, scheduler.getNanoTime());
      scheduler.runFor(Duration.ofMillis(intervalMillis));
    }
  }

  private void answerLate(long latencyMillis) {
    long sentNanos = scheduler.getNanoTime();
    missRequests(1, latencyMillis);
    detector.recordLateAnswer(AGENT, sentNanos);
  }
}
