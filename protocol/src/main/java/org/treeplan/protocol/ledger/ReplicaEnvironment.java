package org.treeplan.protocol.ledger;

import java.util.List;
import java.util.function.LongSupplier;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.crypto.LedgerKey;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;

/** All that a replica's protocol side takes from its process or from the simulator. */
public record ReplicaEnvironment(
    Ledger ledger,
    LedgerKey key,
    Scheduler scheduler,
    Network<Message> network,
    LongSupplier wallClockMillis,
    DropCounter drops,
    List<ReplicaRecord> configuredReplicas) {
  /** Creates the environment of a replica without addresses. */
  public ReplicaEnvironment(
      Ledger ledger,
      LedgerKey key,
      Scheduler scheduler,
      Network<Message> network,
      LongSupplier wallClockMillis,
      DropCounter drops) {
    this(ledger, key, scheduler, network, wallClockMillis, drops, List.of());
  }
}
