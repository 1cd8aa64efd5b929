package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;

/** An amendment of 150 homes caps the two hours around noon at 80% of their highest load. */
class AddedCapTest {
  private static final int CAP_START_SLOT = 46;
  private static final int CAP_END_SLOT = 54;

  @Test
  void anAmendmentEndsWithinThreePercentOfAFirstRun() {
    LongStream.rangeClosed(1, 20).forEach(AddedCapTest::assertPeakOfFirstRun);
  }

  private static void assertPeakOfFirstRun(long seed) {
    List<PlanSet> homes =
        IntStream.range(0, 150).mapToObj(agent -> HomeGenerator.generateHome(seed, agent)).toList();
    var amended = new SimulatedDate(seed, homes, 0, LinkModel.DATA_CENTER);
    amended.executeRun(PEAK);
    long noonWatts =
        Arrays.stream(amended.getLatestRound().total(), CAP_START_SLOT, CAP_END_SLOT)
            .max()
            .orElseThrow();
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.fill(upperWatts, 10_000_000);
    Arrays.fill(upperWatts, CAP_START_SLOT, CAP_END_SLOT, noonWatts * 4 / 5);
    Objective capped = PEAK.withLimits(new Limits(new long[0], upperWatts));
    var first = new SimulatedDate(seed, homes, 0, LinkModel.DATA_CENTER);
    first.executeRun(capped);

    amended.executeRun(capped);

    assertThat(amended.getPeakWatts())
        .as("seed %d", seed)
        .isLessThanOrEqualTo(first.getPeakWatts() * 103 / 100);
  }
}
