package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** A quarter of the homes answers after 0.5-6 s, and 100 homes submit just before the gate. */
class SlowHomeSearchTest {
  private static final int HOME_COUNT = 1000;
  private static final int LATE_COUNT = 100;

  private final SimulatedDate date =
      new SimulatedDate(
          1,
          WorkloadRun.generateHomes(HOME_COUNT),
          LATE_COUNT,
          new LinkModel(SECOND / 25, 100_000_000, 0));

  @BeforeEach
  void startRun() {
    SplittableRandom random = new SplittableRandom(1);
    for (int agent = 0; agent < HOME_COUNT; agent += 4) {
      date.simulation
          .getAgentFaults()
          .setPermanentDelay(agent, random.nextLong(SECOND / 2, 6 * SECOND));
    }
    RunRequest request = date.createRequest(SimulatedDate.PEAK, 300, false);
    date.cluster.openRun(request.withGateClosure(request.startAtMillis() + 30_000), 0);
    date.waitUntil(() -> !date.cluster.getRounds().getRuns().isEmpty() && countRounds() > 0);
    date.submitPlans(IntStream.range(0, LATE_COUNT), date::getPlans);
  }

  @Test
  void theFirstRoundOfTheSearchHasTheMovesOfTheSlowHomes() {
    date.waitUntil(() -> countRounds() > 1);

    assertThat(date.computeGap()).isLessThan(0.04);
  }

  @Test
  void aPausedRootIsAwaitedBecauseItsSuccessorWouldRepeatTheUpdate() {
    int epoch = date.getStatus().epoch();
    StepObserver steps = new StepObserver();
    date.simulation.addObserver(steps);
    steps.addTrigger(
        1,
        step -> step.poll().kind() == IterationKind.MOVE && step.isRootChild(),
        step ->
            date.simulation
                .getEvents()
                .schedule(
                    SECOND / 2,
                    () -> date.simulation.getAgentFaults().pauseAgent(step.getRoot(), 5 * SECOND)));

    date.waitUntil(() -> countRounds() > 1);

    assertThat(steps.getPendingTriggerCount()).isZero();
    assertThat(date.getStatus().epoch()).isEqualTo(epoch);
  }

  private int countRounds() {
    return date.cluster.getLatestRun().getRounds().size();
  }
}
