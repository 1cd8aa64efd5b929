package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.privacy.UpdateSelection;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.DeliveryChecker;
import org.treeplan.testkit.simulation.check.RunTruth;

/** What must not be charged to a home's budget of changes. */
class ChangeBudgetUseTest {
  private static final int HOME_COUNT = 48;

  /** With k = 3 a home can join two runs. */
  @Test
  void aLostTotalIsNoFreshRun() {
    SimulatedDate date = createDate(3, 2);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    List<Integer> crashedRoots = crashRootAtFirstSearchRound(date);
    date.executeRun(PEAK);
    RunTruth first = date.cluster.getLatestRun();
    assertThat(crashedRoots).hasSize(1);
    assertThat(Aggregate.getMovedCount(first.getLatestRound().total())).isPositive();

    executeFreshRun(date);

    assertThat(date.cluster.getLatestRun()).isNotSameAs(first);
    assertThat(date.cluster.getLatestRun().getRounds()).isNotEmpty();
    audit.verifyOpenableSums();
  }

  /**
   * With k = 8 a home can join five runs, so the sixth leaves many at their profiles. After the
   * restore no reading is novel, so a split leaves 8 homes out.
   */
  @Test
  void freshRunsDoNotCostTheFirstReadings() {
    SimulatedDate date = createDate(8, 1);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    IntStream.range(0, 6).forEach(run -> executeFreshRun(date));
    SimulatedLog log = date.simulation.getLog();
    log.restoreBackup(log.createBackup(), SECOND);
    date.simulation.getEvents().runFor(20 * SECOND);
    date.simulation.advanceWallClock(Duration.ofHours(42));
    DeliveryChecker deliveries = date.cluster.getRounds().getDeliveries();
    for (int agent = 0; agent < HOME_COUNT; agent++) {
      int[] watts = new SplittableRandom(~agent).ints(SLOT_COUNT, 100, 2000).toArray();
      deliveries.submitReadings(
          agent, date.cluster.getLatestRun().getRequest().date(), new MeterReadings(watts));
    }

    RunStatus run = DeliveryTest.collectReadings(date.cluster);

    assertThat(run.waitingCount()).isEqualTo(UpdateSelection.MIN_SPLIT_SIZE);
    audit.verifyOpenableSums();
  }

  /** With k = 3 a home can join two runs, even if it has novel plans in the second. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 43"})
  void onlyHomesWithJoinsLeftRepeatTheirPlansInAFreshRun(int runCount, int overBudgetCount) {
    SimulatedDate date = createDate(3, 1);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    for (int run = 0; run < runCount; run++) {
      revisePlans(date, HOME_COUNT, run + 1);
      date.executeRun(date.createFreshRequest(PEAK, 20, true));
    }
    revisePlans(date, 5, runCount + 1);

    date.executeRun(date.createFreshRequest(PEAK, 20, true));

    RunTruth run = date.cluster.getLatestRun();
    assertThat(IntStream.range(0, HOME_COUNT).filter(run::isWaiting).count())
        .isEqualTo(overBudgetCount);
    audit.verifyOpenableSums();
  }

  /** The operator may have the lost round 0, so its repetition is a second join. */
  @Test
  void aFreshRunHasNoRoundIfTheHomesHaveUsedTheirJoins() {
    SimulatedDate date = createDate(3, 1);
    date.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                date.cluster.getRounds().getRecordedTotals().size() == 1
                    && message instanceof Message.Forwarded forwarded
                    && forwarded.call() instanceof Call.RoleResponse response
                    && (response.result() instanceof RoleResult.RevealedRound
                        || response.result() instanceof RoleResult.RevealedMask),
            300 * SECOND);
    date.executeRun(date.createFreshRequest(PEAK, 60, true));
    assertThat(date.cluster.getRounds().getRecordedTotals()).hasSize(2);

    date.executeRun(date.createFreshRequest(PEAK, 20, true));

    assertThat(date.cluster.getRounds().getAbandonedRuns()).hasSize(1);
  }

  private static void revisePlans(SimulatedDate date, int homeCount, int revision) {
    date.submitPlans(
        IntStream.range(0, homeCount), agent -> createHome(agent + revision * HOME_COUNT, 1));
  }

  private static void executeFreshRun(SimulatedDate date) {
    date.cluster.openRun(date.createFreshRequest(PEAK, 20, true), 0);
    date.simulation.getEvents().runFor(31 * SECOND);
  }

  /** Drops the revealed total, whose tokens the ledger has recorded. */
  private static List<Integer> crashRootAtFirstSearchRound(SimulatedDate date) {
    List<Integer> roots = new ArrayList<>();
    date.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (roots.isEmpty()
                  && message instanceof Message.Forwarded forwarded
                  && forwarded.call() instanceof Call.RoleResponse response
                  && response.result() instanceof RoleResult.RevealedRound
                  && !date.cluster.getLatestRun().getRounds().isEmpty()) {
                roots.add(response.sender().agent());
                SimulatedHost host = date.simulation.getHost(response.sender().agent());
                date.simulation.getEvents().schedule(0, () -> host.killFor(SECOND));
                return true;
              }
              return false;
            },
            300 * SECOND);
    return roots;
  }

  private static SimulatedDate createDate(int minMovers, int planCount) {
    return SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(agent -> createHome(agent, planCount)).toList())
        .withMinMovers(minMovers);
  }

  /** All default plans have a load in the evening, and a second plan has it elsewhere. */
  private static PlanSet createHome(int agent, int planCount) {
    int[] base = new SplittableRandom(agent).ints(SLOT_COUNT, 100, 400).toArray();
    return SimulatedDate.createPlans(
        IntStream.of(72, agent)
            .limit(planCount)
            .mapToObj(slot -> SimulatedDate.addLoad(base, slot, 4, 2000 + 9 * agent))
            .toArray(int[][]::new));
  }
}
