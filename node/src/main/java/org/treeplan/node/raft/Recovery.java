package org.treeplan.node.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

/**
 * Brings the stored log up to date before Raft starts. It runs at every boot, because a replica
 * cannot detect that its disk was rolled back. See journal/0020-replica-recovery.md.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long WARNING_DELAY_MILLIS = 5_000;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  /** The log position and the term that this replica must reach. */
  private record Target(String mode, ReplicaClient.LogSource source, long term) {}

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
      Map<Integer, ReplicaReport> reports = client.pollReports().join();
      Optional<Target> target = findWarmTarget(reports).or(() -> findColdTarget(reports));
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
        .commitBarrier(reports.values(), replica.getReport().bootNonce())
        .map(source -> new Target("warm", source, getHighestTerm(reports)));
  }

  /** Cold recovery: the highest log of all replicas, none of which rebooted between two polls. */
  private Optional<Target> findColdTarget(Map<Integer, ReplicaReport> firstPoll) {
    int replicaCount = config.addresses().size();
    Map<Integer, ReplicaReport> reports =
        firstPoll.size() < replicaCount ? firstPoll : client.pollReports().join();
    List<String> absent = new ArrayList<>();
    Map<Integer, LogCondition> unusable = new TreeMap<>();
    for (int index = 0; index < replicaCount; index++) {
      ReplicaReport first = firstPoll.get(index);
      ReplicaReport second = reports.get(index);
      if (first == null || second == null || first.bootNonce() != second.bootNonce()) {
        absent.add("replica " + index + " at " + config.addresses().get(index));
      } else if (second.log().condition() != LogCondition.INTACT) {
        unusable.put(index, second.log().condition());
      }
    }
    if (!absent.isEmpty()) {
      replica.setRecoveryDetail(
          "no quorum is running, so every replica must answer; start or reconnect "
              + String.join(", ", absent)
              + " (with an empty data directory if its disk is lost)");
      return Optional.empty();
    }
    ReplicaReport best =
        Collections.max(reports.values(), Comparator.comparing(report -> report.log().last()));
    boolean isNewLedger =
        best.log().last().equals(LogPosition.EMPTY)
            && unusable.values().stream().allMatch(LogCondition.NEW::equals);
    if (!isNewLedger && 2 * unusable.size() > replicaCount) {
      replica.setRecoveryDetail(
          "a majority of the replicas has no usable log "
              + unusable
              + ", so committed data may be lost; mount the original data directories, or run 'treeplan restore' at every replica");
      return Optional.empty();
    }
    return Optional.of(
        new Target(
            "cold",
            new ReplicaClient.LogSource(best.health().index(), best.log().last()),
            getHighestTerm(reports)));
  }

  private LogSummary reachTarget(Target target) throws IOException {
    LogSummary stored = replica.getReport().log();
    LogPosition last = stored.last();
    long term = Math.max(stored.term(), target.term());
    if (last.compareTo(target.source().position()) < 0
        || stored.condition() == LogCondition.CORRUPT) {
      replica.setRecoveryDetail("copying the log from replica " + target.source().replica());
      last = LogTransfer.downloadLog(client, target.source(), storage);
      term = Math.max(term, last.term());
      storage.getStaging().writeTerm(term, LocalReplica.getPeerId(config.replicaIndex()));
      storage.installStaging();
    }
    LOG.info(
        "Replica {} finished {} recovery in {} ms: log was {} with last index {}, now has last index {} in term {}",
        config.replicaIndex(),
        target.mode(),
        getElapsedMillis(),
        stored.condition(),
        stored.last().index(),
        last.index(),
        term);
    replica.setRecoveryDetail("loading the log");
    return new LogSummary(LogCondition.INTACT, term, last);
  }

  private static long getHighestTerm(Map<Integer, ReplicaReport> reports) {
    return reports.values().stream().mapToLong(report -> report.log().term()).max().orElse(0);
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
