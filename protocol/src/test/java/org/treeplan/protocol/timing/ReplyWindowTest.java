package org.treeplan.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.runtime.ManualScheduler;

class ReplyWindowTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final AdaptiveTimeout timeout = new AdaptiveTimeout();
  private final List<Long> closeMillis = new ArrayList<>();

  @Test
  void closesWithTheLastAnswer() {
    answerAtIntervals(openWindow(3, 3), 3, 20);
    assertThat(closeMillis).containsExactly(60L);
  }

  @Test
  void closesAGracePeriodAfterTheQuorum() {
    answerAtIntervals(openWindow(5, 4), 4, 50);
    assertThat(closeMillis).containsExactly(250L);
  }

  @Test
  void closesAtTwiceTheTimeOfTheQuorumIfAnswersKeepArriving() {
    answerAtIntervals(openWindow(100, 10), 50, 10);
    assertThat(closeMillis).containsExactly(200L);
  }

  @Test
  void backsOffOnlyIfExpectedAnswersAreMissing() {
    long initialNanos = timeout.getNanos();
    answerAtIntervals(openWindow(5, 0), 0, 0);
    assertThat(timeout.getNanos()).isEqualTo(initialNanos);
    answerAtIntervals(openWindow(5, 4), 0, 0);
    assertThat(timeout.getNanos()).isEqualTo(2 * initialNanos);
    assertThat(closeMillis).hasSize(2);
  }

  @Test
  void shortensTheGracePeriodIfFewAnswersAreMissing() {
    answerAtIntervals(openWindow(200, 150), 199, 1);
    assertThat(closeMillis).containsExactly(209L);
  }

  @Test
  void ignoresALongTimeoutIfNoAnswerIsExpected() {
    timeout.recordDuration(TimeUnit.SECONDS.toNanos(1));
    answerAtIntervals(openWindow(1, 0), 0, 0);
    assertThat(closeMillis).containsExactly(300L);
  }

  @Test
  void closesOnceOnlySlowAnswersArrive() {
    ReplyWindow window = openWindow(1000, 400);
    IntStream.rangeClosed(1, 40)
        .forEach(
            index ->
                scheduler.schedule(
                    TimeUnit.MILLISECONDS.toNanos(400 + 10L * index), window::recordAnswer));

    answerAtIntervals(window, 400, 1);

    assertThat(closeMillis).containsExactly(524L);
  }

  private ReplyWindow openWindow(int expectedCount, int quorum) {
    return new ReplyWindow(
        scheduler,
        timeout,
        expectedCount,
        expectedCount,
        quorum,
        () -> closeMillis.add(TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime())));
  }

  private void answerAtIntervals(ReplyWindow window, int answerCount, int intervalMillis) {
    for (int index = 0; index < answerCount; index++) {
      scheduler.runFor(Duration.ofMillis(intervalMillis));
      window.recordAnswer();
    }
    scheduler.runFor(Duration.ofSeconds(10));
  }
}
