package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;

class ControllerTest {
  private static final int AGENT_COUNT = 1000;
  private static final long PEAK_WATTS = 100_000;
  private long[] committedTotal = createTotal(2 * PEAK_WATTS);
  private Controller controller =
      new Controller(
          new SearchSettings(Objective.of("peak"), 30, false),
          Grid.NONE,
          Effort.QUICK,
          2,
          32,
          List.of(createTotal(2 * PEAK_WATTS)),
          Optional.empty());

  @Test
  void stopsOnATightCertificateUntilResumed() {
    runIterations(10, PEAK_WATTS, AGENT_COUNT, 5000);
    assertThat(controller.isConverged()).isFalse();
    runIterations(1, PEAK_WATTS, AGENT_COUNT, 100);
    assertThat(controller.getCertificate())
        .contains(new Certificate(PEAK_WATTS - 100, AGENT_COUNT));
    assertThat(controller.isConverged()).isTrue();

    controller.resume();
    assertThat(controller.getCertificate()).isEmpty();
    assertThat(controller.isConverged()).isFalse();
  }

  @Test
  void lowAttendanceDoesNotStopTheSearch() {
    runIterations(10, PEAK_WATTS, AGENT_COUNT / 2, 0);
    assertThat(controller.getCertificate()).contains(new Certificate(PEAK_WATTS, AGENT_COUNT / 2));
    assertThat(controller.isConverged()).isFalse();
  }

  @Test
  void prefersTheBetterCoveredCertificateInEitherOrder() {
    runIterations(10, PEAK_WATTS, 900, 0);
    runIterations(1, PEAK_WATTS, AGENT_COUNT, 5000);
    runIterations(1, PEAK_WATTS, 900, 0);
    assertThat(controller.getCertificate())
        .contains(new Certificate(PEAK_WATTS - 5000, AGENT_COUNT));
  }

  @Test
  void coverageDoesNotDecreaseInSmallSteps() {
    runIterations(10, PEAK_WATTS, AGENT_COUNT, 5000);
    for (int step = 1; step <= 10; step++) {
      runIterations(1, PEAK_WATTS, AGENT_COUNT - 10 * step, 5000 - step);
    }
    assertThat(controller.getCertificate().orElseThrow().coveredAgentCount()).isEqualTo(980);
  }

  @Test
  void discardsABoundThatReturningAgentsHaveUndercut() {
    runIterations(10, PEAK_WATTS, 900, 0);
    runIterations(1, PEAK_WATTS - 1000, 905, 10);
    assertThat(controller.getCertificate()).contains(new Certificate(PEAK_WATTS - 1010, 905));
  }

  @Test
  void stopsAtMaxIterations() {
    runIterations(29, PEAK_WATTS, AGENT_COUNT, 5000);
    assertThat(controller.isConverged()).isFalse();
    runIterations(1, PEAK_WATTS, AGENT_COUNT, 5000);
    assertThat(controller.isConverged()).isTrue();
  }

  @Test
  void continuesOnlyWhileLateJoinersCanStillReachTheCommittedPeak() {
    assertThat(countIterationsUntilConverged(PEAK_WATTS - 100))
        .isEqualTo(SearchSettings.DEFAULT_MAX_ITERATIONS);
    assertThat(countIterationsUntilConverged(PEAK_WATTS - 101)).isLessThan(40);
  }

  private int countIterationsUntilConverged(long committedPeakWatts) {
    controller =
        new Controller(
            SearchSettings.create(Objective.of("peak")),
            Grid.NONE,
            Effort.QUICK,
            2,
            32,
            List.of(createTotal(2 * PEAK_WATTS)),
            Optional.empty());
    committedTotal = createTotal(committedPeakWatts);
    int count = 0;
    for (; !controller.isConverged(); count++) {
      runIterations(1, PEAK_WATTS, AGENT_COUNT, 100);
    }
    return count;
  }

  private void runIterations(int count, long peakWatts, int replyCount, long regretWatts) {
    long[] total = createTotal(peakWatts);
    for (int i = 0; i < count; i++) {
      int weightSum =
          Arrays.stream(
                  controller.createSignal(List.of(total), List.of(committedTotal)).boundWeights())
              .sum();
      long[] statistics = {Certifier.encodeRegret(regretWatts * weightSum)};
      controller.update(
          new IterationOutcome(
              List.of(total), List.of(), new int[0], 0, replyCount, 0, statistics, AGENT_COUNT));
    }
  }

  private static long[] createTotal(long watts) {
    return new long[] {watts, 0, 0, 0};
  }
}
