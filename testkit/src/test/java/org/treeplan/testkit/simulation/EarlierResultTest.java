package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;

/**
 * An amendment returns to earlier prices, under which the total would differ from that earlier
 * result in only a few homes. Hiding those takes {@code min_movers} homes that keep their plans.
 */
@Execution(ExecutionMode.CONCURRENT)
class EarlierResultTest {
  private static final int NIGHT = 8;
  private static final int EVENING = 76;
  private static final int CHARGE_SLOT_COUNT = 12;
  private static final PlanSet CAR_PLANS =
      SimulatedDate.createPlans(
          IntStream.of(40, NIGHT, EVENING)
              .mapToObj(slot -> addLoad(new int[SLOT_COUNT], slot, CHARGE_SLOT_COUNT, 7400))
              .toArray(int[][]::new));

  @Test
  void someOfFewHomesReturnBesideAnOfflineOne() {
    var date = new SimulatedDate(Collections.nCopies(66, CAR_PLANS), 0);
    Objective rising = Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray());
    date.executeRun(rising);
    date.executeRun(
        Objective.of("price", LongStream.range(0, SLOT_COUNT).map(slot -> 100 - slot).toArray()));

    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    date.executeRun(rising);

    assertThat(countCharges(date, 66, NIGHT))
        .isGreaterThanOrEqualTo(TreeSettings.DEFAULT_MIN_MOVERS);
  }

  /**
   * Returns to seen plans need {@code min_movers} abstainers, so fewer than twice that many homes
   * keep a costlier plan. The run then does not call its result optimal.
   */
  @Test
  void allButASplitFollowAlternatingPrices() {
    LongStream.rangeClosed(1, 4).forEach(seed -> assertCarsFollow(seed, 40 / 3));
  }

  /** About 116 homes move, so {@code min_movers} random ones include about 11 of the 40 cars. */
  @Test
  @ExpectedToFail(
      value = "the coin keeps up to twice min_movers homes from returning",
      withExceptions = AssertionError.class)
  void mostHomesFollowAlternatingPrices() {
    LongStream.rangeClosed(1, 4).forEach(seed -> assertCarsFollow(seed, 26));
  }

  private static void assertCarsFollow(long seed, int minCarCount) {
    List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(150));
    Collections.fill(homes.subList(0, 40), CAR_PLANS);
    var date = new SimulatedDate(seed, homes, 0, LinkModel.DATA_CENTER);
    for (int freeSlot : new int[] {NIGHT, EVENING, NIGHT, EVENING}) {
      date.executeRun(createPrices(freeSlot));
      long costlierCount =
          IntStream.range(0, homes.size())
              .filter(agent -> hasCheaperPlan(date, agent, freeSlot))
              .count();
      assertThat(costlierCount).isLessThan(2 * TreeSettings.DEFAULT_MIN_MOVERS);
      assertThat(countCharges(date, 40, freeSlot)).isGreaterThanOrEqualTo(minCarCount);
      assertThat(costlierCount == 0 || date.getStopReport().reason() != StopReason.OPTIMAL)
          .isTrue();
    }
  }

  private static boolean hasCheaperPlan(SimulatedDate date, int agent, int freeSlot) {
    ToLongFunction<int[]> computeCost =
        watts ->
            Arrays.stream(watts).sum()
                - Arrays.stream(watts, freeSlot, freeSlot + CHARGE_SLOT_COUNT).sum();
    return Arrays.stream(Workload.listWatts(date.getPlans(agent)))
        .mapToLong(computeCost)
        .anyMatch(cost -> cost < computeCost.applyAsLong(date.getCountedWatts(agent)));
  }

  /** Counts those of the first {@code homeCount} homes that charge in {@code slot}. */
  private static long countCharges(SimulatedDate date, int homeCount, int slot) {
    return IntStream.range(0, homeCount)
        .filter(agent -> date.getCountedWatts(agent)[slot] > 0)
        .count();
  }

  private static Objective createPrices(int freeSlot) {
    return Objective.of(
        "price",
        LongStream.range(0, SLOT_COUNT)
            .map(slot -> slot >= freeSlot && slot < freeSlot + CHARGE_SLOT_COUNT ? 0 : 1)
            .toArray());
  }
}
