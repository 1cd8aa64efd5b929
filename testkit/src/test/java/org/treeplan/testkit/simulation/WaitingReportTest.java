package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.attendance.UpdateDemand;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Each home follows its counted plan or is reported, with k = 8 and one home per host. The expected
 * homes come from comparing instructions with the plans that the checkers have decrypted.
 */
@Execution(ExecutionMode.CONCURRENT)
class WaitingReportTest {
  private static final int HOME_COUNT = 48;
  private static final int SLOT_COUNT = 24;
  private static final int WINDOW_SECONDS = 60;

  private final PlanSet[] plans = new PlanSet[HOME_COUNT];
  private final Random random = new Random(1);
  private CheckedCluster cluster;
  private Simulation simulation;
  private String date;

  @Test
  void anAmendmentThatEndsBeforeItsFirstRoundReportsTheHomesOfItsUpdate() {
    completeFirstRun(1);
    revisePlans(IntStream.range(0, 20), 0, SLOT_COUNT);
    IntStream.range(0, HOME_COUNT)
        .forEach(home -> simulation.getAgentFaults().setPermanentDelay(home, SECOND));
    var isSearching = new AtomicBoolean();
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.RelayPoll poll
                && poll.poll().kind() == IterationKind.MOVE) {
              isSearching.set(true);
            }
          }
        });
    openRun(0, false);
    EventQueue events = simulation.getEvents();
    events.runUntil(isSearching::get, events.getNanos() + WINDOW_SECONDS * SECOND);
    events.runFor(3 * SECOND);

    simulation.getHosts().forEach(host -> host.killFor(100 * SECOND));
    events.runFor(150 * SECOND);

    assertThat(cluster.getLatestRun().getLatestRound().number()).isZero();
    assertThat(listWaitingHomes()).hasSize(20).isEqualTo(listDeviatingHomes(0));
  }

  @Test
  void lateHomesKeepWaitingWhenTheyDisconnect() {
    startCluster(1, 3);
    openRun(0, false);
    simulation.getEvents().runFor(25 * SECOND);
    IntStream.range(0, 3).forEach(home -> simulation.submitPlans(home, date, plans[home]));
    simulation.getEvents().runFor(5 * SECOND);

    IntStream.range(0, 3).forEach(home -> simulation.getHost(home).killFor(100 * SECOND));
    simulation.getEvents().runFor(WINDOW_SECONDS * SECOND);

    assertThat(listWaitingHomes()).contains(0, 1, 2);
    assertThat(getAttendance().countWaitingAgents(RunGrid.NONE))
        .containsExactly(listWaitingHomes().size());
  }

  @Test
  void anAmendmentKeepsTheRevisedHomesThatAreOffline() {
    completeFirstRun(1);
    revisePlans(IntStream.range(0, 5), 0, SLOT_COUNT);
    simulation.getEvents().runFor(5 * SECOND);
    IntStream.range(0, 5).forEach(home -> simulation.getHost(home).killFor(1000 * SECOND));

    completeAmendment(0);
    completeAmendment(0);

    assertThat(listWaitingHomes()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void aRevisionOfFrozenSlotsIsReportedAndAsksForNoAmendment() {
    completeFirstRun(1);
    revisePlans(IntStream.range(0, 10), 2, 4);

    openRun(6, false);
    simulation.getEvents().runFor(20 * SECOND);
    assertThat(listWaitingHomes()).as("during the run").hasSize(10);
    simulation.getEvents().runFor(WINDOW_SECONDS * SECOND);

    assertThat(listWaitingHomes()).hasSize(10).isEqualTo(listDeviatingHomes(0));
    assertThat(getState().getUpdateDemand(cluster.getLatestRun().getId()).agentCounts())
        .containsExactly(0);
  }

  /** Otherwise the schedule would open an amendment in each interval. */
  @Test
  void aCompletedRollingAmendmentCausesNoDemandUntilAHomeRevises() {
    completeFirstRun(1);
    revisePlans(IntStream.range(0, 10), 0, SLOT_COUNT);
    simulation.getEvents().runFor(5 * SECOND);
    IntStream.range(0, 5).forEach(home -> simulation.getHost(home).killFor(1000 * SECOND));
    RunTerms terms = RunTerms.create(RunTerms.Condition.ALWAYS, "", /* isRolling= */ true);
    cluster.openRun(createRequest(true).withTerms(terms), 0);
    simulation.getEvents().runFor(150 * SECOND);
    assertThat(getUpdateDemand().agentCounts()).containsExactly(10);
    assertThat(getUpdateDemand().changedZones().cardinality()).isZero();
    assertThat(getUpdateDemand().hasChangedAgents()).isFalse();

    int home = 20;
    int[] followedWatts = simulation.getHost(home).getFollowedWatts(home, date);
    simulation.submitPlans(home, date, SimulatedDate.createPlans(followedWatts));
    simulation.getEvents().runFor(10 * SECOND);

    assertThat(getUpdateDemand().agentCounts()).containsExactly(10);
    assertThat(getUpdateDemand().hasChangedAgents()).isTrue();
  }

  /** Homes and replicas fail at random times. Every run is checked once all homes know it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyDeviatingHomeIsReportedInASeededHistory(long seed) {
    random.setSeed(seed);
    completeFirstRun(seed);
    for (int frozenSlotCount = 0; frozenSlotCount < 16; frozenSlotCount += 2) {
      int firstSlot = random.nextInt(SLOT_COUNT - 4);
      revisePlans(drawHomes(20), firstSlot, firstSlot + 4);
      simulation.getEvents().runFor(5 * SECOND);
      drawHomes(10).forEach(home -> simulation.getHost(home).killFor(150 * SECOND));
      openRun(frozenSlotCount, random.nextBoolean());
      simulation.getEvents().runFor(3 * SECOND + random.nextLong(SECOND));
      boolean losesLedger = random.nextInt(3) == 0;
      if (losesLedger) {
        simulation.getReplicas().forEach(replica -> replica.killFor(70 * SECOND));
      }
      simulation.getEvents().runFor(100 * SECOND);
      List<Integer> waiting = listWaitingHomes();
      simulation.getEvents().runFor(150 * SECOND);

      assertThat(cluster.getLatestRun().isFinal()).isTrue();
      assertThat(listWaitingHomes()).as("a final run").isEqualTo(waiting);
      assertThat(waiting).isSubsetOf(listDeviatingHomes(0));
      // Only a later poll or statement tells what an update has left in the frozen slots.
      assertThat(listDeviatingHomes(losesLedger ? frozenSlotCount : 0)).isSubsetOf(waiting);
      assertThat(Arrays.stream(AgentStatus.values()).mapToInt(getAttendance()::countAgents).sum())
          .isEqualTo(HOME_COUNT);
      assertThat(getState().countRevisedAgents(cluster.getLatestRun().getId()))
          .containsExactly(listDeviatingHomes(0).size() - waiting.size());
    }
  }

  private void startCluster(long seed, int lateCount) {
    cluster =
        new CheckedCluster(
            seed,
            new ClusterShape(HOME_COUNT, HOME_COUNT, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
    simulation = cluster.getSimulation();
    date = createRequest(true).date();
    for (int home = 0; home < HOME_COUNT; home++) {
      plans[home] = simulation.getPopulation().generatePlans(home, 0);
      simulation.getHost(home).getDisk().setRequestNumber(1);
      if (home >= lateCount) {
        simulation.submitPlans(home, date, plans[home]);
      }
    }
    simulation.startMachines();
  }

  private void completeFirstRun(long seed) {
    startCluster(seed, 0);
    completeAmendment(0);
  }

  private void completeAmendment(int frozenSlotCount) {
    openRun(frozenSlotCount, true);
    cluster.awaitFinalRuns();
  }

  private void openRun(int frozenSlotCount, boolean finalizeWhenConverged) {
    cluster.openRun(createRequest(finalizeWhenConverged).withFrozenSlotCount(frozenSlotCount), 0);
  }

  private RunRequest createRequest(boolean finalizeWhenConverged) {
    return cluster
        .createRequest(
            TreeSettings.create(4, 30, 8, 1),
            SearchSettings.create(Objective.of("variance")),
            3 * SECOND,
            WINDOW_SECONDS * SECOND,
            finalizeWhenConverged)
        .withFixedStart()
        .withAmendment(Amendment.REQUESTED);
  }

  private IntStream drawHomes(int maxCount) {
    return IntStream.of(
        random.ints(0, HOME_COUNT).distinct().limit(random.nextInt(maxCount + 1)).toArray());
  }

  private void revisePlans(IntStream homes, int firstSlot, int endSlot) {
    homes.forEach(
        home -> {
          PlanSet old = plans[home];
          int watts = random.nextInt(200, 900);
          plans[home] =
              old.withWatts(
                  index ->
                      SimulatedDate.addLoad(
                          old.getWatts(index), firstSlot, endSlot - firstSlot, watts));
          simulation.submitPlans(home, date, plans[home]);
        });
  }

  private List<Integer> listDeviatingHomes(int firstSlot) {
    RunTruth run = cluster.getLatestRun();
    return IntStream.range(0, HOME_COUNT)
        .filter(
            home ->
                !Arrays.equals(
                    simulation.getHost(home).getFollowedWatts(home, date),
                    firstSlot,
                    SLOT_COUNT,
                    run.getCountedPlan(home).getWatts(),
                    firstSlot,
                    SLOT_COUNT))
        .boxed()
        .toList();
  }

  private List<Integer> listWaitingHomes() {
    return IntStream.range(0, HOME_COUNT)
        .filter(home -> getAttendance().getStatus(home) == AgentStatus.WAITING)
        .boxed()
        .toList();
  }

  private RunAttendance getAttendance() {
    return getState().getAttendance(cluster.getLatestRun().getId());
  }

  private UpdateDemand getUpdateDemand() {
    return getState().getUpdateDemand(cluster.getLatestRun().getId());
  }

  private LedgerState getState() {
    return simulation.getLog().getCommittedState();
  }
}
