package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.AgentStatus;

/** The first run has reverted an update of 48 revisions. An amendment must count those homes. */
class RevertedUpdateTest {
  private static final int REVISING_COUNT = 48;

  private final SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(300), 0);

  @BeforeEach
  void revertUpdate() {
    date.startRun(PEAK, 100);
    date.waitUntilStopped();
    date.raisePlans(IntStream.range(0, REVISING_COUNT), 3000);
    date.cluster.awaitFinalRuns();
    date.waitUntil(() -> date.streamWaitingAgents().count() == REVISING_COUNT);
  }

  @Test
  void countsHomesThatReviseAgain() {
    date.raisePlans(IntStream.range(0, REVISING_COUNT), 100);

    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void countsTheRestAfterOneHomeDisconnects() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);

    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).isSubsetOf(0);
  }

  @Test
  void changesOnlyTheUnfrozenSlots() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    long[] before = Aggregate.getWatts(date.getLatestRound().total());

    date.executeRun(date.createRequest(PEAK, 300, true).withFrozenSlotCount(40));

    long[] after = Aggregate.getWatts(date.getLatestRound().total());
    assertThat(after).startsWith(Arrays.copyOf(before, 40));
    assertThat(Arrays.stream(after).sum() - Arrays.stream(before).sum())
        .isCloseTo(3000L * (REVISING_COUNT - 1) * 56, withinPercentage(1));
  }

  @Test
  void aFewHomesWaitIfTheOthersTakeTheirRevisionsBack() {
    date.raisePlans(IntStream.range(5, REVISING_COUNT), -3000);

    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).containsExactly(0, 1, 2, 3, 4);
  }

  /** Reversals that are not novel would reveal the remaining revision, and so must wait. */
  @Test
  void reportsAllButOneHomeThatTakeACommittedUpdateBack() {
    date.executeRun(PEAK);
    date.raisePlans(IntStream.range(1, REVISING_COUNT), -3000);

    date.executeRun(PEAK);

    assertThat(date.getStatus().waitingCount()).isEqualTo(date.streamWaitingAgents().count());
    assertThat(date.streamWaitingAgents()).doesNotContain(0);
    date.cluster.checkFinalState();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoRevisionThatAHomeHasTakenBack(boolean disconnects) {
    date.raisePlans(IntStream.of(0), -3000);
    if (disconnects) {
      date.executeRun(PEAK);
      date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    }

    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).doesNotContain(0);
  }

  @Test
  void countsTheRestAfterOneHomeWithdraws() {
    date.raisePlans(IntStream.of(0), -3000);
    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void theRoundThatCountsRevisionsEndsTheirWaiting() {
    date.cluster.openRun(date.createRequest(PEAK, 300, true), 0);

    date.waitUntil(
        () ->
            !date.cluster.getLatestRun().getRounds().isEmpty()
                && date.streamWaitingAgents().findAny().isEmpty());

    assertThat(
            date.simulation
                .getLog()
                .getCommittedState()
                .getAttendance(date.getStatus().id())
                .countAgents(AgentStatus.WAITING))
        .isZero();
  }
}
