package org.treeplan.node.raft;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.node.raft.ReplicaClient.LogSource;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

/**
 * Selects the log that a ledger without a leader continues: first the history of a majority, then
 * its highest log. Positions of different histories are never compared.
 */
final class ColdRecoveryRule {
  /** No log is safe to continue. The message says what the operator can do. */
  static final class BlockedException extends Exception {
    private static final long serialVersionUID = 1;

    BlockedException(String message) {
      super(message);
    }
  }

  private ColdRecoveryRule() {}

  /**
   * {@code reports} has one report of every voter. If the result's log is pending or new, its
   * replica must start the history.
   *
   * @param followed see {@link RecoveryScope#history}
   */
  static LogSource selectSource(Collection<ReplicaReport> reports, Optional<History> followed)
      throws BlockedException {
    List<ReplicaReport> intact =
        reports.stream().filter(report -> report.log().condition() == LogCondition.INTACT).toList();
    Map<Integer, LogCondition> unusable = new TreeMap<>();
    reports.forEach(report -> unusable.put(report.health().index(), report.log().condition()));
    unusable.values().removeIf(LogCondition.INTACT::equals);
    if (intact.stream().allMatch(report -> report.log().last().equals(LogPosition.EMPTY))
        && unusable.values().stream().allMatch(LogCondition.NEW::equals)) {
      return selectHighestLog(intact.isEmpty() ? reports : intact);
    }
    if (2 * unusable.size() > reports.size()) {
      throw new BlockedException(
          "a majority of the replicas has no usable log "
              + unusable
              + ", so committed data may be lost; mount the original data directories, or run 'treeplan restore' at every replica");
    }
    if (intact.stream().allMatch(report -> report.log().history().isPending())) {
      if (intact.stream().map(report -> report.log().last()).distinct().count() > 1) {
        throw new BlockedException(
            "the replicas were restored from different backups; restore the same file at every replica");
      }
      if (intact.stream()
              .map(report -> report.log().history().restoredReplicas())
              .distinct()
              .count()
          > 1) {
        throw new BlockedException(
            "the replicas were restored with different --replicas; give each the same list");
      }
      return requireNoOtherRunningHistory(selectHighestLog(intact), reports);
    }
    for (ReplicaReport candidate : intact) {
      History history = candidate.log().history();
      long memberCount =
          intact.stream().filter(report -> history.includes(report.log().history())).count();
      if (!history.isPending()
          && (memberCount == intact.size()
              || 2 * memberCount > reports.size()
              || followed.equals(Optional.of(history)))) {
        return requireNoOtherRunningHistory(
            selectHighestLog(
                intact.stream().filter(report -> report.log().history().equals(history)).toList()),
            reports);
      }
    }
    throw new BlockedException(
        "the replicas' logs belong to different restores "
            + describeHistories(intact)
            + "; mount the current data directories, or run 'treeplan restore' at every replica");
  }

  /** {@code reports} have comparable logs. Among equal logs, the lowest replica index wins. */
  static LogSource selectHighestLog(Collection<ReplicaReport> reports) {
    ReplicaReport best =
        Collections.max(
            reports,
            Comparator.comparing((ReplicaReport report) -> report.log().last())
                .thenComparing(report -> -report.health().index()));
    return new LogSource(best.health().index(), best.log().history(), best.log().last());
  }

  /** Returns a description of each report's history, by replica index. */
  static Map<Integer, String> describeHistories(Collection<ReplicaReport> reports) {
    Map<Integer, String> descriptions = new TreeMap<>();
    for (ReplicaReport report : reports) {
      History history = report.log().history();
      descriptions.put(
          report.health().index(),
          history.isPending()
              ? "restored but not started"
              : history.equals(History.ORIGINAL)
                  ? "original"
                  : (history.restoreNonces().isEmpty() ? "format " : "restore ")
                      + Long.toHexString(history.restoreId()));
    }
    return descriptions;
  }

  /** Raft compares only positions, so two histories must never run at the same time. */
  private static LogSource requireNoOtherRunningHistory(
      LogSource source, Collection<ReplicaReport> reports) throws BlockedException {
    for (ReplicaReport report : reports) {
      if (report.health().isRunningRaft() && !report.log().history().equals(source.history())) {
        throw new BlockedException(
            "replica "
                + report.health().index()
                + " runs on the log of another restore than the majority; mount the current data directories, or restart that replica to replace its log");
      }
    }
    return source;
  }
}
