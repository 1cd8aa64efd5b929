package org.treeplan.testkit.field;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.DeviceFaultTable;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Scores a simulated run so that leaving a home out earns nothing. A connected home that is not
 * counted at one of its final plans is scored at its default plan, and stays free in the bound.
 */
final class FieldScore {
  private static final double TARGET_GAP = 0.01;

  private final List<PlanSet> plans;
  private final FieldConditions conditions;
  private final RunTruth run;
  private final RunStatus status;
  private final DeviceFaultTable deviceFaults;

  FieldScore(List<PlanSet> plans, FieldConditions conditions, CheckedCluster cluster) {
    this.plans = plans;
    this.conditions = conditions;
    run = cluster.getLatestRun();
    deviceFaults = cluster.getSimulation().getDeviceFaults();
    status =
        cluster
            .getSimulation()
            .getLog()
            .findLeader()
            .orElseThrow()
            .getLedger()
            .getLocalState()
            .getRun(run.getId());
  }

  Map<String, Number> computeFigures() {
    List<RunTruth.CommittedRound> rounds = run.getRounds();
    RunTruth.CommittedRound last = rounds.get(rounds.size() - 1);
    double bound =
        PeakBound.computeBound(
            streamAgents()
                .mapToObj(
                    agent ->
                        isFixed(agent)
                            ? new int[][] {last.watts()[agent]}
                            : Workload.listWatts(plans.get(agent)))
                .toList());
    long defaultPeak = computePeak(this::getDefaultWatts);
    ToDoubleFunction<RunTruth.CommittedRound> computeGap =
        round ->
            (computePeak(
                        agent ->
                            isFixed(agent) || isCounted(round, agent)
                                ? round.watts()[agent]
                                : getDefaultWatts(agent))
                    - bound)
                / (defaultPeak - bound);
    long originNanos =
        Math.max(
            rounds.get(0).commitNanos(),
            SimulatedField.toNanos(conditions.getLastArrivalSeconds()));
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("gap_percent", (float) (100 * computeGap.applyAsDouble(last)));
    // The search starts at the round that is in force at the origin.
    rounds.stream()
        .skip(rounds.stream().filter(round -> round.commitNanos() <= originNanos).count() - 1)
        .filter(round -> computeGap.applyAsDouble(round) <= TARGET_GAP)
        .findFirst()
        .ifPresent(
            round ->
                figures.put(
                    "time_to_1_percent_s",
                    toSeconds(Math.max(0, round.commitNanos() - originNanos))));
    figures.put(
        "unjoined",
        streamAgents().filter(agent -> !isFixed(agent) && last.planIndexes()[agent] < 0).count());
    figures.put(
        "unrevised",
        streamAgents()
            .filter(
                agent ->
                    !isFixed(agent) && last.planIndexes()[agent] >= 0 && !isCounted(last, agent))
            .count());
    figures.put("bound_watts", (long) bound);
    figures.put("committed_peak_watts", Aggregate.getPeakWatts(last.round().total()));
    figures.put(
        "followed_peak_watts",
        computePeak(
            agent -> isCounted(last, agent) ? last.watts()[agent] : getDefaultWatts(agent)));
    last.round()
        .certificate()
        .ifPresent(proof -> figures.put("published_bound_watts", proof.lowerBoundWatts()));
    figures.put("round_0_s", toSeconds(rounds.get(0).commitNanos() - SimulatedField.toNanos(0)));
    figures.put("iterations", status.health().iterationCount());
    figures.put("epochs", status.epoch());
    figures.put("named_faulty", status.health().faultyAgents().length);
    return figures;
  }

  private boolean isFixed(int agent) {
    return conditions.homes().get(agent).offlineSeconds().isPresent()
        || deviceFaults.isFaulty(agent);
  }

  private boolean isCounted(RunTruth.CommittedRound round, int agent) {
    int index = round.planIndexes()[agent];
    return index >= 0 && Arrays.equals(round.watts()[agent], plans.get(agent).getWatts(index));
  }

  private int[] getDefaultWatts(int agent) {
    return FieldConditions.getDefaultWatts(plans.get(agent));
  }

  private long computePeak(IntFunction<int[]> wattsByAgent) {
    long[] total = new long[plans.get(0).getSlotCount()];
    streamAgents()
        .mapToObj(wattsByAgent)
        .forEach(watts -> Arrays.setAll(total, slot -> total[slot] + watts[slot]));
    return Arrays.stream(total).max().orElseThrow();
  }

  private IntStream streamAgents() {
    return IntStream.range(0, plans.size());
  }

  private static float toSeconds(long nanos) {
    return Math.round(10.0 * nanos / EventQueue.SECOND) / 10f;
  }
}
