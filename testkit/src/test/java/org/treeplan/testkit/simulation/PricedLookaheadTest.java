package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;

/** Price runs whose horizon includes the lookahead. */
@Execution(ExecutionMode.CONCURRENT)
class PricedLookaheadTest {
  private static final int AGENT_COUNT = 300;
  private static final int LOOKAHEAD_COUNT = 48;

  @ParameterizedTest
  @ValueSource(ints = {10, 40})
  void aFewMovesPastMidnightKeepNoOtherHomeFromMoving(int carCount) {
    int[] zero = new int[SLOT_COUNT + LOOKAHEAD_COUNT];
    SimulatedDate date =
        new SimulatedDate(
            IntStream.range(0, AGENT_COUNT)
                .mapToObj(
                    agent ->
                        createPlans(
                            addLoad(zero, 72, 4, 1000),
                            addLoad(zero, agent < carCount ? 100 : 8, 4, 1000)))
                .toList(),
            0);

    executePriceRun(date);

    assertThat(date.getLatestRound().total()[72]).isEqualTo(carCount < 32 ? 1000L * carCount : 0);
  }

  /** The price is 20 before noon and 30 after it. */
  private static void executePriceRun(SimulatedDate date) {
    long[] prices =
        LongStream.range(0, SLOT_COUNT + LOOKAHEAD_COUNT)
            .map(slot -> slot % SLOT_COUNT < 48 ? 20 : 30)
            .toArray();
    date.executeRun(
        date.createRequest(Objective.of("price", Arrays.copyOf(prices, SLOT_COUNT)), 120, true)
            .withLookahead(LOOKAHEAD_COUNT, Objective.of("price", prices)));
  }
}
