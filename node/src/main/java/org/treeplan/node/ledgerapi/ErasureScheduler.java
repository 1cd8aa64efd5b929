package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * Reports this replica's clock, and has the ledger erase removed homes, whether or not runs still
 * open.
 */
final class ErasureScheduler {
  private static final Duration INTERVAL = Duration.ofHours(1);

  private final Ledger ledger;
  private final int replicaIndex;
  private final List<ReplicaRecord> configuredReplicas;
  private Instant reportedAt = Instant.EPOCH;

  ErasureScheduler(Ledger ledger, int replicaIndex, List<ReplicaRecord> configuredReplicas) {
    this.ledger = ledger;
    this.replicaIndex = replicaIndex;
    this.configuredReplicas = configuredReplicas;
  }

  /** Must be called periodically once the log is replayed. The next interval repeats a failure. */
  void eraseIfDue(Instant now) {
    if (Duration.between(reportedAt, now).abs().compareTo(INTERVAL) >= 0) {
      reportedAt = now;
      int replicaCount =
          ledger
              .getLocalState()
              .readRegistry(Registry::getReplicaSet)
              .orElse(configuredReplicas)
              .replicas()
              .size();
      var unused =
          ledger
              .execute(new Command.ReportClock(replicaIndex, replicaCount, now.toEpochMilli()))
              .thenRun(this::eraseRemovedAgents);
    }
  }

  /** Runs at every replica, since its report may be the one that completes a majority. */
  private void eraseRemovedAgents() {
    if (ledger.getLocalState().readRegistry(Registry::hasErasableAgents)) {
      var unused = ledger.execute(new Command.EraseRemovedAgents());
    }
  }
}
