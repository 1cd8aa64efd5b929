package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.RunTerms.Condition;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Amendments in a row, under the privacy audit. */
@Execution(ExecutionMode.CONCURRENT)
class RollingAmendmentTest {
  private static final int MIN_MOVERS = TreeSettings.DEFAULT_MIN_MOVERS;
  private static final int REQUEST_SLOT = 72;

  private final Random random = new Random(1);

  @Test
  void eachCountsItsRevisionsWithOneSeenTotalAndNoMove() {
    SimulatedDate date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(150));
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(PEAK);
    for (int slot = 1; slot <= 6; slot++) {
      int seenCount = date.cluster.getRounds().getRecordedTotals().size();
      submitRevisions(date, slot, 40);

      date.executeRun(createRequest(date, PEAK, slot, Condition.ALWAYS));

      assertThat(date.countWaitingAgents()).as("waiting at slot %d", slot).isZero();
      assertThat(date.cluster.getRounds().getRecordedTotals()).hasSize(seenCount + 1);
      assertThat(date.getLatestRound().iteration()).isZero();
      assertThat(date.getStopReport().reason()).isEqualTo(StopReason.LIMITS_MET);
    }
    audit.verifyOpenableSums();
    date.cluster.checkFinalState();
  }

  /** Those that an update misses would be too few for one of their own. */
  @Test
  void awaitsTheHomesThatAreStillReturningAfterAnOutage() {
    SimulatedDate date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(120));
    date.executeRun(PEAK);
    date.raisePlans(IntStream.range(0, 120).filter(agent -> agent % 2 == 0), 100);
    for (int agent = 90; agent < 120; agent++) {
      date.simulation.getHost(agent).killFor((agent - 89) * EventQueue.SECOND / 2);
    }

    date.executeRun(createRequest(date, PEAK, 0, Condition.ALWAYS));
    date.simulation.getEvents().runFor(30 * EventQueue.SECOND);

    assertThat(date.countWaitingAgents()).isZero();
    date.cluster.checkFinalState();
  }

  /** Less than a tenth of the homes are absent when the first root decides. */
  @Test
  void awaitsTheLastHomesToReconnectAfterALedgerRestart() {
    SimulatedDate date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(120));
    date.executeRun(PEAK);
    date.raisePlans(IntStream.range(0, 120).filter(agent -> agent % 2 == 0), 100);
    date.simulation.getReplicas().forEach(replica -> replica.killFor(4 * EventQueue.SECOND));
    for (int agent = 110; agent < 120; agent++) {
      date.simulation.getHost(agent).killFor((agent - 92) * EventQueue.SECOND / 2);
    }
    date.simulation.getEvents().runFor(8 * EventQueue.SECOND);

    date.executeRun(createRequest(date, PEAK, 0, Condition.ALWAYS));
    date.simulation.getEvents().runFor(30 * EventQueue.SECOND);

    assertThat(date.countWaitingAgents()).isZero();
    date.cluster.checkFinalState();
  }

  /** A fifth of the homes revise per hour. */
  @Test
  void aWholeDayKeepsTheDisclosureRuleAndLeavesFewHomesWaiting() {
    SimulatedDate date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(80));
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    // Under the peak, the checkers would solve a linear program for each run.
    Objective objective = Objective.of("variance");
    date.executeRun(objective);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      submitRevisions(date, slot, 4);

      date.executeRun(createRequest(date, objective, slot, Condition.ALWAYS));

      assertThat(date.countWaitingAgents())
          .as("waiting at slot %d", slot)
          .isLessThan(2 * MIN_MOVERS);
    }
    assertThat(date.cluster.getRounds().getRecordedTotals()).hasSizeBetween(8, 16);
    audit.verifyOpenableSums();
    date.cluster.checkFinalState();
  }

  @Test
  void aCapMovesNoMoreHomesThanAssessedAndAnInfeasibleOneIsProvedEarly() {
    int homeCount = 1500;
    var date = new SimulatedDate(WorkloadRun.generateHomes(homeCount), 0);
    date.executeRun(PEAK);
    List<int[]> before = IntStream.range(0, homeCount).mapToObj(date::getCountedWatts).toList();

    date.executeRun(createRequest(date, createCap(date, 0.99), REQUEST_SLOT, Condition.LIMITS_MET));

    LedgerState state = date.simulation.getLog().getCommittedState();
    assertThat(
            IntStream.range(0, homeCount)
                .filter(agent -> !Arrays.equals(before.get(agent), date.getCountedWatts(agent))))
        .hasSizeBetween(
            MIN_MOVERS, state.findAssessment(date.getStatus().id()).orElseThrow().movedCount());

    Objective infeasible = createCap(date, 0.8);
    for (int slot = REQUEST_SLOT + 1; slot < REQUEST_SLOT + 3; slot++) {
      submitRevisions(date, slot, 40);
      date.executeRun(createRequest(date, infeasible, slot, Condition.ALWAYS));
      assertThat(date.getStopReport().reason()).isEqualTo(StopReason.LIMIT_INFEASIBLE);
    }
    assertThat(date.getLatestRound().iteration()).isLessThanOrEqualTo(15);
  }

  /** Limits 20:00 to 22:00 to {@code share} of the result. */
  private static Objective createCap(SimulatedDate date, double share) {
    long[] total = date.getLatestRound().total();
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    IntStream.range(80, 88).forEach(slot -> upperWatts[slot] = (long) (share * total[slot]));
    return PEAK.withLimits(new Limits(new long[0], upperWatts));
  }

  private static RunRequest createRequest(
      SimulatedDate date, Objective objective, int firstSlot, Condition condition) {
    return date.createRequest(objective, 120, true)
        .withFrozenSlotCount(firstSlot)
        .withTerms(RunTerms.create(condition, "", /* isRolling= */ true));
  }

  private void submitRevisions(SimulatedDate date, int firstSlot, int count) {
    int homeCount = date.simulation.getShape().agentCount();
    date.submitPlans(
        IntStream.of(random.ints(0, homeCount).distinct().limit(count).toArray()),
        agent -> addLoad(date.getPlans(agent), firstSlot));
  }

  private PlanSet addLoad(PlanSet plans, int firstSlot) {
    int startSlot = random.nextInt(firstSlot, SLOT_COUNT);
    int slotCount = Math.min(8, SLOT_COUNT - startSlot);
    int watts = random.nextInt(500, 2000);
    return plans.withWatts(
        index -> SimulatedDate.addLoad(plans.getWatts(index), startSlot, slotCount, watts));
  }
}
