package org.treeplan.node.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.raft.ReplicaProtocol.Shutdown;
import org.treeplan.node.raft.ReplicaProtocol.ShutdownNotice;
import org.treeplan.node.tls.Credentials;

/** Tells each {@link ShutdownWitness} the final log of a replica whose stop ends the quorum. */
record ShutdownAnnouncer(RaftConfig config, Credentials credentials) {
  /** A slow witness is worth waiting for: without it, the next boot waits for every replica. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(5);

  /** {@code replica} has run Raft and is closed, and its data directory is still locked. */
  void announceShutdown(LocalReplica replica) throws IOException {
    try (var client = new ReplicaClient(config.addresses(), credentials)) {
      int requiredCount = config.addresses().size() / 2;
      Map<Integer, ReplicaReport> reports = client.pollReports().join();
      if (reports.size() < requiredCount) {
        reports = client.pollReports(WITNESS_TIMEOUT).join();
      }
      List<ReplicaReport> witnesses =
          reports.values().stream()
              .filter(report -> report.health().index() != config.replicaIndex())
              .filter(report -> report.health().isRunningRaft())
              .toList();
      // More replicas are a quorum. Fewer need not have a member in every quorum of the others.
      if (witnesses.isEmpty() || witnesses.size() != requiredCount) {
        return;
      }
      Optional<LogSummary> log = replica.inspectClosedLog();
      if (log.isEmpty()) {
        return;
      }
      var shutdown =
          new Shutdown(
              log.get(),
              replica.getStateMachine().getAppliedIndex(),
              witnesses.stream().map(report -> report.health().index()).toList());
      for (ReplicaReport witness : witnesses) {
        client.notifyShutdown(
            witness.health().index(),
            new ShutdownNotice(config.replicaIndex(), witness.witnessVersion(), shutdown),
            WITNESS_TIMEOUT);
      }
    }
  }
}
