package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaClient.LogSource;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * Brings the stored log up to date before Raft starts. It runs at every boot, because a replica
 * cannot detect that its disk was rolled back. See journal/0020-replica-recovery.md.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long WARNING_DELAY_MILLIS = 5_000;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  /** The time for other replicas to call one that takes itself for the only voter. */
  private static final long SOLE_VOTER_DELAY_MILLIS = 2_000;

  private enum Mode {
    WARM,
    COLD,
    FENCED
  }

  /** The log that this replica must reach, and the reports from which that follows. */
  private record Target(Mode mode, LogSource source, Collection<ReplicaReport> reports) {}

  private final RaftConfig config;
  private final LocalReplica replica;
  private final ReplicaStorage storage;
  private final ReplicaClient client;
  private final long startNanos = System.nanoTime();

  Recovery(RaftConfig config, LocalReplica replica, ReplicaStorage storage, ReplicaClient client) {
    this.config = config;
    this.replica = replica;
    this.storage = storage;
    this.client = client;
  }

  /** Blocks until the stored log has every entry that this replica may have helped to commit. */
  LogSummary recoverLog() throws IOException, InterruptedException {
    long nextWarningMillis = WARNING_DELAY_MILLIS;
    while (true) {
      RecoveryScope scope = pollScope();
      Optional<Target> target = findTarget(scope);
      if (target.isPresent()) {
        try {
          return reachTarget(target.get());
        } catch (CorruptLogException | StatusRuntimeException e) {
          LOG.info(
              "Retrying the copy from replica {}: {}",
              target.get().source().replica(),
              e.getMessage());
        }
      }
      if (getElapsedMillis() >= nextWarningMillis) {
        LOG.warn(
            "Replica {} is recovering: {} (its --data-dir is {})",
            config.replicaIndex(),
            replica.getHealth().detail(),
            config.dataDirectory());
        nextWarningMillis = getElapsedMillis() + WARNING_INTERVAL_MILLIS;
      }
      Thread.sleep(Math.min(500, 20 + getElapsedMillis() / 50));
    }
  }

  private Optional<Target> findTarget(RecoveryScope scope) throws IOException {
    if (mayHaveOpenElection()) {
      // A log that is ahead of the leader's must be compared with it.
      LogPosition last = replica.summarizeLog().last();
      return scope.reports().stream()
              .anyMatch(
                  report ->
                      report.health().role() == ReplicaHealth.Role.LEADER
                          && report.log().last().compareTo(last) < 0)
          ? Optional.empty()
          : findColdTarget(scope);
    }
    Optional<Target> warm = findWarmTarget(scope);
    return warm.isPresent() ? warm : findColdTarget(scope).or(() -> findFencedTarget(scope));
  }

  private RecoveryScope pollScope() throws IOException {
    Collection<ReplicaReport> reports =
        client.discoverReports(ReplicaClient.REPORT_TIMEOUT).values();
    reports.forEach(report -> replica.checkSuperseded(report.log()));
    return replica.archiveIfSuperseded()
        ? pollScope()
        : RecoveryScope.compute(
            config.replicaIndex(),
            replica.summarizeLog(),
            reports,
            Voters.createInitial(config.initialReplicaCount()));
  }

  /** An election in which this replica cast a forgotten vote must have timed out first. */
  private boolean mayHaveOpenElection() {
    return getElapsedMillis() < RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS;
  }

  /** Warm recovery: the other replicas commit a barrier, under a leader that names this one. */
  private Optional<Target> findWarmTarget(RecoveryScope scope) {
    LogSummary stored = replica.summarizeLog();
    return client
        .commitBarrier(
            scope.reports().stream()
                .filter(report -> report.log().namesReplica(config.replicaIndex()))
                .filter(report -> scope.mayFollow(stored, report.log()))
                .toList())
        .map(source -> new Target(Mode.WARM, source, scope.reports()));
  }

  /** Cold recovery: the highest log of all voters, none of which rebooted between two polls. */
  private Optional<Target> findColdTarget(RecoveryScope firstPoll) throws IOException {
    RecoveryScope scope =
        firstPoll.listVoterReports().size() < firstPoll.voters().size() ? firstPoll : pollScope();
    List<ReplicaReport> reports = scope.listVoterReports();
    Set<Long> firstBoots =
        firstPoll.reports().stream().map(ReplicaReport::bootNonce).collect(Collectors.toSet());
    Set<Integer> absent = new TreeSet<>(scope.voters());
    reports.stream()
        .filter(report -> firstBoots.contains(report.bootNonce()))
        .forEach(report -> absent.remove(report.health().index()));
    if (!absent.isEmpty()) {
      replica.setRecoveryDetail(
          client
              .describeIncompatibleReplicas()
              .map(reason -> reason + "; run the same release at every replica")
              .orElseGet(() -> describeAbsentVoters(absent)));
      return Optional.empty();
    }
    if (!scope.voters().contains(config.replicaIndex())) {
      replica.setRecoveryDetail(
          "it is no voter; unless it was removed, it recovers from a leader among the replicas "
              + scope.voters());
      return Optional.empty();
    }
    if (reports.size() == 1 && getElapsedMillis() < SOLE_VOTER_DELAY_MILLIS) {
      return Optional.empty();
    }
    try {
      LogSource source = ColdRecoveryRule.selectSource(reports, scope.history());
      if (!(source.history().isPending() || isUnformatted(reports))
          || source.replica() == config.replicaIndex()) {
        return Optional.of(new Target(Mode.COLD, source, reports));
      }
      replica.setRecoveryDetail(
          "replica " + source.replica() + " is starting the new or restored log");
    } catch (ColdRecoveryRule.BlockedException e) {
      replica.setRecoveryDetail(String.valueOf(e.getMessage()));
    }
    return Optional.empty();
  }

  private static boolean isUnformatted(Collection<ReplicaReport> reports) {
    return reports.stream().allMatch(report -> report.log().condition() == LogCondition.NEW);
  }

  private String describeAbsentVoters(Set<Integer> absent) {
    return "no quorum is running, so every voter must answer; start or reconnect "
        + absent.stream()
            .map(client::getPeer)
            .map(
                peer ->
                    "replica "
                        + peer.number()
                        + (peer.address().isEmpty() ? "" : " at " + peer.address()))
            .collect(Collectors.joining(", "))
        + (replica.summarizeLog().history().isPending()
            ? ", or restore with --replicas to continue with others"
            : " (with an empty data directory if its disk is lost)");
  }

  /**
   * Fenced recovery: the highest log of running voters that are no quorum, but intersect every
   * quorum. They first enter a new term, so that no earlier leader can commit beyond their logs.
   * See journal/1303-demotion.md.
   */
  private Optional<Target> findFencedTarget(RecoveryScope scope) {
    if (scope.mayHaveUnreachableLeader()) {
      return Optional.empty();
    }

    return findFencingVoters(scope.listVoterReports())
        // A leader that answers has just failed to commit a barrier, and under steady writes Ratis
        // never notices its missing quorum. But it may have one that this replica cannot reach.
        .filter(
            running ->
                running.stream()
                    .filter(report -> report.health().role() == ReplicaHealth.Role.LEADER)
                    .noneMatch(client::isLeaderConfirmed))
        .flatMap(
            running ->
                findFencingVoters(
                    client
                        .pollReports(
                            running.stream().map(report -> report.health().index()).toList(),
                            running.stream()
                                    .mapToLong(report -> report.log().term())
                                    .max()
                                    .orElseThrow()
                                + 1,
                            ReplicaClient.REPORT_TIMEOUT)
                        .join()
                        .values()))
        .map(fenced -> new Target(Mode.FENCED, ColdRecoveryRule.selectHighestLog(fenced), fenced));
  }

  private Optional<List<ReplicaReport>> findFencingVoters(Collection<ReplicaReport> reports) {
    List<ReplicaReport> running =
        reports.stream()
            .filter(report -> report.health().isRunningRaft())
            .filter(report -> report.log().condition() == LogCondition.INTACT)
            .toList();
    Set<Integer> numbers =
        running.stream().map(report -> report.health().index()).collect(Collectors.toSet());
    return running.stream()
        .map(ReplicaReport::log)
        .max(Comparator.comparing(LogSummary::last))
        .filter(highest -> !hasOtherHistory(replica.summarizeLog(), highest.history()))
        .filter(
            highest ->
                running.stream()
                    .allMatch(report -> report.log().history().equals(highest.history())))
        .flatMap(LogSummary::voters)
        .filter(voters -> voters.isCurrent(config.replicaIndex()))
        .filter(voters -> voters.intersectsEveryQuorum(numbers) && !voters.isQuorum(numbers))
        .map(voters -> running);
  }

  private LogSummary reachTarget(Target target) throws IOException {
    LogSummary stored = replica.summarizeLog();
    LogSource source = target.source();
    LogPosition last = stored.last();
    long term = getHighestTerm(target, stored);
    if (source.history().isPending()) {
      last = stageRestoredLog(target);
      installStaging(term);
    } else if (isUnformatted(target.reports())) {
      storage.getStaging().createEmpty();
      storage.getStaging().getHistoryFile().writeHistory(new History(drawHistoryId(), List.of()));
      installStaging(term);
    } else if (!stored.history().equals(source.history())
        || last.compareTo(source.position()) < 0
        // No stored log contains this boot's barrier, whatever its position.
        || target.mode() == Mode.WARM
        || stored.condition() == LogCondition.CORRUPT) {
      replica.setRecoveryDetail("copying the log from replica " + source.replica());
      last = LogTransfer.downloadLog(client, source, target.reports(), storage).position();
      term = Math.max(term, last.term());
      if (stored.condition() == LogCondition.INTACT
          && !stored.history().isPending()
          && (hasOtherHistory(stored, source.history())
              || storage.getLog().hasCommitMissingFrom(storage.getStaging(), last))) {
        LOG.warn(
            "The log has entries that the majority's lacks, as after a restore, and was moved to {}",
            storage.archiveLog());
      }

      installStaging(term);
    }
    LOG.info(
        "Replica {} finished {} recovery in {} ms: log was {} with last index {}, now has last index {} in term {}",
        config.replicaIndex(),
        target.mode().name().toLowerCase(Locale.ROOT),
        getElapsedMillis(),
        stored.condition(),
        stored.last().index(),
        last.index(),
        term);
    replica.setRecoveryDetail("loading the log");
    return storage.getLog().readSummary(term, last);
  }

  /**
   * Stages the restored log under a new restore id, followed by {@link Command.MarkRestored} and
   * any new replicas, and returns its last position. The other replicas copy it.
   */
  private LogPosition stageRestoredLog(Target target) throws IOException {
    History pending = target.source().history();
    var history =
        new History(
            drawHistoryId(),
            target.reports().stream()
                .flatMap(report -> report.log().history().restoreNonces().stream())
                .toList(),
            List.of(),
            target.reports().size() > 1 ? pending.computeNextPrecedence() : pending.getPrecedence(),
            target.reports().size() == 1 && pending.restoredReplicas().isEmpty());
    LogDirectory staging = storage.getStaging();
    staging.createEmpty();
    for (String name : storage.getLog().listDataFiles()) {
      Files.copy(storage.getLog().resolveDataFile(name), staging.resolveDataFile(name));
    }
    staging.getHistoryFile().writeHistory(history);
    LogPosition last =
        staging.appendCommand(
            target.source().position(),
            LedgerFormat.encodeCommand(new Command.MarkRestored(history.restoreId())));
    if (!pending.restoredReplicas().isEmpty()) {
      List<ReplicaRecord> replicas =
          target.reports().stream()
              .map(report -> report.addresses().orElseThrow())
              .sorted(Comparator.comparingInt(ReplicaRecord::number))
              .toList();
      last =
          staging.appendVoters(
              last,
              new Voters(
                  last.index() + 1, replicas.stream().map(Voters.Peer::of).toList(), List.of()));
      last =
          staging.appendCommand(
              last,
              LedgerFormat.encodeCommand(
                  new Command.Administer(new RegistryCommand.ChangeReplicas(List.of(), replicas))));
    }
    return last;
  }

  private static long drawHistoryId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  private void installStaging(long term) throws IOException {
    storage.getStaging().writeTerm(term, LocalReplica.getPeerId(config.replicaIndex()));
    storage.installStaging();
  }

  /** A term of another history would only depose the leader. */
  private static long getHighestTerm(Target target, LogSummary stored) {
    return Stream.concat(Stream.of(stored), target.reports().stream().map(ReplicaReport::log))
        .filter(log -> !hasOtherHistory(log, target.source().history()))
        .mapToLong(LogSummary::term)
        .max()
        .orElse(0);
  }

  private static boolean hasOtherHistory(LogSummary log, History history) {
    return log.condition() == LogCondition.INTACT && !history.includes(log.history());
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
