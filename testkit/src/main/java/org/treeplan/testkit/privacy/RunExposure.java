package org.treeplan.testkit.privacy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.testkit.privacy.SignalExposure.Estimate;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/** Audits one run, and measures what remains exposed although the audit passes. */
final class RunExposure {
  private final CheckedCluster cluster;
  private final ClusterShape shape;
  private final PrivacyAudit audit;
  private final SignalExposure signals;
  private final Map<String, Number> figures = new LinkedHashMap<>();

  /** The machines of {@code cluster} must not be started yet. */
  RunExposure(CheckedCluster cluster) {
    this.cluster = cluster;
    shape = cluster.getSimulation().getShape();
    audit = PrivacyAudit.observeCluster(cluster);
    signals = new SignalExposure(shape.slotCount());
    cluster.getSimulation().addObserver(signals);
  }

  Map<String, Number> computeFigures() {
    addStepMatching(audit.verifyOpenableSums());
    addIsolations(
        "operator",
        audit.getObserver().findLeaks().stream().map(ObserverAudit.Leak::isolation).toList());
    addIsolations("root", audit.getObserver().findRootIsolations());
    List<Estimate> estimates = signals.estimateTotals(audit.getObserver().listTotals());
    addSignalErrors("working", estimates);
    addSignalErrors(
        "unpublished", estimates.stream().filter(estimate -> !estimate.isPublished()).toList());
    return figures;
  }

  private void addIsolations(String party, List<TotalPair.Isolation> isolations) {
    for (boolean ignoresShifts : new boolean[] {true, false}) {
      String name = party + (ignoresShifts ? "_isolated_defaults" : "_isolated_changes");
      List<int[]> groups =
          isolations.stream()
              .filter(isolation -> isolation.ignoresShifts() == ignoresShifts)
              .map(TotalPair.Isolation::agents)
              .toList();
      figures.put(
          name + "_below_min_movers",
          groups.stream().flatMapToInt(IntStream::of).distinct().count());
      figures.put(
          name + "_alone",
          groups.stream()
              .filter(agents -> agents.length == 1)
              .map(agents -> agents[0])
              .distinct()
              .count());
    }
  }

  private void addSignalErrors(String name, List<Estimate> estimates) {
    figures.put(name + "_totals", estimates.size());
    if (!estimates.isEmpty()) {
      figures.put(name + "_min_error_watts", Math.round(estimates.get(0).errorWatts()));
      figures.put(
          name + "_median_error_watts",
          Math.round(estimates.get(estimates.size() / 2).errorWatts()));
    }
  }

  private void addStepMatching(List<OpenedSum> sums) {
    TranscriptAnalysis analysis = new TranscriptAnalysis(sums, shape);
    Exposure rounds = TranscriptAnalysis.decodeRounds(cluster.getLatestRun());
    Exposure union = analysis.decodeSums();
    figures.put("opened_sums", union.getSumCount());
    figures.put("min_movers_in_a_sum", union.getMinAddendCount());
    union.addExposure(analysis.decodeDifferences());
    union.addExposure(rounds);
    figures.put("recovered_percent_from_rounds", computeRecoveredPercent(rounds));
    figures.put("recovered_percent", computeRecoveredPercent(union));
  }

  private float computeRecoveredPercent(Exposure exposure) {
    return 100f * exposure.getRecoveredAgents().cardinality() / shape.agentCount();
  }
}
