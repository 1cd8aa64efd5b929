package org.treeplan.testkit.privacy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.TotalTruth;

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
    ObserverAudit observer = audit.getObserver();
    List<TotalTruth> recorded = cluster.getRounds().getRecordedTotals();
    figures.put("seen_totals", recorded.size());
    observer.findRemainders(minMovers -> 8 * minMovers).stream()
        .mapToInt(remainder -> remainder.agents().length)
        .min()
        .ifPresent(count -> figures.put("min_homes_in_a_combination", count));
    observer
        .findMinWorkingDifference()
        .ifPresent(count -> figures.put("min_homes_between_working_totals", count));
    double[] errors = signals.computeErrorWatts(observer.listWorkingTotals(), recorded);
    figures.put("unpublished_totals", errors.length);
    if (errors.length > 0) {
      figures.put("unpublished_min_error_watts", Math.round(errors[0]));
      figures.put("unpublished_median_error_watts", Math.round(errors[errors.length / 2]));
    }
    return figures;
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
