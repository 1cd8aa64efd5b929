package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.device.RecordField;

/** The punctual homes that round 0 leaves out, so that the gate's update can count a few others. */
class ReserveTest {
  private static final int RESERVE_SIZE = 40;

  @Test
  void oneLateAndTwoRevisingHomesAreCountedAtTheGate() {
    List<PlanSet> homes = WorkloadRun.generateHomes(150);
    var date = SimulatedDate.createEnrolled(homes, 1);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    startRun(date, 30);

    date.submitPlans(IntStream.of(0), homes::get);
    date.raisePlans(IntStream.of(1, 2), 200);
    date.cluster.awaitFinalRuns();

    assertThat(date.countWaitingAgents()).isZero();
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  /** A profile has no local cost, and more energy than its home. */
  @ParameterizedTest
  @CsvSource({"true, 3000000, 1", "true, 0, 0", "false, 0, 1"})
  void isNotDrawnIfItsUpdateWouldRaiseTheCost(
      boolean hasWeights, long localCost, int expectedWaitingCount) {
    List<PlanSet> homes =
        WorkloadRun.generateHomes(120).stream()
            .map(plans -> new PlanSet(new int[][] {plans.getWatts(0)}, new long[] {localCost}, 0))
            .toList();
    var date = new SimulatedDate(homes, 1);
    Objective objective =
        hasWeights
            ? PEAK.withWeights(new Weights(0, 0.5, 1e6, 1))
            : Objective.of("price", LongStream.generate(() -> -20_000).limit(96).toArray());
    RunRequest request = date.createRequest(objective, 60, false);

    date.cluster.openRun(request.withGateClosure(request.startAtMillis() + 20_000), 0);
    date.simulation.getEvents().runFor(20 * SECOND);
    date.submitPlans(IntStream.of(0), homes::get);
    date.cluster.awaitFinalRuns();

    assertThat(date.countWaitingAgents()).isEqualTo(expectedWaitingCount);
  }

  /** Home 0 never submits, and 40 adjacent homes use 1 kW more than they have declared. */
  @Test
  void isCountedIfItsLoadExceedsItsProfiles() {
    assertThat(listWaitingAfterRise(IntStream.rangeClosed(1, RESERVE_SIZE))).isEmpty();
  }

  /** As above, but exactly the homes of the sample use more, and no home can move. */
  @Test
  @ExpectedToFail(
      value = "round 0 is below every true selection, so the gate's update is reverted",
      withExceptions = AssertionError.class)
  void isCountedIfItIsNotRepresentative() {
    assertThat(
            listWaitingAfterRise(
                sortByReserveRank(120).limit(RESERVE_SIZE).mapToInt(Integer::intValue)))
        .isEmpty();
  }

  /** Returns the punctual homes that wait in the result. */
  private static List<Integer> listWaitingAfterRise(IntStream raisedAgents) {
    List<PlanSet> homes =
        WorkloadRun.generateHomes(120).stream()
            .map(plans -> SimulatedDate.createPlans(plans.getWatts(0)))
            .toList();
    var date = SimulatedDate.createEnrolled(homes, 1);
    date.raisePlans(raisedAgents, 1000);
    executeRunWithGate(date);
    return date.streamWaitingAgents().filter(agent -> agent > 0).boxed().toList();
  }

  /** The run starts at once, so the first statements are about the delivery day only. */
  @Test
  void isDrawnAmongPlansOfOneLength() {
    List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(150));
    for (int agent = 0; agent < homes.size(); agent++) {
      PlanSet plans = homes.get(agent);
      int slotCount = agent % 3 == 1 ? 96 : 144;
      homes.set(agent, plans.withWatts(index -> Arrays.copyOf(plans.getWatts(index), slotCount)));
    }
    var date = SimulatedDate.createEnrolled(homes, 1);
    date.simulation.getEvents().runFor(5 * SECOND);
    RunRequest request =
        date.cluster
            .createRequest(
                TreeSettings.create(12, 512, 32, 1),
                SearchSettings.create(SimulatedDate.PEAK),
                0,
                60 * SECOND,
                false)
            .withLookahead(48, SimulatedDate.PEAK);
    date.cluster.openRun(request.withGateClosure(request.startAtMillis() + 25_000), 0);
    date.simulation.getEvents().runFor(15 * SECOND);
    date.submitPlans(IntStream.of(0), homes::get);

    date.cluster.awaitFinalRuns();

    assertThat(date.cluster.getLatestRun().getRounds().get(0).round().standardProfileCount())
        .isEqualTo(1 + RESERVE_SIZE);
    assertThat(date.getStatus().joinedCount()).isEqualTo(150);
  }

  @ParameterizedTest
  @CsvSource({"150, 1, 30, true", "150, 0, 30, false", "150, 1, 0, false", "80, 1, 30, false"})
  void needsAnAbsentHomeALaterGateAndTwiceItsSize(
      int homeCount, int lateCount, int gateSeconds, boolean hasReserve) {
    var date = new SimulatedDate(WorkloadRun.generateHomes(homeCount), lateCount);

    startRun(date, gateSeconds);

    assertThat(date.cluster.getLatestRun().getRounds().get(0).round().standardProfileCount())
        .isEqualTo(lateCount + (hasReserve ? RESERVE_SIZE : 0));
  }

  /**
   * With a new draw on each date, as many dates as homes would give every constant default plan.
   */
  @Test
  void isAFixedSampleOfTheRoster() {
    var date = new SimulatedDate(WorkloadRun.generateHomes(150), 1);

    startRun(date, 30);

    assertThat(streamOmittedAgents(date, 150))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(Stream.of(0), sortByReserveRank(150).limit(RESERVE_SIZE)).toList());
  }

  private static IntStream streamOmittedAgents(SimulatedDate date, int homeCount) {
    return IntStream.range(0, homeCount)
        .filter(agent -> !date.cluster.getLatestRun().getToken(agent).isJoined());
  }

  /**
   * Returns the homes from 1 on, by the fraction of their number over the golden ratio, plus 0.5.
   */
  private static Stream<Integer> sortByReserveRank(int homeCount) {
    return IntStream.range(1, homeCount)
        .boxed()
        .sorted(Comparator.comparingDouble(agent -> (agent * (Math.sqrt(5) - 1) / 2 + 0.5) % 1));
  }

  /** Their connections stay open, and no roll call has a reason to poll them. */
  @Test
  void homesThatLosePowerAfterRoundZeroPostponeTheGate() {
    var date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(150), 1);
    startRun(date, 30);
    date.simulation.getEvents().runFor(5 * SECOND);
    date.simulation.getHosts().subList(100, 130).forEach(host -> host.crashFor(50 * SECOND));

    date.simulation.getEvents().runFor(49 * SECOND);
    assertThat(date.cluster.getLatestRun().getRounds()).hasSize(1);

    date.waitUntil(() -> date.cluster.getLatestRun().getRounds().size() > 1);
  }

  /** The mutation shifts the second date's reserve by one home. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedDateHasTheSameRoundZero(boolean isMutated) {
    var date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(100), 1);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    executeRunWithGate(date);
    int reservedAgent = sortByReserveRank(100).findFirst().orElseThrow();
    date.simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            return isMutated
                    && message instanceof Message.MemberAnswer answer
                    && answer.member().agent() == reservedAgent
                ? (Message) RecordField.replaceField(answer, ".update.anonymousParts", 0)
                : message;
          }
        });
    date.advanceDate();
    executeRunWithGate(date);

    if (isMutated) {
      assertThatThrownBy(audit::verifyRepeatedDates)
          .hasMessageContaining("leave the load of agents");
    } else {
      audit.verifyRepeatedDates();
    }
    assertThat(date.cluster.getLatestRun().getRounds().get(0).round().standardProfileCount())
        .isGreaterThan(RESERVE_SIZE);
  }

  private static void executeRunWithGate(SimulatedDate date) {
    RunRequest request = date.createRequest(PEAK, 40, false);
    date.executeRun(request.withGateClosure(request.startAtMillis() + 15_000));
  }

  /** Returns a second after round 0. */
  private static void startRun(SimulatedDate date, int gateSeconds) {
    RunRequest request = date.createRequest(PEAK, 150, false);
    date.cluster.openRun(request.withGateClosure(request.startAtMillis() + 1000L * gateSeconds), 0);
    date.waitUntil(
        () ->
            !date.cluster.getRounds().getRuns().isEmpty()
                && !date.cluster.getLatestRun().getRounds().isEmpty());
    date.simulation.getEvents().runFor(SECOND);
  }
}
