package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.AgentFaultTable.PERMANENT_NANOS;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.Admission;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.RoundReader;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunPhase;

/** What a host concludes from the runs that its disk has or lacks. */
class HostHistoryTest {
  private static final int AGENT = 7;
  private static final int CAR_WATTS = 4000;

  private final TestRun run = new TestRun(1, 4, false);

  @Test
  void membersWaitForTheResultThatTheyHaveMissed() {
    run.openRun();
    int[][] watts = new int[3][96];
    watts[0][72] = CAR_WATTS;
    watts[1][2] = CAR_WATTS;
    watts[2][84] = CAR_WATTS;
    IntStream.range(0, TestRun.AGENT_COUNT)
        .forEach(
            agent ->
                run.simulation.submitPlans(
                    agent, run.request.date(), new PlanSet(watts, new long[3], 0)));
    run.cluster.awaitFinalRuns();
    run.getHost(AGENT).crashFor(SECOND);
    run.getHost(AGENT).getDisk().dropVersions(0);
    run.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                Math.max(from, to) == run.getHost(AGENT).getPeer()
                    && LedgerTraffic.findRequest(message).orElse(null) instanceof Query.GetTokens,
            60 * SECOND);

    run.cluster.openRun(
        run.createRequest(false).withAmendment(Amendment.REQUESTED).withFrozenSlotCount(4), 0);
    run.cluster.awaitFinalRuns();

    assertThat(
            run.getHost(AGENT)
                .streamAgents()
                .map(agent -> Arrays.stream(run.getCountedWatts(agent)).sum()))
        .containsOnly(CAR_WATTS);
  }

  @Test
  void aStaleRunListDeletesNoRun() {
    run.openRun().cluster.awaitFinalRuns();
    run.runForSeconds(5);
    KnownRound first = getRoundInForce();
    run.cluster.openRun(run.createRequest(true).withAmendment(Amendment.REQUESTED), 0);
    run.cluster.awaitFinalRuns();
    run.runForSeconds(5);

    injectRunList(
        List.of(
            new Message.RunSummary(
                first.run(),
                first.runId(),
                RunPhase.FINAL,
                TestRun.AGENT_COUNT,
                false,
                true,
                first.findRoundNumber(AGENT))));

    for (int step = 0; step < 500; step++) {
      run.simulation.getEvents().runFor(SECOND / 100);
      assertThat(getRoundInForce().runId()).isEqualTo(run.getTruth().getId());
    }
  }

  @Test
  void aConnectedHostStopsFollowingARunThatTheLedgerHasLost() {
    run.openRun().cluster.awaitFinalRuns();
    run.runForSeconds(5);
    KnownRound result = getRoundInForce();
    var lost =
        new KnownRound(
            result.run() + 1,
            "lost",
            result.openedAtMillis(),
            result.request(),
            result.confirmation(),
            result.totalWatts(),
            result.agents(),
            result.tokens(),
            new long[0],
            new BitSet());
    run.getHost(AGENT)
        .getDisk()
        .updateRounds(run.request.date(), known -> new KnownRounds(List.of(lost, result)));
    assertThat(getRoundInForce().runId()).isEqualTo("lost");

    // The last list before a restore has both runs.
    injectRunList(
        Stream.of(result, lost)
            .map(
                round ->
                    new Message.RunSummary(
                        round.run(),
                        round.runId(),
                        RunPhase.FINAL,
                        TestRun.AGENT_COUNT,
                        false,
                        true,
                        Optional.of(0)))
            .toList());
    run.runForSeconds(120);

    assertThat(getRoundInForce().runId()).isEqualTo(result.runId());
  }

  @Test
  void aHostLearnsAFinalRoundThatIsNoLongerListed() {
    run.openRun().runForSeconds(80);
    assertThat(getRoundInForce().isFinal()).isFalse();
    long endMillis = run.request.dayStartMillis() + Duration.ofHours(26).toMillis();
    int seconds = (int) ((endMillis - run.simulation.getWallClockMillis()) / 1000);
    run.simulation.getHosts().forEach(host -> host.crashFor(seconds * SECOND));
    run.waitUntil(run.getTruth()::isFinal);
    run.simulation.getReplicas().forEach(replica -> replica.crashFor((seconds - 300) * SECOND));

    run.runForSeconds(seconds + 60);

    assertThat(getRoundInForce().isFinal()).isTrue();
  }

  @Test
  void theBackupYieldsToALaterRequest() {
    run.getHost(AGENT).getDisk().setRequestNumber(2);
    run.openRun().cluster.awaitFinalRuns();
    run.getHost(AGENT).crashFor(SECOND);
    run.getHost(AGENT).getDisk().dropVersions(1);

    run.submitConstantPlan(AGENT, 1);
    run.getHost(AGENT).getDisk().setRequestNumber(3);
    run.runForSeconds(10);

    assertThat(
            run.getHost(AGENT).getDisk().getRounds(run.request.date()).getHistory(AGENT).backups())
        .isNotEmpty();
    assertThat(getInstructedWatts(AGENT)).containsOnly(1);
  }

  @Test
  void anAmendmentIgnoresThePlansOfAnOldDisk() {
    run.getHost(AGENT).getDisk().setRequestNumber(2);
    run.openRun().cluster.awaitFinalRuns();
    int[] countedWatts = run.getCountedWatts(AGENT);
    run.getHost(AGENT).crashFor(SECOND);
    run.getHost(AGENT).getDisk().dropVersions(0);
    run.submitConstantPlan(AGENT, 1);
    run.getHost(AGENT).getDisk().setRequestNumber(1);
    run.runForSeconds(10);
    assertThat(getInstructedWatts(AGENT)).isEqualTo(countedWatts);
    int[] otherAgents =
        IntStream.range(0, TestRun.AGENT_COUNT)
            .filter(agent -> !run.getHost(agent).equals(run.getHost(AGENT)))
            .toArray();
    Arrays.stream(otherAgents).forEach(agent -> run.submitConstantPlan(agent, agent + 2));

    run.cluster.openRun(run.createRequest(true).withAmendment(Amendment.REQUESTED), 0);
    // The checks of awaitFinalRuns take the disk's plans for the home's latest.
    run.waitUntil(() -> run.cluster.getRounds().getRuns().size() == 2 && run.getTruth().isFinal());
    run.runForSeconds(5);

    assertThat(run.getCountedWatts(otherAgents[0])).containsOnly(otherAgents[0] + 2);
    PlanSet plans = run.simulation.getPopulation().generatePlans(AGENT, 0);
    assertThat(IntStream.range(0, plans.getPlanCount()).mapToObj(plans::getWatts))
        .contains(run.getCountedWatts(AGENT));
    assertThat(getInstructedWatts(AGENT)).isEqualTo(run.getCountedWatts(AGENT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCountedDefaultPlanReplacesAnEarlierRevisionOnAnOldDisk(int amendmentCount) {
    run.getHost(AGENT).getDisk().setRequestNumber(2);
    run.openRun();
    IntStream.range(0, TestRun.AGENT_COUNT).forEach(agent -> run.submitConstantPlan(agent, 900));
    run.cluster.awaitFinalRuns();

    IntStream.range(0, TestRun.AGENT_COUNT)
        .forEach(agent -> run.submitConstantPlan(agent, agent + 2));
    for (int count = 0; count < amendmentCount; count++) {
      run.runForSeconds(5);
      run.cluster.openRun(run.createRequest(true).withAmendment(Amendment.REQUESTED), 0);
      run.cluster.awaitFinalRuns();
    }

    run.getHost(AGENT).crashFor(SECOND);
    run.getHost(AGENT).getDisk().dropVersions(1);
    run.submitConstantPlan(AGENT, 1);
    run.getHost(AGENT).getDisk().setRequestNumber(1);
    run.runForSeconds(10);

    assertThat(getInstructedWatts(AGENT)).containsOnly(AGENT + 2);
  }

  @Test
  void aPunctualHomeIsReportedAsWaitingIfTheOthersFail() {
    TestRun homes = TestRun.createForHomes(1).openRun();
    PlanSet plans = homes.submitConstantPlan(AGENT, 500);
    homes.runForSeconds(5);
    assertThat(checkAdmission(homes, AGENT, plans)).isEqualTo(Admission.AT_START);

    IntStream.range(0, TestRun.AGENT_COUNT)
        .filter(agent -> agent != AGENT)
        .forEach(agent -> homes.getHost(agent).crashFor(PERMANENT_NANOS));
    homes.runForSeconds(130);

    assertThat(checkAdmission(homes, AGENT, plans)).isEqualTo(Admission.NEXT_RUN);
    Instruction instruction = getInstruction(homes, AGENT);
    assertThat(instruction.isWaiting()).isTrue();
    assertThat(instruction.countedAs()).isEqualTo(Selection.Kind.STANDARD_PROFILE);
  }

  @Test
  void theReceiptTellsWhetherPlansCameBeforeTheGate() {
    run.cluster.openRunWithPlans(run.request.withGateClosure(run.request.startAtMillis() + 30_000));
    run.simulation.startMachines();
    run.runForSeconds(10);
    assertThat(checkAdmission(run, AGENT, run.submitConstantPlan(AGENT, 1)))
        .isEqualTo(Admission.AT_START);
    run.runForSeconds(25);

    List<PlanSet> early =
        IntStream.range(0, 20)
            .mapToObj(agent -> run.submitConstantPlan(agent, 200 + agent))
            .toList();
    assertThat(checkAdmission(run, AGENT, early.get(AGENT))).isEqualTo(Admission.BEFORE_GATE);
    run.runForSeconds(25);
    PlanSet late = run.submitConstantPlan(100, 1);
    assertThat(checkAdmission(run, 100, late)).isEqualTo(Admission.IF_COST_ALLOWS);
    run.cluster.awaitFinalRuns();

    assertThat(checkAdmission(run, AGENT, early.get(AGENT))).isEqualTo(Admission.COUNTED);
    assertThat(checkAdmission(run, 100, late)).isEqualTo(Admission.NEXT_RUN);
  }

  @Test
  void anAmendmentPromisesNoAdmissionAtItsStart() {
    run.openRun().cluster.awaitFinalRuns();
    run.cluster.openRun(run.createRequest(true).withAmendment(Amendment.REQUESTED), 0);
    run.waitUntil(() -> run.cluster.getRounds().getRuns().size() == 2);

    assertThat(checkAdmission(run, AGENT, run.submitConstantPlan(AGENT, 1)))
        .isEqualTo(Admission.BEFORE_GATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aHomeThatLosesAnswersAtTheStartIsCountedAsItsReceiptSays(int delaySeconds) {
    TestRun homes = TestRun.createForHomes(1).openRun();
    PlanSet plans = homes.submitConstantPlan(AGENT, 500);
    homes.runForSeconds(5);
    assertThat(checkAdmission(homes, AGENT, plans)).isEqualTo(Admission.AT_START);
    homes
        .simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                from == homes.getHost(AGENT).getPeer() && message instanceof Message.MemberAnswer,
            (homes.request.startAtMillis() - homes.simulation.getWallClockMillis()) * SECOND / 1000
                + delaySeconds * SECOND);
    homes.cluster.awaitFinalRuns();
    assertThat(checkAdmission(homes, AGENT, plans)).isEqualTo(Admission.COUNTED);
  }

  @Test
  void aRevisedCandidateStaysCountedWhenTheEarlierPlansAreSubmittedAgain() {
    run.openRun();
    PlanSet first = submitCarPlans(72);
    run.waitUntil(() -> !run.getTruth().getRounds().isEmpty());
    run.cluster.awaitFinalRuns();
    PlanSet revised = submitCarPlans(72, 10, 20, 30, 40, 50, 60);
    run.cluster.openRun(run.createRequest(true).withAmendment(Amendment.REQUESTED), 0);
    run.cluster.awaitFinalRuns();
    run.runForSeconds(5);
    KnownRound round = getRoundInForce();
    int agent =
        run.getHost(AGENT)
            .streamAgents()
            .filter(number -> run.getCountedWatts(number)[72] == 0)
            .findFirst()
            .orElseThrow();
    for (List<PlanSet> versions : List.of(List.of(revised, first), List.of(first, revised))) {
      var reader = new RoundReader(round, KnownRounds.NONE, (number, date) -> versions);
      assertThat(reader.hasLostPlan(run.simulation.getPopulation().getIdentity(agent))).isFalse();
    }
    assertThat(checkAdmission(run, agent, revised)).isEqualTo(Admission.COUNTED);
  }

  @Test
  void homesNameTheEarlierRoundThatTheyFollowIfAllReplicasFail() {
    run.cluster.openRunWithPlans(run.request);
    run.simulation.startMachines();
    run.simulation
        .getEvents()
        .runUntil(
            () ->
                !run.cluster.getRounds().getRuns().isEmpty()
                    && run.getTruth().getRounds().size() > 1,
            100 * SECOND);
    if (run.getTruth().getRounds().size() < 2) {
      throw new IllegalStateException("no move was committed within 100 s");
    }

    run.simulation.getReplicas().forEach(replica -> replica.crashFor(PERMANENT_NANOS));
    run.runForSeconds(120);

    KnownRound known = getRoundInForce();
    assertThat(known.isFinal()).isFalse();
    for (int agent : run.getHost(AGENT).streamAgents().toArray()) {
      assertThat(getInstructedWatts(agent))
          .isEqualTo(run.getTruth().getWatts(known.findRoundNumber(agent).orElseThrow(), agent));
    }
  }

  private int[] getInstructedWatts(int agent) {
    return getInstruction(run, agent).plan().watts();
  }

  private static Instruction getInstruction(TestRun run, int agent) {
    return run.getHost(agent)
        .findInstruction(run.simulation.getPopulation().getIdentity(agent), run.request.date())
        .orElseThrow();
  }

  private PlanSet submitCarPlans(int... slots) {
    int[][] watts = new int[slots.length][96];
    for (int index = 0; index < slots.length; index++) {
      watts[index][slots[index]] = CAR_WATTS;
    }
    var plans = new PlanSet(watts, new long[slots.length], 0);
    IntStream.range(0, TestRun.AGENT_COUNT)
        .forEach(agent -> run.simulation.submitPlans(agent, run.request.date(), plans));
    return plans;
  }

  private static Admission checkAdmission(TestRun run, int agent, PlanSet plans) {
    var admission = run.getHost(agent).getNode().checkAdmission(agent, run.request.date(), plans);
    run.waitUntil(admission::isDone);
    return admission.join();
  }

  /** The host accepts the list only from the replica that is its gateway. */
  private void injectRunList(List<Message.RunSummary> runs) {
    var list = new Message.RunList(runs, runs.size(), run.simulation.getWallClockMillis(), 0, 0, 4);
    run.simulation
        .getReplicas()
        .forEach(
            replica ->
                run.simulation
                    .getNetwork()
                    .injectMessage(replica.getPeer(), run.getHost(AGENT).getPeer(), list));
  }

  private KnownRound getRoundInForce() {
    return run.getHost(AGENT)
        .getDisk()
        .getRounds(run.request.date())
        .findInForce(run.simulation.getWallClockMillis())
        .orElseThrow();
  }
}
