package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.Admission;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;

/** Most tests revise the plans of {@code min_movers} homes, the smallest update. */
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
    assertThat(run.getTruth().getWatts(0, AGENT)).isEqualTo(createWatts(1));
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
                && poll.poll().kind() == IterationKind.UPDATE) {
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
    assertThat(run.getCountedWatts(AGENT)).isEqualTo(createWatts(1));
  }

  @Test
  void admitsTheRevisionsOfAllHomesDuringTheSearch() {
    assertThat(countAdmittedAfterAllRevise()).isEqualTo(TestRun.AGENT_COUNT);
  }

  private long countAdmittedAfterAllRevise() {
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    for (int agent = 0; agent < TestRun.AGENT_COUNT; agent++) {
      submitPlan(agent, 1);
    }
    run.waitUntil(run.getTruth()::isFinal);
    return IntStream.range(0, TestRun.AGENT_COUNT)
        .filter(agent -> Arrays.equals(run.getCountedWatts(agent), createWatts(1)))
        .count();
  }

  @Test
  void opensTheRevisionOfAHomeThatIsAlwaysSlow() {
    run.simulation.getAgentFaults().setPermanentDelay(AGENT, 5 * SECOND);
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    assertThat(revisePlans(-20_000)).isEqualTo(Admission.IF_COST_ALLOWS);
    run.waitUntil(run.getTruth()::isFinal);
    assertThat(run.getCountedWatts(AGENT)).isEqualTo(createWatts(-20_000));
  }

  @Test
  void neverOpensALoneRevisionButInstructsItsHomeFromIt() {
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    BitSet updatingAgents = recordUpdateReplies();
    submitPlan(AGENT, 1);
    run.cluster.awaitFinalRuns();

    assertThat(updatingAgents.stream()).isEmpty();
    assertThat(run.getTruth().isWaiting(AGENT)).isTrue();
    assertThat(run.getHost(AGENT).getFollowedWatts(AGENT, run.request.date()))
        .isEqualTo(createWatts(1));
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
    UpdateRecorder updates = UpdateRecorder.attachTo(run.simulation);
    revisePlans(-1000);
    if (restartsHost) {
      run.getHost(AGENT).crashFor(SECOND / 2);
    }
    run.waitUntil(
        () ->
            updates.listUpdates().stream()
                .flatMapToInt(Arrays::stream)
                .anyMatch(agent -> agent == AGENT));
    assertThat(run.getCountedWatts(AGENT)).isEqualTo(createWatts(1));

    Admission admission = revisePlans(1);
    run.getHost(AGENT).crashFor(120 * SECOND);
    run.waitUntil(run.getTruth()::isFinal);

    assertThat(run.getCountedWatts(AGENT)).isEqualTo(createWatts(-1000));
    assertThat(admission).isEqualTo(Admission.IF_COST_ALLOWS);
  }

  /** Returns the agents that reply to an update from now on. */
  private BitSet recordUpdateReplies() {
    BitSet agents = new BitSet();
    run.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.MemberAnswer answer
                && answer.status().canUpdate()
                && answer.reply().isPresent()) {
              agents.set(answer.member().agent());
            }
          }
        });
    return agents;
  }

  private PlanSet submitPlan(int agent, int watts) {
    PlanSet plans = SimulatedDate.createPlans(createWatts(watts));
    run.simulation.submitPlans(agent, run.request.date(), plans);
    return plans;
  }

  /** The first slot keeps these plans from being multiples of each other, which are not novel. */
  private static int[] createWatts(int watts) {
    int[] values = new int[SimulatedDate.SLOT_COUNT];
    Arrays.fill(values, watts);
    values[0] = 200;
    return values;
  }

  private Admission revisePlans(int watts) {
    IntStream.range(1, GROUP_SIZE).forEach(offset -> submitPlan(AGENT + offset, watts));
    PlanSet plans = submitPlan(AGENT, watts);
    var admission = run.getHost(AGENT).getNode().checkAdmission(AGENT, run.request.date(), plans);
    run.waitUntil(admission::isDone);
    return admission.join();
  }
}
