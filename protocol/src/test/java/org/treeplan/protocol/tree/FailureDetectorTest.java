package org.treeplan.protocol.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;

class FailureDetectorTest {
  private static final long MILLI_NANOS = 1_000_000;
  private static final int AGENT = 7;

  private final FailureDetector detector = new FailureDetector();
  private IterationKind kind = IterationKind.MOVE;

  @Test
  void failsAgentThatIsLateForTwoJoins() {
    kind = IterationKind.JOIN;
    assertThat(missIteration(1, 400)).isFalse();
    detector.recordReply(AGENT, 1);
    assertThat(missIteration(2, 400)).isTrue();
  }

  @Test
  void keepsAgentThatIsAlwaysSlightlyLate() {
    for (long iteration = 1; iteration <= 5; iteration++) {
      assertThat(missIteration(iteration, 400)).isFalse();
      detector.recordReply(AGENT, iteration);
    }
    assertThat(detector.takeLateReplyCount()).isEqualTo(5);
  }

  @Test
  void failsAgentAfterTwoLongIterations() {
    assertThat(LongStream.rangeClosed(1, 2).mapToObj(iteration -> missIteration(iteration, 400)))
        .containsExactly(false, true);
  }

  @Test
  void toleratesPauseThatSpansShortIterations() {
    assertThat(LongStream.rangeClosed(1, 4).mapToObj(iteration -> missIteration(iteration, 40)))
        .containsExactly(false, false, false, true);
  }

  @Test
  void ignoresRunningJoinWhenAMoveTimesOut() {
    detector.recordRequest(IterationKind.JOIN, AGENT, 1, 0);

    assertThat(LongStream.rangeClosed(2, 3).mapToObj(iteration -> missIteration(iteration, 400)))
        .containsExactly(false, true);
  }

  private boolean missIteration(long iteration, long durationMillis) {
    detector.recordRequest(kind, AGENT, iteration, iteration * durationMillis * MILLI_NANOS);
    return detector.recordTimeout(kind, AGENT, (iteration + 1) * durationMillis * MILLI_NANOS);
  }
}
