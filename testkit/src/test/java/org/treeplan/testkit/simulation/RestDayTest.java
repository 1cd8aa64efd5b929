package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Burden;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;

/** The cluster's checkers verify each round's total, with its local costs, against the tokens. */
class RestDayTest {
  private static final int AGENT_COUNT = TestRun.AGENT_COUNT;
  private static final int HISTORY_DAY_COUNT = 3;

  private final TestRun run = new TestRun(1, 4, true);
  private final LocalDate firstDate = LocalDate.parse(run.request.date());

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void burdenedHomesRestAfterARestartOnlyWithAWeight(double weight) {
    run.simulation.startMachines();
    double[] recentBurdens = new double[AGENT_COUNT];
    for (int day = 0; day < HISTORY_DAY_COUNT; day++) {
      double[] burdens = runDay(day, 0);
      Arrays.setAll(
          recentBurdens, agent -> recentBurdens[agent] + burdens[agent] / Burden.RECENT_DAY_COUNT);
    }
    run.simulation.getHosts().forEach(host -> host.crashFor(SECOND));
    run.runForSeconds(5);

    double[] burdens = runDay(HISTORY_DAY_COUNT, weight);

    long epochDay = firstDate.toEpochDay() + HISTORY_DAY_COUNT;
    int[] dueAgents =
        IntStream.range(0, AGENT_COUNT)
            .filter(
                agent ->
                    Burden.isRestDay(
                        1,
                        recentBurdens[agent],
                        run.simulation.getPopulation().getIdentity(agent).deriveRestPhase(),
                        epochDay))
            .toArray();
    assertThat(dueAgents).hasSizeGreaterThan(10);
    assertThat(Arrays.stream(dueAgents).allMatch(agent -> burdens[agent] == 0))
        .isEqualTo(weight > 0);
    assertThat(Arrays.stream(burdens).sum()).isPositive();
  }

  /** Returns each agent's burden in the final round. */
  private double[] runDay(int day, double weight) {
    RunRequest base = run.createRequest(true);
    var request =
        new RunRequest(
            base.nonce(),
            firstDate.plusDays(day).toString(),
            base.timeZone(),
            base.dayStartMillis() + TimeUnit.DAYS.toMillis(day),
            base.slotSeconds(),
            base.profileShape(),
            base.startAtMillis(),
            base.cutoffMillis(),
            true,
            base.tree(),
            new SearchSettings(
                Objective.of("peak"), 20, false, SearchSettings.Method.PRIVATE, weight));
    run.cluster.openRunWithPlans(request);
    run.waitUntil(() -> run.cluster.getRounds().getRuns().size() > day && run.getTruth().isFinal());
    return run
        .cluster
        .getQueries()
        .fetchSelections(run.getTruth(), run.simulation.getHosts())
        .stream()
        .flatMap(round -> round.selections().stream())
        .sorted(Comparator.comparingInt(Selection::agent))
        .mapToDouble(selection -> selection.computeBurden().orElseThrow())
        .toArray();
  }
}
