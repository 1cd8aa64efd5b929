package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPeakWithLimit;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;

/**
 * A bound, a proof and {@code optimal} cover the connected homes that do not wait, and count those
 * that do.
 */
@Execution(ExecutionMode.CONCURRENT)
class ClaimCoverageTest {
  private static final int AGENT_COUNT = 600;
  private static final int SLOW_COUNT = 24;
  private static final List<PlanSet> HOMES = WorkloadRun.generateHomes(AGENT_COUNT);

  @Test
  void addedCandidatesResumeAStoppedSearch() {
    SimulatedDate date = new SimulatedDate(HOMES, 0);
    date.submitPlans(streamHalf(), agent -> createPlans(HOMES.get(agent).getWatts(0)));
    date.startRun(PEAK, 120);
    date.waitUntilStopped();

    date.submitPlans(streamHalf(), HOMES::get);
    date.cluster.awaitFinalRuns();

    assertThat(date.computeGap()).isLessThan(0.05);
    assertThat((double) date.getLatestRound().certificate().orElseThrow().lowerBoundWatts())
        .isLessThan(1.001 * date.computeBoundWatts());
  }

  @Test
  void homesThatReturnDuringAnElectionVoidAProofAndMeetTheLimit() {
    SimulatedDate date = proveLimitWithoutHalf(60 * SECOND);
    date.waitUntil(() -> date.simulation.getAgentFaults().getDelayNanos(0) == 0);

    date.simulation.getLog().findLeader().orElseThrow().killFor(5 * SECOND);
    date.cluster.awaitFinalRuns();

    assertThat(date.getStopReport().proofs()).isEmpty();
    assertThat(date.getPeakWatts()).isLessThanOrEqualTo(computeEasyLimitWatts(date));
  }

  @Test
  void aProofAndABoundCountTheLateHomesThatTheyFix() {
    List<PlanSet> homes = new ArrayList<>(HOMES);
    // The late homes export, but the total counts them at standard profiles.
    Collections.fill(
        homes.subList(0, 20), createPlans(addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, -5000)));
    SimulatedDate date = new SimulatedDate(homes, 20);
    date.startRun(createPeakWithLimit(computeEasyLimitWatts(date)), 120);
    date.waitUntilStopped();
    assertThat(date.getLatestRound().stopReport().orElseThrow().proofs()).isNotEmpty();

    date.submitPlans(IntStream.range(0, 20), homes::get);
    date.cluster.awaitFinalRuns();

    assertClaimsFixWaitingHomes(date, AGENT_COUNT, 20);
  }

  @Test
  void aFewSlowHomesWithLargeLoadsReachThePeakOfPromptOnes() {
    SimulatedDate date = createDateWithSlowCars(1, 3 * SECOND);

    date.executeRun(PEAK);

    assertThat(date.computeGap())
        .isLessThan(date.getStopReport().reason() == StopReason.OPTIMAL ? 0.005 : 0.03);
  }

  @Test
  void aLimitThatNeedsTheSlowHomesIsMet() {
    SimulatedDate date = createDateWithSlowCars(1, 6 * SECOND);
    long limitWatts = computeEasyLimitWatts(date);

    date.executeRun(createPeakWithLimit(limitWatts));

    assertThat(date.getPeakWatts()).isLessThanOrEqualTo(limitWatts);
  }

  @Test
  void theBoundKeepsRisingAfterAHomeHasLeft() {
    SimulatedDate date = new SimulatedDate(HOMES, 0);
    date.startRun(PEAK, 120);
    date.waitUntil(() -> date.getLatestRound().certificate().isPresent());

    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    date.cluster.awaitFinalRuns();

    assertThat((double) date.getLatestRound().certificate().orElseThrow().lowerBoundWatts())
        .isGreaterThan(0.99 * date.computeBoundWatts());
  }

  @Test
  void aPeakRunWithAWaitingHomeHasABound() {
    SimulatedDate date = new SimulatedDate(HOMES.subList(0, 200), 1);
    date.startRun(PEAK, 60);
    date.submitPlans(IntStream.of(0), HOMES::get);
    date.cluster.awaitFinalRuns();

    assertClaimsFixWaitingHomes(date, 200, 1);
    assertBoundIsTight(date);
  }

  @Test
  void aSiteThatWithholdsItsRevisionIsNotSelected() {
    TestRun run = TestRun.createForHomes(1);
    run.simulation.getPopulation().declineExposure(0);
    run.openRun().waitUntil(() -> !run.getTruth().getRounds().isEmpty());

    run.submitConstantPlan(0, 40_000);
    run.cluster.awaitFinalRuns();

    assertThat(
            run.simulation
                .getLog()
                .getCommittedState()
                .getAttendance(run.getTruth().getId())
                .getStatus(0))
        .isEqualTo(AgentStatus.INCOMPATIBLE);
  }

  /** The homes have reconnected, but the root gets their first answers too late. */
  @Test
  void homesThatReturnJustBeforeTheCloseVoidAProof() {
    SimulatedDate date = reconnectHalfNearClose(200);

    assertThat(date.getStopReport()).isEqualTo(new StopReport(StopReason.DEADLINE, List.of()));
    assertThat(countOfflineHomes(date)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400})
  void agentsThatRestartOnAConnectedHostVoidAProof(int millisBeforeClose) {
    assertThat(restartHalfNearClose(millisBeforeClose).getStopReport().proofs()).isEmpty();
  }

  /** No poll follows their return, since a roll call of silent homes takes 0.3 s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void aProofSaysThatItOmitsAgentsThatRestartAfterTheLastPoll(int millisBeforeClose) {
    assertThat(restartHalfNearClose(millisBeforeClose).getStopReport().proofs())
        .allMatch(proof -> proof.coveredAgentCount() == AGENT_COUNT / 2);
  }

  @Test
  void aProofStaysIfTheRunListsItsFixedHomesAsOffline() {
    SimulatedDate date = reconnectHalfNearClose(-500);

    assertThat(countOfflineHomes(date)).isEqualTo(AGENT_COUNT / 2);
    assertThat(date.getStopReport().proofs()).isNotEmpty();
  }

  @Test
  void anAmendmentWithAWaitingHomeStopsAtAnInfeasibleLimit() {
    SimulatedDate date = new SimulatedDate(HOMES.subList(0, 200), 0);
    date.executeRun(PEAK);
    date.raisePlans(IntStream.of(0), 200);

    date.executeRun(createPeakWithLimit(date.getPeakWatts() / 2));

    assertThat(date.getStopReport().reason()).isEqualTo(StopReason.LIMIT_INFEASIBLE);
  }

  @Test
  void homesThatHaveLostTheirCountedPlansAreReportedAsFixed() {
    SimulatedDate date = new SimulatedDate(HOMES.subList(0, 200), 0);
    date.executeRun(PEAK);
    SimulatedHost host = date.simulation.getHosts().get(0);
    host.killFor(SECOND);
    host.getDisk().dropVersions(1);
    date.simulation.getEvents().runFor(5 * SECOND);
    date.submitPlans(
        host.streamAgents(),
        agent -> createPlans(addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, -2000)));
    long limitWatts = computeEasyLimitWatts(date);

    date.cluster.openRun(date.createRequest(createPeakWithLimit(limitWatts), 60, true), 0);
    date.waitUntil(
        () ->
            date.cluster.getRounds().getRuns().size() == 2
                && date.cluster.getLatestRun().isFinal());

    assertClaimsFixWaitingHomes(date, 200, (int) host.streamAgents().count());
  }

  /** The opt-outs raise the optimum, so no later round commits. */
  @Test
  void aRunThatEndsAtConvergenceReportsTheRevisionsThatItHasNotCommitted() {
    SimulatedDate date = new SimulatedDate(HOMES, 0);
    date.cluster.openRun(date.createRequest(PEAK, 120, true), 0);
    date.waitUntil(
        () ->
            !date.cluster.getRounds().getRuns().isEmpty()
                && date.getStatus().health().iterationCount() >= 40);
    int roundNumber = date.getLatestRound().number();

    date.submitPlans(IntStream.range(0, 150), agent -> createPlans(HOMES.get(agent).getWatts(0)));
    date.submitPlans(
        IntStream.range(150, 300),
        agent ->
            WorkloadRun.replaceWatts(
                HOMES.get(agent),
                index ->
                    HOMES
                        .get(agent)
                        .getWatts(
                            index
                                    == date.cluster
                                        .getLatestRun()
                                        .getRounds()
                                        .get(roundNumber)
                                        .planIndexes()[agent]
                                ? 0
                                : index),
                Optional.empty()));
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    RunAttendance attendance =
        date.simulation
            .getLog()
            .getCommittedState()
            .getAttendance(date.cluster.getLatestRun().getId());
    SoftAssertions.assertSoftly(
        softly -> {
          softly.assertThat(date.getStopReport().reason()).isNotEqualTo(StopReason.OPTIMAL);
          softly
              .assertThat(date.getLatestRound().certificate().map(Certificate::waitingCount))
              .contains((int) date.streamWaitingAgents().count());
          softly
              .assertThat(date.streamWaitingAgents().mapToObj(attendance::getStatus).distinct())
              .containsExactly(AgentStatus.WAITING);
        });
  }

  @ParameterizedTest
  @CsvSource({"2, -5000", "2, 500", "10, -5000", "10, -990", "10, 500"})
  void aBoundFixesTheHomesWhoseRevisionsTheTotalLacks(int revisingCount, int addedWatts) {
    SimulatedDate date = reviseAfterSearch(revisingCount, addedWatts);

    assertClaimsFixWaitingHomes(date, 200, revisingCount);
    assertBoundIsTight(date);
  }

  @Test
  void theBoundIsIndependentOfTheRevisionOfAWaitingHome() {
    assertThat(
            IntStream.of(500, -2000, -5000)
                .mapToObj(watts -> reviseAfterSearch(1, watts).getLatestRound())
                .map(round -> round.certificate().orElseThrow())
                .distinct())
        .hasSize(1);
  }

  private static SimulatedDate reviseAfterSearch(int revisingCount, int addedWatts) {
    SimulatedDate date = new SimulatedDate(HOMES.subList(0, 200), 0);
    date.startRun(PEAK, 60);
    date.waitUntilStopped();
    date.raisePlans(IntStream.range(0, revisingCount), addedWatts);
    date.cluster.awaitFinalRuns();
    assertThat(date.streamWaitingAgents()).hasSize(revisingCount);
    return date;
  }

  @Test
  void aRunWithSlowHomesAndRevisionsUntilTheCloseHasABound() {
    SimulatedDate date = startRunWithRevisionsUntilClose(200);

    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(date.getLatestRound().certificate()).isPresent();
  }

  /** A bound needs one poll of every connected home, and none is complete before the stall. */
  @Test
  void aRunWhoseHostsStallUntilTheCloseKeepsItsRoundAndClaimsNothing() {
    SimulatedDate date = startRunWithRevisionsUntilClose(1);
    date.waitUntil(() -> date.getLatestRound().iteration() > 0);

    date.simulation.getHosts().forEach(host -> host.pauseFor(30 * SECOND));
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(date.getLatestRound().iteration()).isPositive();
    assertThat(date.getLatestRound().certificate()).isEmpty();
    assertThat(date.getLatestRound().stopReport()).isEmpty();
  }

  @Test
  void aRunWithSlowHomesAndOneHomeThatRevisesUntilTheCloseHasABound() {
    SimulatedDate date = startRunWithRevisionsUntilClose(1);

    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(date.getLatestRound().certificate()).isPresent();
  }

  /**
   * Each update waits for slow homes, which leaves little time for a bound. In seeds 30 and 38 the
   * root is replaced after it, and in seed 15 it stalls until the close.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 7, 15, 30, 38})
  void aShortRunWithChangingSlowHomesAndAStreamOfRevisionsHasABound(long seed) {
    int homeCount = 300;
    var date =
        new SimulatedDate(
            seed,
            WorkloadRun.generateHomes(homeCount),
            0,
            new LinkModel(SECOND / 50, 100_000_000, 0));
    date.startRun(PEAK, 22 + (int) (2 * seed % 26));
    SplittableRandom random = new SplittableRandom(seed);
    for (long nanos = 0; nanos < 50 * SECOND; nanos += SECOND / 20) {
      date.simulation
          .getEvents()
          .schedule(
              nanos,
              () -> {
                date.raisePlans(
                    IntStream.of(random.nextInt(homeCount)),
                    random.nextInt(-30, seed % 2 == 0 ? 30 : 300));
                random
                    .ints(2, 0, homeCount)
                    .forEach(
                        agent ->
                            date.simulation
                                .getAgentFaults()
                                .delayAgent(
                                    agent, random.nextLong(SECOND / 5, 5 * SECOND), SECOND));
              });
    }

    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(date.getLatestRound().certificate()).isPresent();
  }

  private static SimulatedDate startRunWithRevisionsUntilClose(int revisingCount) {
    SimulatedDate date = new SimulatedDate(HOMES.subList(0, 200), 0);
    date.startRun(PEAK, 30);
    IntStream.range(0, 20)
        .forEach(agent -> date.simulation.getAgentFaults().setPermanentDelay(agent, 2 * SECOND));
    SplittableRandom random = new SplittableRandom(1);
    for (long nanos = 0; nanos < 30 * SECOND; nanos += SECOND / 10) {
      date.simulation
          .getEvents()
          .schedule(
              nanos,
              () ->
                  date.raisePlans(
                      random.ints(1, 200 - revisingCount, 200), random.nextInt(1, 100)));
    }
    return date;
  }

  private static void assertClaimsFixWaitingHomes(
      SimulatedDate date, int agentCount, int waitingCount) {
    Certificate bound = date.getLatestRound().certificate().orElseThrow();
    assertThat(bound.coveredAgentCount()).isEqualTo(agentCount - waitingCount);
    assertThat(bound.waitingCount()).isEqualTo(waitingCount);
    assertThat(date.getStopReport().reason()).isNotEqualTo(StopReason.OPTIMAL);
    assertThat(date.getStopReport().proofs())
        .allMatch(
            proof ->
                proof.waitingCount() == waitingCount
                    && proof.coveredAgentCount() == agentCount - waitingCount);
  }

  private static void assertBoundIsTight(SimulatedDate date) {
    Set<Integer> waitingAgents = date.streamWaitingAgents().boxed().collect(Collectors.toSet());
    double boundWatts =
        PeakBound.computeBound(
            IntStream.range(0, date.getLatestRound().agentCount())
                .mapToObj(
                    agent ->
                        waitingAgents.contains(agent)
                            ? new int[][] {date.getCountedWatts(agent)}
                            : Workload.listWatts(date.getPlans(agent)))
                .toList());
    assertThat((double) date.getLatestRound().certificate().orElseThrow().lowerBoundWatts())
        .isBetween(boundWatts - 10_000, 1.001 * boundWatts);
  }

  /**
   * Returns the final run, whose search has proved a limit infeasible without half of the hosts.
   */
  private static SimulatedDate reconnectHalfNearClose(int millisBeforeClose) {
    SimulatedDate date = new SimulatedDate(HOMES, 0);
    date.startRun(createPeakWithLimit(computeEasyLimitWatts(date)), 90);
    long absenceMillis =
        date.cluster.getLatestRun().getSpec().getCloseAtMillis()
            - date.simulation.getWallClockMillis()
            - millisBeforeClose;
    List<SimulatedHost> hosts = date.simulation.getHosts();
    hosts
        .subList(0, hosts.size() / 2)
        .forEach(host -> host.killFor(absenceMillis * EventQueue.MILLISECOND));
    waitForProof(date);
    streamHalf()
        .forEach(agent -> date.simulation.getAgentFaults().setPermanentDelay(agent, 2 * SECOND));
    date.waitUntil(date.cluster.getLatestRun()::isFinal);
    return date;
  }

  private static SimulatedDate restartHalfNearClose(int millisBeforeClose) {
    SimulatedDate date = proveLimitWithoutHalf(60 * SECOND);
    long absenceMillis =
        date.cluster.getLatestRun().getSpec().getCloseAtMillis()
            - date.simulation.getWallClockMillis()
            - millisBeforeClose;
    streamHalf()
        .forEach(
            agent ->
                date.simulation
                    .getAgentFaults()
                    .crashAgent(agent, absenceMillis * EventQueue.MILLISECOND));
    date.waitUntil(date.cluster.getLatestRun()::isFinal);
    return date;
  }

  private static int countOfflineHomes(SimulatedDate date) {
    return date.simulation
        .getLog()
        .getCommittedState()
        .getAttendance(date.cluster.getLatestRun().getId())
        .countAgents(AgentStatus.OFFLINE);
  }

  /** Returns once the search has proved a feasible limit infeasible for half of the homes. */
  private static SimulatedDate proveLimitWithoutHalf(long absenceNanos) {
    SimulatedDate date = new SimulatedDate(HOMES, 0);
    date.startRun(createPeakWithLimit(computeEasyLimitWatts(date)), 180);
    streamHalf().forEach(agent -> date.simulation.getAgentFaults().crashAgent(agent, absenceNanos));
    waitForProof(date);
    return date;
  }

  private static void waitForProof(SimulatedDate date) {
    date.waitUntil(
        () ->
            date.getLatestRound()
                .stopReport()
                .filter(report -> !report.proofs().isEmpty())
                .isPresent());
  }

  private static SimulatedDate createDateWithSlowCars(long seed, long delayNanos) {
    List<PlanSet> homes = new ArrayList<>(HOMES);
    SplittableRandom random = new SplittableRandom(seed);
    for (int agent = 0; agent < SLOW_COUNT; agent++) {
      homes.set(
          agent,
          createPlans(
              IntStream.concat(IntStream.of(72), random.ints(9, 84, 116))
                  .mapToObj(slot -> addLoad(new int[SLOT_COUNT], slot, 12, 11_000))
                  .toArray(int[][]::new)));
    }
    // The other homes cannot make room for the cars in the evening.
    for (int agent = AGENT_COUNT / 2; agent < AGENT_COUNT; agent++) {
      homes.set(agent, createPlans(HOMES.get(agent).getWatts(0)));
    }
    SimulatedDate date = new SimulatedDate(seed, homes, 0, LinkModel.DATA_CENTER);
    IntStream.range(0, SLOW_COUNT)
        .forEach(agent -> date.simulation.getAgentFaults().setPermanentDelay(agent, delayNanos));
    return date;
  }

  private static long computeEasyLimitWatts(SimulatedDate date) {
    return (long) (1.08 * date.computeBoundWatts());
  }

  private static IntStream streamHalf() {
    return IntStream.range(0, AGENT_COUNT / 2);
  }
}
