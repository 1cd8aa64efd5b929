package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

/** Sweeps of two slots, of which the first has the peak and the higher price. */
class AnnealerTest {
  private static final int COHORT_COUNT = 12;
  private static final int AGENT_COUNT = 512 * COHORT_COUNT;
  private static final int PEAK_WATTS = 40_000_000;
  private static final int LARGE_SHIFT_WATTS = 100_000;

  private final SearchProblem problem =
      new SearchProblem(
          SearchSettings.create(Objective.of("peak")).withAgentCount(AGENT_COUNT),
          Grid.NONE,
          new int[] {AGENT_COUNT},
          new int[] {COHORT_COUNT},
          new int[] {32},
          false,
          0);
  private final Annealer annealer =
      new Annealer(
          problem.zoneCohortCounts(),
          new PeakTerm(problem.getCostFunction()),
          new LocalCostPricer(problem, 0),
          new LogitPoint(new double[] {0.9, 0.1}, 0, 0.01));
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] total = createAggregate(PEAK_WATTS, 0);

  @BeforeEach
  void sweepUntilCold() {
    List<long[]> totals = List.of(total);
    annealer.startCooling(
        annealer.getPoint().prices(), totals, false, Progress.create(problem.computeCost(totals)));
    annealer.startSweep(/* awaitsSlowHomes= */ false);
    recordSweep(LARGE_SHIFT_WATTS);
    assertThat(annealer.isCold()).isFalse();
    recordSweep(0);
    assertThat(annealer.isCold()).isTrue();
  }

  /** Otherwise the root approves every proposal, also those that overshoot. */
  @Test
  void staysColdAfterALargeResponseToALaterStep() {
    recordSweep(LARGE_SHIFT_WATTS);

    assertThat(annealer.isCold()).isTrue();
  }

  @Test
  void isNotColdAfterTheFirstSweepOfReturningHomes() {
    annealer.startSweep(/* awaitsSlowHomes= */ false);
    recordSweep(LARGE_SHIFT_WATTS);

    assertThat(annealer.isCold()).isFalse();
  }

  /** Each cohort moves about {@code shiftWatts} from the first slot to the second. */
  private void recordSweep(int shiftWatts) {
    List<IterationOutcome.Proposal> proposals = new ArrayList<>();
    for (int cohort = 0; cohort < COHORT_COUNT; cohort++) {
      int watts = shiftWatts + random.nextInt(-5_000, 5_000);
      BitSet cohorts = new BitSet();
      cohorts.set(cohort);
      long[] delta = createAggregate(-watts, watts);
      Aggregate.add(total, delta);
      proposals.add(new IterationOutcome.Proposal(0, delta, 100, cohorts));
    }
    annealer.recordOutcome(
        new IterationOutcome(
            List.of(total.clone()),
            proposals,
            AGENT_COUNT,
            100 * COHORT_COUNT,
            new long[1],
            AGENT_COUNT,
            0,
            0,
            false),
        PEAK_WATTS,
        UnaryOperator.identity());
  }

  private static long[] createAggregate(int... watts) {
    long[] aggregate = new long[Aggregate.getWidth(watts.length)];
    Aggregate.addPlan(aggregate, watts, 0, false, 1);
    return aggregate;
  }
}
