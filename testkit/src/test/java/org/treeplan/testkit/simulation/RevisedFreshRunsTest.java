package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.simulation.check.RunTruth;

/** What the operator computes from fresh runs, between which the homes revise only the evening. */
class RevisedFreshRunsTest {
  private static final int MIN_MOVERS = 8;
  private static final int HOME_COUNT = 2 * MIN_MOVERS + 2;
  private static final int RUN_COUNT = 24;
  private static final int FIRST_REVISED_SLOT = 72;
  private static final int UNREVISED_SLOT = 10;
  private static final int SOLVER_ITERATION_COUNT = 5000;

  /** The loads of {@code agents} in {@link #UNREVISED_SLOT} sum to {@code sumWatts}. */
  private record Equation(int[] agents, long sumWatts) {}

  @Test
  void doNotGiveAnUnrevisedSlotOfAnyHome() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
                IntStream.range(0, HOME_COUNT).mapToObj(agent -> createPlans(agent, 0)).toList())
            .withMinMovers(MIN_MOVERS);
    List<Equation> equations = new ArrayList<>();
    for (int run = 0; run < RUN_COUNT; run++) {
      int version = run;
      date.submitPlans(IntStream.range(0, HOME_COUNT), agent -> createPlans(agent, version));
      date.cluster.openRun(date.createFreshRequest(PEAK, 10, true), 0);
      date.simulation.getEvents().runFor(21 * SECOND);
      if (!date.cluster.getLatestRun().getRounds().isEmpty()) {
        equations.add(createEquation(date.cluster.getLatestRun()));
      }
    }

    double[] estimate = solveEquations(equations);

    assertThat(IntStream.range(0, HOME_COUNT))
        .as("agents whose load in slot %d is recovered to the watt", UNREVISED_SLOT)
        .filteredOn(
            agent ->
                Math.round(estimate[agent]) == date.getPlans(agent).getWatts(0)[UNREVISED_SLOT])
        .isEmpty();
  }

  /** Subtracts the standard profiles, which the operator knows, from the latest total. */
  private static Equation createEquation(RunTruth run) {
    int roundNumber = run.getLatestRound().number();
    long profileWatts =
        IntStream.range(0, HOME_COUNT)
            .filter(agent -> !run.getToken(agent).isJoined())
            .mapToLong(agent -> run.getWatts(roundNumber, agent)[UNREVISED_SLOT])
            .sum();
    return new Equation(
        IntStream.range(0, HOME_COUNT).filter(agent -> run.getToken(agent).isJoined()).toArray(),
        run.getLatestRound().total()[UNREVISED_SLOT] - profileWatts);
  }

  /** Returns the minimum-norm solution, by the Kaczmarz method. */
  private static double[] solveEquations(List<Equation> equations) {
    double[] estimate = new double[HOME_COUNT];
    for (int iteration = 0; iteration < SOLVER_ITERATION_COUNT; iteration++) {
      for (Equation equation : equations) {
        double residual =
            equation.sumWatts()
                - Arrays.stream(equation.agents()).mapToDouble(agent -> estimate[agent]).sum();
        for (int agent : equation.agents()) {
          estimate[agent] += residual / equation.agents().length;
        }
      }
    }
    return estimate;
  }

  /** Each {@code version} redistributes the evening, and shifts the slot sum by at most 24 W. */
  private static PlanSet createPlans(int agent, int version) {
    int[] watts = new SplittableRandom(agent).ints(SLOT_COUNT, 300, 3000).toArray();
    SplittableRandom random = new SplittableRandom(~(version * HOME_COUNT + agent));
    for (int slot = FIRST_REVISED_SLOT; slot < SLOT_COUNT; slot += 2) {
      int changeWatts = random.nextInt(-100, 101);
      watts[slot] += changeWatts;
      watts[slot + 1] -= changeWatts;
    }
    watts[SLOT_COUNT - 1] += random.nextInt(-24, 25);
    return SimulatedDate.createPlans(watts);
  }
}
