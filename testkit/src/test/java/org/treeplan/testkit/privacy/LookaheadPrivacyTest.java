package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** Rosters in which only the first homes have plans that go past midnight. */
class LookaheadPrivacyTest {
  private static final int AGENT_COUNT = 300;
  private static final int DAY_SLOT_COUNT = 48;
  private static final long START_NANOS = 8 * SECOND;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1,
          new ClusterShape(AGENT_COUNT, 8, 0, 3, DAY_SLOT_COUNT, LinkModel.DATA_CENTER)
              .withEnrolledHomes(AGENT_COUNT));
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);
  private int cohortSize = 50;

  @ParameterizedTest
  @CsvSource({"peak, 40", "peak, 100", "peak, 300", "variance, 60", "price, 60"})
  void everySumHidesItsLookahead(String cost, int longCount) {
    long[] prices =
        LongStream.range(0, DAY_SLOT_COUNT).map(slot -> slot < 4 ? 0 : 100 - slot).toArray();
    RunRequest request =
        openRun(cost.equals("price") ? Objective.of(cost, prices) : Objective.of(cost), 0);
    submitPlans(request, IntStream.range(0, AGENT_COUNT), longCount);

    List<OpenedSum> sums = executeRuns();

    assertThat(sums.stream().filter(sum -> !sum.isUpdate()).flatMap(sum -> sum.movers().stream()))
        .anyMatch(ReplyTruth::isLong)
        .anyMatch(reply -> reply.agent() > 100);
  }

  /** Most cohorts have min_movers movers, but only a few long plans. */
  @Test
  void aCohortShowsNothingAboutItsFewLongPlans() {
    cohortSize = 100;
    submitPlans(openRun(Objective.of("peak"), 0), IntStream.range(0, AGENT_COUNT), 33);

    assertThat(executeRuns()).anyMatch(sum -> !sum.isUpdate());
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, false",
    "31, 31, false",
    "32, 0, false",
    "1, 1, true",
    "31, 31, true",
    "32, 0, true"
  })
  void lateLongPlansAreOpenedOnlyTogetherAndKeepNoOtherHomeOut(
      int lateLongCount, int firstOpenedAgent, boolean followsFirstMove) {
    int lateCount = 70;
    RunRequest request = openRun(Objective.of("peak"), 0);
    submitPlans(request, IntStream.range(lateCount, AGENT_COUNT), 2 * lateCount);
    IntStream.range(0, lateCount)
        .forEach(
            agent ->
                scheduleExport(
                    request,
                    agent,
                    agent < lateLongCount ? 2 * DAY_SLOT_COUNT : DAY_SLOT_COUNT,
                    followsFirstMove));

    List<OpenedSum> sums = executeRuns();

    assertThat(
            sums.stream()
                .flatMap(sum -> sum.movers().stream())
                .filter(ReplyTruth::isUpdate)
                .mapToInt(ReplyTruth::agent)
                .distinct()
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(firstOpenedAgent, AGENT_COUNT).toArray());
    assertThat(IntStream.range(firstOpenedAgent, AGENT_COUNT))
        .allMatch(agent -> cluster.getLatestRun().getCountedPlan(agent).isJoined());
  }

  @Test
  void aFreshRunDoesNotIsolateAnAddedLongPlan() {
    RunRequest request = openRun(Objective.of("peak"), 0);
    submitPlans(request, IntStream.range(1, AGENT_COUNT), 80);
    cluster
        .getSimulation()
        .getEvents()
        .schedule(4 * START_NANOS, () -> submitPlans(request, IntStream.of(0), 1));
    openRun(Objective.of("peak"), 5 * START_NANOS);

    executeRuns();
    assertThat(cluster.getLatestRun().getRounds()).hasSizeGreaterThan(1);
    assertThat(cluster.getLatestRun().getRounds().get(0).round().standardProfileCount())
        .isGreaterThanOrEqualTo(AuditedCluster.MIN_MOVERS);
  }

  private RunRequest openRun(Objective objective, long delayNanos) {
    RunRequest request =
        cluster
            .createRequest(
                TreeSettings.create(2, cohortSize, AuditedCluster.MIN_MOVERS, 1),
                new SearchSettings(objective, 20, false),
                delayNanos + START_NANOS,
                delayNanos + 4 * START_NANOS,
                false)
            .withLookahead(DAY_SLOT_COUNT / 2, objective);
    cluster.openRun(request, delayNanos);
    return request;
  }

  /** Each home runs a load for two hours, from 18:00 or later. */
  private void submitPlans(RunRequest request, IntStream agents, int longCount) {
    agents.forEach(
        agent -> {
          int[][] watts = new int[8][agent < longCount ? 2 * DAY_SLOT_COUNT : DAY_SLOT_COUNT];
          for (int index = 0; index < watts.length; index++) {
            int start = 36 + index * (agent < longCount ? 4 : 1);
            Arrays.fill(watts[index], start, start + 4, 2000 + agent);
          }
          cluster
              .getSimulation()
              .submitPlans(agent, request.date(), new PlanSet(watts, new long[8], 0));
        });
  }

  /** Submits one late plan, which lowers the cost. */
  private void scheduleExport(
      RunRequest request, int agent, int slotCount, boolean followsFirstMove) {
    int[][] watts = {IntStream.range(0, slotCount).map(slot -> -1_000 - slot).toArray()};
    Runnable submit =
        () ->
            cluster
                .getSimulation()
                .submitPlans(agent, request.date(), new PlanSet(watts, new long[1], 0));
    if (followsFirstMove) {
      StepObserver.scheduleAfterMove(cluster.getSimulation(), START_NANOS / 5, submit);
    } else {
      cluster.getSimulation().getEvents().schedule(START_NANOS * 5 / 4, submit);
    }
  }

  private List<OpenedSum> executeRuns() {
    cluster.getSimulation().startMachines();
    cluster.awaitFinalRuns();
    assertThat(cluster.getLatestRun().getRequest().includesLookahead()).isTrue();
    return audit.verifyOpenableSums();
  }
}
