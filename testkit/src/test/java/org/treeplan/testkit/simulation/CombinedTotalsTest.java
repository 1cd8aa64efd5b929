package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.privacy.PrivacyAudit;

/**
 * Linear combinations of one date's totals, which must not give the move of home 0. Each of three
 * groups of homes has its default load in another slot, and a candidate in slot 0.
 */
@Execution(ExecutionMode.CONCURRENT)
class CombinedTotalsTest {
  private static final int AGENT_COUNT = 180;
  private static final int LOAD_WATTS = 2000;
  private static final int FIRST_DEFAULT_SLOT = 70;
  private static final int OTHER_PLAN_COUNT = 8;

  private final SimulatedDate date =
      new SimulatedDate(
          IntStream.range(0, AGENT_COUNT).mapToObj(CombinedTotalsTest::createPlans).toList(), 0);
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  @AfterEach
  void auditAllCombinations() {
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  @Test
  void aDoubledTotalIsolatesNoHome() {
    long pairedWatts = moveGroups(0, 1) + moveGroups(0, 2) + moveGroups(1, 2);
    disconnectHome();

    assertThat(pairedWatts - 2 * moveGroups(0, 1, 2)).isNotEqualTo(2 * LOAD_WATTS);
  }

  @Test
  void olderTotalsIsolateNoHome() {
    long separateWatts = moveGroups(0) + moveGroups(1);
    IntStream.rangeClosed(1, OTHER_PLAN_COUNT)
        .forEach(cheapSlot -> executeRun(slot -> slot == cheapSlot ? 1 : 2));
    disconnectHome();

    assertThat(separateWatts - moveGroups(0, 1)).isNotEqualTo(LOAD_WATTS);
  }

  /** Returns the published power in slot 0 after a run in which only {@code groups} prefer it. */
  private long moveGroups(int... groups) {
    executeRun(
        slot ->
            slot == 0
                ? 2
                : slot < FIRST_DEFAULT_SLOT
                        || Arrays.stream(groups)
                            .anyMatch(group -> slot == FIRST_DEFAULT_SLOT + group)
                    ? 3
                    : 1);
    return date.getLatestRound().total()[0];
  }

  private void executeRun(IntToLongFunction priceBySlot) {
    date.executeRun(
        Objective.of("price", IntStream.range(0, SLOT_COUNT).mapToLong(priceBySlot).toArray()));
  }

  private void disconnectHome() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
  }

  private static PlanSet createPlans(int agent) {
    return SimulatedDate.createPlans(
        IntStream.concat(
                IntStream.of(FIRST_DEFAULT_SLOT + agent % 3),
                IntStream.rangeClosed(0, OTHER_PLAN_COUNT))
            .mapToObj(slot -> addLoad(new int[SLOT_COUNT], slot, 1, LOAD_WATTS + agent))
            .toArray(int[][]::new));
  }
}
