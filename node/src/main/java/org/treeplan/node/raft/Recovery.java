package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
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
import org.treeplan.node.raft.ReplicaProtocol.Shutdown;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;

/**
 * Brings the stored log up to date before Raft starts. It runs at every boot, because a replica
 * cannot detect that its disk was rolled back. See journal/0020-replica-recovery.md.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long WARNING_DELAY_MILLIS = 5_000;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  private enum Mode {
    WARM,
    COLD,
    WITNESSED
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
      Map<Integer, ReplicaReport> reports = client.pollReports(replica.getBoot()).join();
      Optional<Target> target =
          findWarmTarget(reports)
              .or(() -> findColdTarget(reports))
              .or(() -> findWitnessedTarget(reports));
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
            "Replica {} is recovering: {}", config.replicaIndex(), replica.getHealth().detail());
        nextWarningMillis = getElapsedMillis() + WARNING_INTERVAL_MILLIS;
      }
      Thread.sleep(Math.min(500, 20 + getElapsedMillis() / 50));
    }
  }

  /** Warm recovery: the other replicas commit a barrier that carries this boot's nonce. */
  private Optional<Target> findWarmTarget(Map<Integer, ReplicaReport> reports) {
    // An election in which this replica cast a forgotten vote must have timed out first.
    if (getElapsedMillis() < RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS) {
      return Optional.empty();
    }
    return client
        .commitBarrier(reports.values(), replica.getBoot().nonce())
        .map(source -> new Target(Mode.WARM, source, reports.values()));
  }

  /** Cold recovery: the highest log of all replicas, none of which rebooted between two polls. */
  private Optional<Target> findColdTarget(Map<Integer, ReplicaReport> firstPoll) {
    int replicaCount = config.addresses().size();
    Map<Integer, ReplicaReport> reports =
        firstPoll.size() < replicaCount ? firstPoll : client.pollReports(replica.getBoot()).join();
    List<String> absent = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      ReplicaReport first = firstPoll.get(index);
      ReplicaReport second = reports.get(index);
      if (first == null || second == null || first.bootNonce() != second.bootNonce()) {
        absent.add("replica " + index + " at " + config.addresses().get(index));
      }
    }
    if (!absent.isEmpty()) {
      replica.setRecoveryDetail(
          "no quorum is running, so every replica must answer; start or reconnect "
              + String.join(", ", absent)
              + " (with an empty data directory if its disk is lost)");
      return Optional.empty();
    }
    try {
      LogSource source = ColdRecoveryRule.selectSource(reports.values());
      if (!source.history().isPending() || source.replica() == config.replicaIndex()) {
        return Optional.of(new Target(Mode.COLD, source, reports.values()));
      }
      replica.setRecoveryDetail("replica " + source.replica() + " is starting the restored log");
    } catch (ColdRecoveryRule.BlockedException e) {
      replica.setRecoveryDetail(
          e.getMessage() + " (this replica's --data-dir is " + config.dataDirectory() + ")");
    }
    return Optional.empty();
  }

  /**
   * Witnessed recovery: all witnesses confirm that the stored log is the one of the last shutdown.
   */
  private Optional<Target> findWitnessedTarget(Map<Integer, ReplicaReport> reports) {
    LogSummary stored = replica.summarizeLog();
    List<Shutdown> shutdowns =
        reports.values().stream().flatMap(report -> report.callerShutdown().stream()).toList();
    return shutdowns.stream()
        .filter(shutdown -> shutdown.log().equals(stored))
        .filter(
            shutdown -> Collections.frequency(shutdowns, shutdown) == shutdown.witnesses().size())
        .findAny()
        .map(
            shutdown ->
                new Target(
                    Mode.WITNESSED,
                    new LogSource(config.replicaIndex(), stored.history(), stored.last()),
                    List.of()));
  }

  private LogSummary reachTarget(Target target) throws IOException {
    LogSummary stored = replica.summarizeLog();
    LogSource source = target.source();
    LogPosition last = stored.last();
    long term = getHighestTerm(target, stored);
    if (source.history().isPending()) {
      last = stageRestoredLog(target);
      installStaging(term);
    } else if (!stored.history().equals(source.history())
        || last.compareTo(source.position()) < 0
        // No stored log contains this boot's barrier, whatever its position.
        || target.mode() == Mode.WARM
        || stored.condition() == LogCondition.CORRUPT) {
      replica.setRecoveryDetail("copying the log from replica " + source.replica());
      last = LogTransfer.downloadLog(client, source, target.reports(), storage).position();
      term = Math.max(term, last.term());
      if (hasOtherHistory(stored, source.history()) && !stored.history().isPending()) {
        LOG.warn(
            "The log belongs to another restore than that of the majority, and was moved to {}",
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
    return new LogSummary(
        LogCondition.INTACT, term, last, storage.getLog().getHistoryFile().readHistory());
  }

  /**
   * Stages the restored log under a new restore id, followed by {@link Command.MarkRestored}, and
   * returns its last position. The other replicas copy it.
   */
  private LogPosition stageRestoredLog(Target target) throws IOException {
    var history =
        new History(
            new SecureRandom().nextLong(1, Long.MAX_VALUE),
            target.reports().stream()
                .flatMap(report -> report.log().history().restoreNonces().stream())
                .toList());
    LogDirectory staging = storage.getStaging();
    staging.createEmpty();
    for (String name : storage.getLog().listDataFiles()) {
      Files.copy(storage.getLog().resolveDataFile(name), staging.resolveDataFile(name));
    }
    staging.getHistoryFile().writeHistory(history);
    return staging.appendCommand(
        target.source().position(),
        LedgerFormat.encodeCommand(new Command.MarkRestored(history.restoreId())));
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
