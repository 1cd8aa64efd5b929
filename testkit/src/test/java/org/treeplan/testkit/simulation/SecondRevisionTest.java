package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Enrolled homes revise again after the root has opened an update of their first revision. */
@Execution(ExecutionMode.CONCURRENT)
class SecondRevisionTest {
  private static final int AGENT_COUNT = 120;
  private static final int REVISING_COUNT = 80;
  private static final int LOOKAHEAD_COUNT = 48;
  private static final int NIGHT = 4;
  private static final int NOON = 48;
  private static final int EVENING = 72;
  private static final int NEXT_NIGHT = SLOT_COUNT + NIGHT;
  private static final Objective PRICES =
      Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray());

  /** What keeps home 0 from following the others. */
  enum Absence {
    NONE,
    OFFLINE,
    OFFLINE_UNDER_A_NEW_ROOT,
    WITHDRAWN_BEFORE_AN_AMENDMENT
  }

  private SimulatedDate date;
  private PrivacyAudit audit;
  private UpdateRecorder updates;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anAmendmentCountsASecondRevisionWithTheSameEnergy(int firstAgent) {
    revertFirstRevision(60);
    date.cluster.awaitFinalRuns();
    date.submitPlans(
        IntStream.range(firstAgent, REVISING_COUNT), agent -> createPlans(agent, 1500, NOON));

    date.executeRun(PEAK);

    assertWaitingCount(0);
  }

  @Test
  void anAmendmentCountsASecondRevisionThatWasRevertedToo() {
    revertFirstRevision(120);
    date.submitPlans(IntStream.range(0, REVISING_COUNT), agent -> createPlans(agent, 1500, NOON));
    date.cluster.awaitFinalRuns();
    assertWaitingCount(REVISING_COUNT);
    assertThat(updates.listUpdates()).hasSize(2);

    date.executeRun(PEAK);

    assertWaitingCount(0);
  }

  @Test
  void countsLongPlansThatKeepTheirEnergyAndChangeTheirNight() {
    createDate(agent -> createLongPlans(agent, NEXT_NIGHT));
    executeLongRun();
    date.submitPlans(
        IntStream.range(0, REVISING_COUNT), agent -> createLongPlans(agent, NEXT_NIGHT + 8));

    executeLongRun();

    assertWaitingCount(0);
  }

  @Test
  void countsAllButARandomSplitOfTheHomesThatCancelACommittedNightLoad() {
    createDate(agent -> createLongPlans(agent, NEXT_NIGHT));
    executeLongRun();
    date.submitPlans(
        IntStream.range(0, REVISING_COUNT),
        agent -> createLongPlans(agent, NEXT_NIGHT, NEXT_NIGHT + 8));
    executeLongRun();
    date.submitPlans(IntStream.of(0), agent -> createLongPlans(agent, NEXT_NIGHT + 16));
    date.submitPlans(
        IntStream.range(1, REVISING_COUNT), agent -> createLongPlans(agent, NEXT_NIGHT));

    executeLongRun();

    assertWaitingCount(TreeSettings.DEFAULT_MIN_MOVERS);
  }

  /**
   * An update moves the loads from the night to the evening, raises the cost and is reverted. All
   * its homes but home 0 then offer the night again.
   */
  @ParameterizedTest
  @EnumSource
  void homesThatUndoARevertedUpdateIsolateNoOtherHome(Absence absence) {
    createDate(agent -> createPlans(agent, 0, NIGHT));
    date.startRun(PRICES, 120);
    date.waitUntilStopped();
    date.submitPlans(IntStream.of(0), agent -> createPlans(agent, 0, EVENING));
    date.submitPlans(
        IntStream.range(1, REVISING_COUNT), agent -> createPlans(agent, 0, EVENING, NOON));
    date.waitUntil(() -> !updates.listUpdates().isEmpty());
    if (absence == Absence.OFFLINE_UNDER_A_NEW_ROOT) {
      date.simulation
          .getAgentFaults()
          .crashAgent(date.getStatus().health().rootAgent(), 5 * SECOND);
    }
    if (absence == Absence.OFFLINE || absence == Absence.OFFLINE_UNDER_A_NEW_ROOT) {
      date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    }
    date.simulation.getEvents().runFor(20 * SECOND);
    if (absence == Absence.WITHDRAWN_BEFORE_AN_AMENDMENT) {
      date.cluster.awaitFinalRuns();
      date.submitPlans(IntStream.of(0), agent -> createPlans(agent, 0, NIGHT));
      date.cluster.openRun(date.createRequest(PRICES, 300, true), 0);
    }

    date.submitPlans(
        IntStream.range(1, REVISING_COUNT), agent -> createPlans(agent, 0, EVENING, NOON, NIGHT));
    date.cluster.awaitFinalRuns();

    assertThat(date.streamWaitingAgents()).isSubsetOf(0);
    assertThat(Arrays.copyOfRange(date.getLatestRound().total(), NOON, SLOT_COUNT)).containsOnly(0);
    audit.verifyOpenableSums();
  }

  private void createDate(IntFunction<PlanSet> plans) {
    date = SimulatedDate.createEnrolled(IntStream.range(0, AGENT_COUNT).mapToObj(plans).toList());
    audit = PrivacyAudit.observeCluster(date.cluster);
    updates = UpdateRecorder.attachTo(date.simulation);
  }

  private void revertFirstRevision(int windowSeconds) {
    createDate(agent -> createPlans(agent, 0, EVENING));
    date.startRun(PEAK, windowSeconds);
    date.waitUntilStopped();
    date.submitPlans(
        IntStream.range(0, REVISING_COUNT), agent -> createPlans(agent, 1500, EVENING));
    date.waitUntil(() -> date.getStatus().health().revertedCount() == REVISING_COUNT);
  }

  private void executeLongRun() {
    date.executeRun(date.createRequest(PEAK, 300, true).withLookahead(LOOKAHEAD_COUNT, PEAK));
  }

  private void assertWaitingCount(int expectedCount) {
    assertThat(IntStream.range(0, AGENT_COUNT).filter(date.cluster.getLatestRun()::isWaiting))
        .hasSize(expectedCount);
    assertThat(date.getStatus().waitingCount()).isEqualTo(expectedCount);
    audit.verifyOpenableSums();
  }

  /** Each plan has the same load in one of {@code slots}. */
  private static PlanSet createPlans(int agent, int baseWatts, int... slots) {
    int[] base = addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, baseWatts);
    return SimulatedDate.createPlans(
        Arrays.stream(slots)
            .mapToObj(slot -> addLoad(base, slot, 4, 2000 + agent))
            .toArray(int[][]::new));
  }

  /** The one plan has a load in the evening and in all {@code slots}. */
  private static PlanSet createLongPlans(int agent, int... slots) {
    int[] watts = addLoad(new int[SLOT_COUNT + LOOKAHEAD_COUNT], EVENING, 4, 3000);
    for (int slot : slots) {
      watts = addLoad(watts, slot, 4, 2000 + agent);
    }
    return SimulatedDate.createPlans(watts);
  }
}
