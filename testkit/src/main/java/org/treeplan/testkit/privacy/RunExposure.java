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
    List<TotalPair.Isolation> isolations = audit.getObserver().findRootIsolations();
    figures.put("root_pairs_below_min_movers", isolations.size());
    figures.put(
        "root_isolated_homes",
        isolations.stream()
            .filter(isolation -> isolation.agents().length == 1)
            .flatMapToInt(isolation -> IntStream.of(isolation.agents()))
            .distinct()
            .count());
    List<Estimate> estimates = signals.estimateTotals(audit.getObserver().listTotals());
    addSignalErrors("working", estimates);
    addSignalErrors(
        "unpublished", estimates.stream().filter(estimate -> !estimate.isPublished()).toList());
    return figures;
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
