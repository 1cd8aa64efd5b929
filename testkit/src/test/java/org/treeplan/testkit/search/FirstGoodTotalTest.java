package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.SlowHomeRule;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;

/** The iterations and polls of an annealing until its gap to an outside bound is 1%. */
class FirstGoodTotalTest {
  private static final int COPY_COUNT = 48;
  private static final int SEED_COUNT = 3;
  private static final List<PlanSet> HOMES =
      IntStream.range(0, 2048).mapToObj(index -> HomeGenerator.generateHome(9, index)).toList();
  private static final double BOUND_WATTS =
      PeakBound.computeBound(HOMES.stream().map(Workload::listWatts).toList());
  private static final double TARGET_WATTS =
      COPY_COUNT
          * (BOUND_WATTS + 0.01 * (SearchCommand.computeDefaultPeakWatts(HOMES) - BOUND_WATTS));

  private record Effort(int iterationCount, double pollCount, int awaitedCount) {}

  @Test
  void anUpdateJustBeforeTheSweepCostsNoSecondAnnealing() {
    List<Effort> efforts =
        IntStream.range(0, SEED_COUNT)
            .mapToObj(
                seed -> {
                  SearchModel model = createModel(seed);
                  model.setReplyDelays(agent -> agent % 5 == 0 ? 3 : 0);
                  model.setWaitingAgents(agent -> agent % 10 == 0);
                  while (!model.getLoop().getSkippedCohorts().isEmpty()) {
                    model.runIteration();
                  }
                  model.setWaitingAgents(agent -> false);
                  return runUntilOnePercent(model);
                })
            .toList();

    assertThat(efforts)
        .allSatisfy(
            effort -> {
              assertThat(effort.awaitedCount()).isEqualTo(1);
              assertThat(effort.iterationCount()).isLessThanOrEqualTo(10);
            });
  }

  @Test
  void missedCohortsCostFewIterationsAndPolls() {
    List<Effort> efforts =
        IntStream.range(0, SEED_COUNT)
            .mapToObj(
                seed -> {
                  SearchModel model = createModel(seed);
                  model.setCohortDropRate(0.15);
                  return runUntilOnePercent(model);
                })
            .toList();

    assertThat(efforts.stream().mapToInt(Effort::iterationCount).average().orElseThrow())
        .isLessThanOrEqualTo(22);
    assertThat(efforts.stream().mapToDouble(Effort::pollCount).average().orElseThrow())
        .isLessThanOrEqualTo(6);
  }

  @Test
  void missedCohortsDoNotMakeTheSweepAwaitSlowHomes() {
    SearchModel model = createModel(1);
    model.setCohortDropRate(0.15);
    // As after a poll that an outage has hit.
    model.setSlowShare(0.5);

    while (!model.getLoop().getSkippedCohorts().isEmpty()) {
      model.runIteration();
    }

    assertThat(model.getLoop().describePhase()).isEqualTo("ANNEALING/IGNORE");
  }

  /** So many homes fail and return during an awaited move that the root resumes after each. */
  @Test
  void homesThatKeepReturningCostNoSecondAwaitedSweep() {
    SearchModel model = createModel(1);
    model.setReplyDelays(agent -> agent % 5 == 0 ? 3 : 0);
    SplittableRandom random = new SplittableRandom(1);

    Effort effort =
        runUntilOnePercent(
            model,
            () -> {
              int remainder = random.nextInt(50);
              model.setAbsentAgents(agent -> agent % 50 == remainder);
              model.getLoop().resume();
            });

    assertThat(effort.awaitedCount()).isEqualTo(1);
    assertThat(effort.iterationCount()).isLessThanOrEqualTo(30);
  }

  private static Effort runUntilOnePercent(SearchModel model) {
    return runUntilOnePercent(model, () -> {});
  }

  private static Effort runUntilOnePercent(SearchModel model, Runnable beforeIteration) {
    double earlierPollCount = model.getPollsPerAgent();
    int iterationCount = 0;
    int awaitedCount = 0;
    while (Aggregate.getPeakWatts(model.getCommittedTotal()) > TARGET_WATTS) {
      assertThat(model.getLoop().isStopped()).as("stopped above a gap of 1%").isFalse();
      beforeIteration.run();
      awaitedCount += model.getLoop().getSlowHomeRule() == SlowHomeRule.AWAIT ? 1 : 0;
      model.runIteration();
      iterationCount++;
    }
    return new Effort(iterationCount, model.getPollsPerAgent() - earlierPollCount, awaitedCount);
  }

  private static SearchModel createModel(int seed) {
    List<PlanSet> plans =
        Collections.nCopies(COPY_COUNT, HOMES).stream().flatMap(List::stream).toList();
    SearchModel model =
        new SearchModel(
            plans,
            plans.size(),
            SearchSettings.create(Objective.of("peak")),
            TreeSettings.create(12, 256, 32, seed));
    model.enableDisclosureRule();
    return model;
  }
}
