package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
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
import org.treeplan.protocol.run.RunRequest;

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

  /** The simulator checks that each round is the exact sum of its selections, and private. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4})
  void totalsStayExactWhileCostsAndPlanLengthsChange(long seed) {
    SimulatedDate date = amendPeakResult(72, 12, SimulatedDate::createEnrolled);
    SplittableRandom random = new SplittableRandom(seed);
    boolean freezesSlots = seed % 2 == 1;
    for (int step = 1; step <= 4; step++) {
      int[] zero = new int[SLOT_COUNT + LOOKAHEAD_COUNT / 4 * random.nextInt(5)];
      int[] baseWatts = addLoad(zero, 72, 8, 3000 + step);
      int firstAgent = random.nextInt(40, AGENT_COUNT - 100);
      date.submitPlans(
          IntStream.range(firstAgent, firstAgent + 100),
          agent ->
              createPlans(
                  random
                      .ints(3, 8, zero.length - 8)
                      .mapToObj(slot -> addLoad(baseWatts, slot, 8, 2000))
                      .toArray(int[][]::new)));
      boolean hasPrices = random.nextBoolean();
      Objective objective = hasPrices ? createPrices(SLOT_COUNT) : PEAK;
      RunRequest request =
          !freezesSlots && random.nextInt(3) == 0
              ? date.createFreshRequest(objective, 120, true)
              : date.createRequest(objective, 120, true);

      date.executeRun(
          request
              .withLookahead(LOOKAHEAD_COUNT, objective)
              .withFrozenSlotCount(freezesSlots ? step : 0));

      assertThat(date.getStatus().request().hasFixedExtension()).isTrue();
      assertThat(date.getStatus().health().faultyAgents()).isEmpty();
    }
  }

  @Test
  void longerPlansReplaceTheMorningThatThePeakResultHasRepeated() {
    SimulatedDate date = amendPeakResult(72, 12);
    assertThat(date.getLatestRound().total()[SLOT_COUNT + 12]).isPositive();
    date.submitPlans(
        IntStream.range(40, AGENT_COUNT),
        agent -> createPlans(addLoad(new int[SLOT_COUNT + LOOKAHEAD_COUNT], 90, 10, 500 + agent)));

    executePriceRun(date);

    assertThat(date.streamEstimatedAgents()).isEmpty();
    assertThat(date.getLatestRound().total()[SLOT_COUNT + 12]).isZero();
  }

  @Test
  void aFreshRunDropsTheMorningThatThePeakResultHasRepeated() {
    SimulatedDate date = amendPeakResult(72, 12, SimulatedDate::createEnrolled);

    date.executeRun(
        date.createFreshRequest(createPrices(SLOT_COUNT), 120, true)
            .withLookahead(LOOKAHEAD_COUNT, createPrices(SLOT_COUNT + LOOKAHEAD_COUNT)));

    assertThat(date.getLatestRound().total()[12]).isEqualTo(2000L * (AGENT_COUNT - 40));
    assertThat(date.getLatestRound().total()[SLOT_COUNT + 12]).isZero();
  }

  private static SimulatedDate amendPeakResult(int defaultSlot, int otherSlot) {
    return amendPeakResult(defaultSlot, otherSlot, homes -> new SimulatedDate(homes, 0));
  }

  /** The first 40 homes have one long plan, and the others an appliance at one of two slots. */
  private static SimulatedDate amendPeakResult(
      int defaultSlot, int otherSlot, Function<List<PlanSet>, SimulatedDate> createDate) {
    int[] baseWatts = addLoad(new int[SLOT_COUNT], 72, 8, 3000);
    PlanSet shortPlans =
        new PlanSet(
            new int[][] {
              addLoad(baseWatts, defaultSlot, 8, 2000), addLoad(baseWatts, otherSlot, 8, 2000)
            },
            new long[] {0, 1},
            0);
    SimulatedDate date = createDate.apply(Collections.nCopies(AGENT_COUNT, shortPlans));
    date.submitPlans(
        IntStream.range(0, 40),
        agent -> createPlans(Arrays.copyOf(baseWatts, SLOT_COUNT + LOOKAHEAD_COUNT)));
    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(LOOKAHEAD_COUNT, PEAK));
    executePriceRun(date);
    return date;
  }

  private static void executePriceRun(SimulatedDate date) {
    date.executeRun(
        date.createRequest(createPrices(SLOT_COUNT), 120, true)
            .withLookahead(LOOKAHEAD_COUNT, createPrices(SLOT_COUNT + LOOKAHEAD_COUNT)));
  }

  /** The price is 20 before noon and 30 after it. */
  private static Objective createPrices(int slotCount) {
    return Objective.of(
        "price",
        LongStream.range(0, slotCount).map(slot -> slot % SLOT_COUNT < 48 ? 20 : 30).toArray());
  }
}
