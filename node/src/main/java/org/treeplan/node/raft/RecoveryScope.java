package org.treeplan.node.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

/**
 * The replicas on which a recovery depends. An old disk names old voters, but one of those has the
 * entry that changed them, so following the highest log ends at the latest voters. See
 * journal/1302-membership.md.
 *
 * @param voters according to the highest log of each history among {@code reports}
 * @param reports of those voters and of the replicas with the local history; of every replica if
 *     the local log is unusable
 */
record RecoveryScope(SortedSet<Integer> voters, List<ReplicaReport> reports) {
  static RecoveryScope compute(
      LogSummary local, Collection<ReplicaReport> answers, Voters initial) {
    SortedSet<Integer> included = new TreeSet<>();
    while (true) {
      List<ReplicaReport> reports =
          answers.stream()
              .filter(
                  report ->
                      local.condition() != LogCondition.INTACT
                          || report.log().history().includes(local.history())
                          || included.contains(report.health().index()))
              .toList();
      SortedSet<Integer> voters = listVoters(local, reports, initial);
      if (!included.addAll(voters)) {
        return new RecoveryScope(voters, reports);
      }
    }
  }

  private static SortedSet<Integer> listVoters(
      LogSummary local, List<ReplicaReport> reports, Voters initial) {
    Map<History, LogSummary> highestLogs = new HashMap<>(Map.of(local.history(), local));
    highestLogs.values().removeIf(log -> log.condition() != LogCondition.INTACT);
    reports.stream()
        .map(ReplicaReport::log)
        .filter(log -> log.condition() == LogCondition.INTACT)
        .forEach(
            log ->
                highestLogs.merge(
                    log.history(),
                    log,
                    BinaryOperator.maxBy(Comparator.comparing(LogSummary::last))));
    SortedSet<Integer> voters = new TreeSet<>();
    highestLogs.values().forEach(log -> voters.addAll(log.voters().orElse(initial).listNumbers()));
    return voters.isEmpty() ? initial.listNumbers() : voters;
  }

  List<ReplicaReport> listVoterReports() {
    return reports.stream().filter(report -> voters.contains(report.health().index())).toList();
  }
}
