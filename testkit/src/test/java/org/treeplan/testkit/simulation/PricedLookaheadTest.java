package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;

/** Price runs whose horizon includes the lookahead. */
@Execution(ExecutionMode.CONCURRENT)
class PricedLookaheadTest {
  private static final int AGENT_COUNT = 300;
  private static final int LOOKAHEAD_COUNT = 48;

  @ParameterizedTest
  @ValueSource(ints = {10, 40})
  void aFewMovesPastMidnightKeepNoOtherHomeFromMoving(int carCount) {
    // A day without any load would not be novel, and hide no other home.
    int[] baseWatts = addLoad(new int[SLOT_COUNT + LOOKAHEAD_COUNT], 50, 20, 200);
    SimulatedDate date =
        new SimulatedDate(
            IntStream.range(0, AGENT_COUNT)
                .mapToObj(
                    agent ->
                        createPlans(
                            addLoad(baseWatts, 72, 4, 1000),
                            addLoad(baseWatts, agent < carCount ? 100 : 8, 4, 1000)))
                .toList(),
            0);

    executePriceRun(date);

    assertThat(date.getLatestRound().total()[72]).isEqualTo(carCount < 32 ? 1000L * carCount : 0);
  }

  @Test
  void anAmendmentOfAPeakResultMovesNoShortPlanToAHigherPrice() {
    SimulatedDate date = amendPeakResult(12, 84);

    assertThat(date.getLatestRound().total()[84]).isZero();
    assertThat(date.getStopReport().reason()).isEqualTo(StopReason.OPTIMAL);
  }

  @Test
  void anAmendmentOfAPeakResultMovesShortPlansToACheaperMorning() {
    assertThat(amendPeakResult(84, 12).getLatestRound().total()[84]).isZero();
  }

  /** The first 40 homes have one long plan, and the others an appliance at one of two slots. */
  private static SimulatedDate amendPeakResult(int defaultSlot, int otherSlot) {
    int[] baseWatts = addLoad(new int[SLOT_COUNT], 72, 8, 3000);
    PlanSet shortPlans =
        new PlanSet(
            new int[][] {
              addLoad(baseWatts, defaultSlot, 8, 2000), addLoad(baseWatts, otherSlot, 8, 2000)
            },
            new long[] {0, 1},
            0);
    SimulatedDate date = new SimulatedDate(Collections.nCopies(AGENT_COUNT, shortPlans), 0);
    date.submitPlans(
        IntStream.range(0, 40),
        agent -> createPlans(Arrays.copyOf(baseWatts, SLOT_COUNT + LOOKAHEAD_COUNT)));
    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(LOOKAHEAD_COUNT, PEAK));
    executePriceRun(date);
    return date;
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
