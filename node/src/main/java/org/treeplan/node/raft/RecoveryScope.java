package org.treeplan.node.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

/**
 * The replicas on which a recovery depends. An old disk names old voters, but one of those has the
 * entry that changed them, so following the highest log ends at the latest voters. See
 * journal/1302-membership.md.
 *
 * @param history the one that this replica follows, if a majority of that history's voters has it
 * @param voters of {@code history}, or else of each history among {@code reports}
 * @param reports of those voters and of the replicas with {@code history} or else the local one; of
 *     every replica if neither exists
 */
record RecoveryScope(
    Optional<History> history, SortedSet<Integer> voters, List<ReplicaReport> reports) {
  static RecoveryScope compute(
      int replica, LogSummary local, Collection<ReplicaReport> allAnswers, Voters initial) {
    List<ReplicaReport> answers =
        allAnswers.stream().filter(report -> !isSuperseded(report, local, allAnswers)).toList();
    Optional<LogSummary> followed = findFollowedLog(replica, local, answers, initial);
    if (followed.isPresent()) {
      SortedSet<Integer> voters = followed.get().voters().orElse(initial).listNumbers();
      History history = followed.get().history();
      return new RecoveryScope(
          Optional.of(history),
          voters,
          answers.stream()
              .filter(
                  report -> hasHistory(report, history) || voters.contains(report.health().index()))
              .toList());
    }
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
        return new RecoveryScope(Optional.empty(), voters, reports);
      }
    }
  }

  private static boolean isSuperseded(
      ReplicaReport report, LogSummary local, Collection<ReplicaReport> answers) {
    return streamLogs(local, answers)
        .anyMatch(log -> SoleVoterRule.isSuperseded(report.health().index(), report.log(), log));
  }

  /**
   * Returns the highest log of a history that a majority of its voters has. It is the local
   * history, that of a majority of the local voters, or one that names this replica and is not from
   * an earlier restore.
   */
  private static Optional<LogSummary> findFollowedLog(
      int replica, LogSummary local, List<ReplicaReport> answers, Voters initial) {
    boolean isIntact = local.condition() == LogCondition.INTACT;
    return listHighestLogs(local, answers).stream()
        .filter(log -> !log.history().isPending())
        .filter(log -> hasMajority(log.history(), log.voters().orElse(initial), answers))
        .filter(
            log ->
                (isIntact && log.history().includes(local.history()))
                    || (isIntact
                        && hasMajority(log.history(), local.voters().orElse(initial), answers))
                    || (log.history().getPrecedence() >= local.history().getPrecedence()
                        && answers.stream()
                            .anyMatch(
                                report ->
                                    hasHistory(report, log.history())
                                        && report.log().namesReplica(replica))))
        .max(
            Comparator.comparingLong((LogSummary log) -> log.history().getPrecedence())
                .thenComparing(log -> log.history().includes(local.history())));
  }

  /**
   * A replica that does not vote breaks a tie, since a demotion leaves an even number of voters.
   */
  private static boolean hasMajority(History history, Voters voters, List<ReplicaReport> answers) {
    Set<Integer> numbers = voters.listNumbers();
    List<Integer> holders =
        answers.stream()
            .filter(report -> hasHistory(report, history))
            .map(report -> report.health().index())
            .toList();
    long voterCount = holders.stream().filter(numbers::contains).count();
    return 2 * voterCount + (holders.size() > voterCount ? 1 : 0) > numbers.size();
  }

  private static boolean hasHistory(ReplicaReport report, History history) {
    return report.log().condition() == LogCondition.INTACT
        && history.includes(report.log().history());
  }

  private static SortedSet<Integer> listVoters(
      LogSummary local, List<ReplicaReport> reports, Voters initial) {
    SortedSet<Integer> voters = new TreeSet<>();
    listHighestLogs(local, reports)
        .forEach(log -> voters.addAll(log.voters().orElse(initial).listNumbers()));
    return voters.isEmpty() ? local.voters().orElse(initial).listNumbers() : voters;
  }

  /** Returns the highest intact log of each history. */
  private static Collection<LogSummary> listHighestLogs(
      LogSummary local, List<ReplicaReport> reports) {
    return streamLogs(local, reports)
        .filter(log -> log.condition() == LogCondition.INTACT)
        .collect(
            Collectors.toMap(
                LogSummary::history,
                log -> log,
                BinaryOperator.maxBy(Comparator.comparing(LogSummary::last))))
        .values();
  }

  private static Stream<LogSummary> streamLogs(
      LogSummary local, Collection<ReplicaReport> reports) {
    return Stream.concat(Stream.of(local), reports.stream().map(ReplicaReport::log));
  }

  /** Returns whether a replica that has {@code local} may replace it by {@code leader}'s log. */
  boolean mayFollow(LogSummary local, LogSummary leader) {
    return history
        .map(leader.history()::equals)
        .orElse(
            local.condition() != LogCondition.INTACT
                || local.history().isPending()
                || leader.history().equals(local.history()));
  }

  /**
   * Returns whether a leader that has not answered may have a quorum. A follower alone does not
   * show that: each pre-vote that it grants restarts its timer, so it can name a dead leader for
   * long.
   */
  boolean mayHaveUnreachableLeader() {
    List<ReplicaHealth> healths = listVoterReports().stream().map(ReplicaReport::health).toList();
    long leaderlessCount = healths.stream().filter(health -> !health.isServing()).count();
    return 2 * (voters.size() - leaderlessCount) > voters.size()
        && healths.stream().noneMatch(health -> health.role() == ReplicaHealth.Role.LEADER);
  }

  List<ReplicaReport> listVoterReports() {
    return reports.stream().filter(report -> voters.contains(report.health().index())).toList();
  }
}
