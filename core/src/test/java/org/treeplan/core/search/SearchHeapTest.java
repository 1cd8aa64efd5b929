package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

/** The live heap of a search with 2,000 transformers, each overloaded in the evening. */
class SearchHeapTest {
  private static final int ZONE_COUNT = 2000;
  private static final int ZONE_SIZE = 20;
  private static final int SLOT_COUNT = 144;

  /**
   * A host lets its heap grow to 1.5 times the live data, which leaves 42 of 64 MiB. Any home has
   * 19, and the root's totals and one decision take about 10 more.
   */
  @Test
  @ExpectedToFail("each node has about ten curves")
  void fitsTheHeapBudgetOfAHome() {
    assertThat(measureSearchBytes()).isLessThan(13L << 20);
  }

  private static long measureSearchBytes() {
    int homeCount = ZONE_COUNT * ZONE_SIZE;
    List<Grid.Node> nodes = new ArrayList<>();
    List<long[]> totals = new ArrayList<>();
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      nodes.add(new Grid.Node("t" + zone, Grid.NO_NODE, 30_000 + zone, 30_000 + zone));
      long[] total = new long[Aggregate.getWidth(SLOT_COUNT)];
      Arrays.fill(total, 0, SLOT_COUNT, 10_000);
      Arrays.fill(total, 72, 80, 60_000);
      totals.add(total);
    }
    var problem =
        new SearchProblem(
            new SearchSettings(Objective.of("peak"), 200, false).withAgentCount(homeCount),
            new Grid(nodes, IntStream.range(0, ZONE_COUNT).boxed().toList()),
            fillZones(ZONE_SIZE),
            fillZones(1),
            fillZones(5),
            false,
            0);
    long initialBytes = measureLiveBytes();
    var loop = new SearchLoop(problem, totals, Optional.empty());
    for (int iteration = 0; iteration < 4; iteration++) {
      loop.recordOutcome(
          new IterationOutcome(
              totals, List.of(), homeCount, 0, new long[1], homeCount, 0, 0, false));
    }
    assertThat(loop.getZoneSignals()).hasSize(ZONE_COUNT);
    try {
      return measureLiveBytes() - initialBytes;
    } finally {
      Reference.reachabilityFence(List.of(loop, totals));
    }
  }

  private static int[] fillZones(int value) {
    return IntStream.generate(() -> value).limit(ZONE_COUNT).toArray();
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
