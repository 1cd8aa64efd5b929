package org.treeplan.testkit.simulation;

import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunTerms;

/**
 * Measures what the disclosure rule costs an evening of rolling amendments, under the checks of the
 * simulator. {@code -Dtreeplan.eveningHomes=120} runs it, and {@code treeplan.minMovers} and {@code
 * treeplan.seed} vary it.
 */
@EnabledIfSystemProperty(named = "treeplan.eveningHomes", matches = "\\d+")
class RollingEveningTest {
  private static final int HOME_COUNT = Integer.getInteger("treeplan.eveningHomes", 0);
  private static final int FIRST_SLOT = 64;
  private static final int END_SLOT = 88;
  private static final int FORECAST_SLOT_COUNT = 8;
  private static final double REVISING_SHARE = 0.5;
  private static final int TOGGLED_WATTS = 1500;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("treeplan.seed", 1));
  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT))
          .withMinMovers(Integer.getInteger("treeplan.minMovers", 32));
  private final boolean[] hasToggledLoad = new boolean[HOME_COUNT];

  /** The cap is 3% above the peak of the first result, plus half of the toggled loads. */
  @Test
  void reportsWaitingHomesAndMissedCaps() {
    date.executeRun(SimulatedDate.PEAK);
    long capWatts = date.getPeakWatts() * 103 / 100 + (long) HOME_COUNT / 10 * TOGGLED_WATTS / 2;
    Objective objective = SimulatedDate.createPeakWithLimit(capWatts);
    IntSummaryStatistics waiting = new IntSummaryStatistics();
    LongSummaryStatistics peaks = new LongSummaryStatistics();
    LongSummaryStatistics gaps = new LongSummaryStatistics();
    int missedCount = 0;
    for (int slot = FIRST_SLOT; slot < END_SLOT; slot++) {
      int firstSlot = slot;
      date.submitPlans(
          IntStream.range(0, HOME_COUNT).filter(agent -> random.nextDouble() < REVISING_SHARE),
          agent -> revisePlans(agent, firstSlot));
      date.executeRun(
          date.createRequest(objective, 120, true)
              .withFrozenSlotCount(slot)
              .withTerms(RunTerms.create(RunTerms.Condition.ALWAYS, "", /* isRolling= */ true)));
      date.simulation.getEvents().runFor(10 * EventQueue.SECOND);
      long peakWatts = computeInstructedPeakWatts(slot);
      waiting.accept((int) date.streamWaitingAgents().count());
      peaks.accept(peakWatts);
      gaps.accept(
          Math.abs(
              peakWatts
                  - Arrays.stream(date.getLatestRound().total(), slot, SLOT_COUNT)
                      .max()
                      .orElseThrow()));
      missedCount += peakWatts > capWatts ? 1 : 0;
    }
    System.out.printf(
        "evening: waiting mean %.1f, max %d; instructed peak %.0f W, %.0f W from the committed one; cap %d W missed in %d of %d%n",
        waiting.getAverage(),
        waiting.getMax(),
        peaks.getAverage(),
        gaps.getAverage(),
        capWatts,
        missedCount,
        waiting.getCount());
  }

  /** Revises the forecast of the next two hours. Every tenth home also toggles a load at 22:00. */
  private PlanSet revisePlans(int agent, int firstSlot) {
    int[] change = new int[SLOT_COUNT];
    IntStream.range(firstSlot, firstSlot + FORECAST_SLOT_COUNT)
        .forEach(slot -> change[slot] = random.nextInt(-100, 101));
    hasToggledLoad[agent] ^= agent % 10 == 0;
    int toggledWatts = hasToggledLoad[agent] ? TOGGLED_WATTS : -TOGGLED_WATTS;
    int[] total = addLoad(change, END_SLOT, 4, agent % 10 == 0 ? toggledWatts : 0);
    PlanSet plans = date.getPlans(agent);
    return plans.withWatts(
        index ->
            IntStream.range(0, SLOT_COUNT)
                .map(slot -> plans.getWatts(index)[slot] + total[slot])
                .toArray());
  }

  private long computeInstructedPeakWatts(int firstSlot) {
    long[] total = new long[SLOT_COUNT];
    for (int agent = 0; agent < HOME_COUNT; agent++) {
      int[] watts = date.getInstructedWatts(agent);
      Arrays.setAll(total, slot -> total[slot] + watts[slot]);
    }
    return Arrays.stream(total, firstSlot, SLOT_COUNT).max().orElseThrow();
  }
}
