package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.WorkloadRun.START_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** Faults around round 0 keep no home out, and distort neither the baseline nor a preference. */
@Execution(ExecutionMode.CONCURRENT)
class JoinFaultTest {
  private static final int AGENT_COUNT = 4000;

  private final List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(AGENT_COUNT));

  /** Round 0 waits for the shorter pauses. After the longer ones, the homes join late. */
  @ParameterizedTest
  @CsvSource({"1, 3", "4, 3", "1, 20", "4, 20"})
  void admitsInflexibleHomesThatArePausedAtTheStart(int pausedHostCount, int delaySeconds) {
    // Nine homes in ten cannot move, so a profile that is flatter than their load excludes them.
    for (int agent = 0; agent < AGENT_COUNT; agent++) {
      if (agent % 10 != 0) {
        homes.set(agent, new PlanSet(new int[][] {homes.get(agent).getWatts(0)}, new long[1], 0));
      }
    }
    WorkloadRun run = new WorkloadRun(homes, 4, agent -> 1);
    for (SimulatedHost host : run.simulation.getHosts().subList(0, pausedHostCount)) {
      host.pauseFor(START_NANOS + delaySeconds * SECOND);
    }

    RunTruth truth = run.executeRun(0);

    assertThat(truth.getLatestRound().standardProfileCount()).isZero();
    assertBaseline(run, truth);
  }

  @Test
  void admitsHomesThatSubmitAfterTheStart() {
    RunTruth truth = new WorkloadRun(homes, 4, agent -> agent < 400 ? 0.9 : 1).executeRun(400);

    assertThat(truth.getRounds().get(0).round().standardProfileCount()).isEqualTo(400);
    assertThat(IntStream.range(0, 400)).allMatch(agent -> !truth.isWaiting(agent));
  }

  @ParameterizedTest
  @CsvSource({"25, 25", "32, 0"})
  void countsLateHomesOnlyIfTheyHideEachOther(int lateCount, int expectedWaitingCount) {
    WorkloadRun run = new WorkloadRun(homes, 4, agent -> 1);

    RunTruth truth = run.executeRun(lateCount);

    assertThat(truth.getLatestRound().standardProfileCount()).isEqualTo(expectedWaitingCount);
    assertThat(
            run.simulation
                .getLog()
                .getCommittedState()
                .getAttendance(truth.getId())
                .countAgents(AgentStatus.WAITING))
        .isEqualTo(expectedWaitingCount);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void keepsTheBaselineIfTheRootFailsDuringJoining(boolean restarts, boolean areMasksReleased) {
    int[] unwillingAgents =
        IntStream.range(0, AGENT_COUNT).filter(agent -> agent % 4 == 0).toArray();
    for (int agent : unwillingAgents) {
      PlanSet home = homes.get(agent);
      homes.set(agent, WorkloadRun.replaceWatts(home, home::getWatts, Optional.of(1.0)));
    }
    WorkloadRun run = new WorkloadRun(homes, 8, agent -> 1);
    Class<?> stepType = areMasksReleased ? RoleTask.Decide.class : Message.RelayReply.class;
    AtomicBoolean hasFailed = new AtomicBoolean();
    StepObserver steps = new StepObserver();
    steps.addTrigger(
        1,
        step -> step.poll().kind() == IterationKind.UPDATE && step.type() == stepType,
        step -> {
          hasFailed.set(true);
          Machine host =
              run.simulation.getMachine(run.simulation.getShape().getHost(step.getRoot()));
          if (restarts) {
            host.killFor(SECOND);
          } else {
            host.pauseFor(6 * SECOND);
          }
        });
    run.simulation.addObserver(steps);

    RunTruth truth = run.executeRun(0);

    assertThat(hasFailed).isTrue();
    assertThat(truth.getLatestRound().standardProfileCount()).isZero();
    assertBaseline(run, truth);
    for (RunTruth.CommittedRound round : truth.getRounds()) {
      for (int agent : unwillingAgents) {
        assertThat(homes.get(agent).getLocalCost(Math.max(0, round.planIndexes()[agent]))).isZero();
      }
    }
  }

  private static void assertBaseline(WorkloadRun run, RunTruth truth) {
    assertThat(Aggregate.getPeakWatts(truth.getRounds().get(0).round().total()))
        .isCloseTo(run.computeDefaultPeakWatts(), withinPercentage(3));
  }
}
