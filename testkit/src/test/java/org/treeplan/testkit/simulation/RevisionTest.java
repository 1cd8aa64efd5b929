package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.Admission;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;

/** Most tests revise the plans of {@code min_movers} homes, the smallest batch. */
class RevisionTest {
  private static final int GROUP_SIZE = 8;
  private static final int AGENT = 7;

  private final TestRun run = TestRun.createForHomes(1).openRun();

  @Test
  void aRunWithAFixedStartCountsARevisionFromJustBeforeIt() {
    run.runForSeconds(18);
    // The plan store deletes a replaced version that no reply has named.
    run.getHost(AGENT).getDisk().dropVersions(1);

    assertThat(revisePlans(1)).isEqualTo(Admission.AT_START);
    run.waitUntil(() -> !run.getTruth().getRounds().isEmpty());
    assertThat(run.getTruth().getWatts(0, AGENT)).containsOnly(1);
    assertThat(revisePlans(1)).isEqualTo(Admission.COUNTED);
  }

  @Test
  void admitsARevisionThatArrivesWhileTheJoinIsInFlight() {
    BitSet joinedAgents = new BitSet();
    run.simulation.addObserver(
        new Observer() {
          private long joinIteration;

          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.HostPoll poll
                && poll.poll().kind() == IterationKind.JOIN) {
              joinIteration = poll.poll().iteration();
            } else if (from >= 0 && message instanceof Message.MemberAnswer answer) {
              if (answer.iteration() == joinIteration) {
                joinedAgents.set(from);
              }
            }
          }
        });
    run.waitUntil(() -> joinedAgents.nextClearBit(AGENT) >= AGENT + GROUP_SIZE);

    assertThat(revisePlans(1)).isEqualTo(Admission.IF_COST_ALLOWS);
    run.waitUntil(run.getTruth()::isFinal);
    assertThat(run.getTruth().getWatts(0, AGENT)).isNotEqualTo(run.getCountedWatts(AGENT));
    assertThat(run.getCountedWatts(AGENT)).containsOnly(1);
  }

  @Test
  @ExpectedToFail(
      value = "a few homes keep their shifts, and a total without the others' would reveal them",
      withExceptions = AssertionError.class)
  void admitsTheRevisionsOfAllHomesDuringTheSearch() {
    assertThat(countAdmittedAfterAllRevise()).isEqualTo(TestRun.AGENT_COUNT);
  }

  /** No home is counted at its new plan unless the batch is committed. */
  @Test
  void admitsMostRevisionsIfAllHomesReviseDuringTheSearch() {
    assertThat(countAdmittedAfterAllRevise()).isGreaterThan(TestRun.AGENT_COUNT / 2);
  }

  private long countAdmittedAfterAllRevise() {
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    for (int agent = 0; agent < TestRun.AGENT_COUNT; agent++) {
      run.submitConstantPlan(agent, 1);
    }
    run.waitUntil(run.getTruth()::isFinal);
    return IntStream.range(0, TestRun.AGENT_COUNT)
        .filter(agent -> Arrays.stream(run.getCountedWatts(agent)).allMatch(watts -> watts == 1))
        .count();
  }

  @Test
  void opensTheRevisionOfAHomeThatIsAlwaysSlow() {
    run.simulation.getAgentFaults().setPermanentDelay(AGENT, 5 * SECOND);
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    assertThat(revisePlans(-20_000)).isEqualTo(Admission.IF_COST_ALLOWS);
    run.waitUntil(run.getTruth()::isFinal);
    assertThat(run.getCountedWatts(AGENT)).containsOnly(-20_000);
  }

  @Test
  void neverOpensALoneRevisionButInstructsItsHomeFromIt() {
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    List<int[]> batches = BatchRecorder.attachTo(run.simulation);
    run.submitConstantPlan(AGENT, 1);

    run.cluster.awaitFinalRuns();

    assertThat(batches).isEmpty();
    assertThat(run.getCountedWatts(AGENT)).isEqualTo(run.getTruth().getWatts(0, AGENT));
    assertThat(
            run.getHost(AGENT)
                .findInstruction(
                    run.simulation.getPopulation().getIdentity(AGENT), run.request.date())
                .orElseThrow()
                .plan()
                .watts())
        .containsOnly(1);
  }

  @Test
  void promisesNoAdmissionOfACostlyRevisionOrAfterTheFinalRound() {
    run.runForSeconds(50);
    assertThat(revisePlans(90_000)).isEqualTo(Admission.IF_COST_ALLOWS);
    run.waitUntil(run.getTruth()::isFinal);

    assertThat(run.getCountedWatts(AGENT)).doesNotContain(90_000);
    assertThat(revisePlans(1)).isEqualTo(Admission.NEXT_RUN);
    run.simulation.getReplicas().forEach(replica -> replica.crashFor(60 * SECOND));
    assertThat(revisePlans(2)).isEqualTo(Admission.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotConfirmPlansThatAnUncommittedRevisionReplaces(boolean restartsHost) {
    revisePlans(1);
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    List<int[]> batches = BatchRecorder.attachTo(run.simulation);
    // While plans keep arriving, the reserve defers the round that counts a revision.
    for (int agent = 100; agent < 130; agent++) {
      run.submitConstantPlan(agent, 1);
      run.runForSeconds(1);
    }
    batches.clear();
    // A revision that lowers the cost is never subtracted again.
    revisePlans(-1000);
    if (restartsHost) {
      run.getHost(AGENT).crashFor(SECOND / 2);
    }
    run.waitUntil(() -> batches.stream().anyMatch(batch -> Arrays.binarySearch(batch, AGENT) >= 0));
    assertThat(run.getCountedWatts(AGENT)).containsOnly(1);

    Admission admission = revisePlans(1);
    run.getHost(AGENT).crashFor(120 * SECOND);
    run.waitUntil(run.getTruth()::isFinal);

    assertThat(run.getCountedWatts(AGENT)).containsOnly(-1000);
    assertThat(admission).isEqualTo(Admission.IF_COST_ALLOWS);
  }

  private Admission revisePlans(int watts) {
    IntStream.range(1, GROUP_SIZE).forEach(offset -> run.submitConstantPlan(AGENT + offset, watts));
    PlanSet plans = run.submitConstantPlan(AGENT, watts);
    var admission = run.getHost(AGENT).getNode().checkAdmission(AGENT, run.request.date(), plans);
    run.waitUntil(admission::isDone);
    return admission.join();
  }
}
