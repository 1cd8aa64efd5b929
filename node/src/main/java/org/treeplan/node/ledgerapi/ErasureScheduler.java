package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Registry;

/** Has the ledger erase removed homes, whether or not runs still open. */
final class ErasureScheduler {
  private static final Duration INTERVAL = Duration.ofHours(1);

  private final Ledger ledger;
  private Instant dueAt = Instant.MIN;

  ErasureScheduler(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Must be called periodically once the log is replayed. The next interval repeats a failure. */
  void eraseIfDue(Instant now) {
    if (ledger.isLeader() && now.isAfter(dueAt)) {
      dueAt = now.plus(INTERVAL);
      if (ledger.getLocalState().readRegistry(Registry::hasErasableAgents)) {
        var unused = ledger.execute(new Command.EraseRemovedAgents());
      }
    }
  }
}
