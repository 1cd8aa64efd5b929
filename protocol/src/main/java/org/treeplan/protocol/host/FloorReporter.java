package org.treeplan.protocol.host;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Keeps the ledger's record of this host's privacy floor current, so that the ledger puts its
 * agents into zones that they accept. Their privacy does not depend on it: each agent checks its
 * own floor.
 */
final class FloorReporter {
  private static final long RETRY_NANOS = 5_000_000_000L;

  private final Scheduler scheduler;
  private final LedgerClient ledger;
  private final int host;
  private final List<AgentIdentity> identities;
  private final Supplier<OptionalLong> ledgerTimeMillis;

  /** Empty until the ledger has stated it, and after a request with an unknown outcome. */
  private OptionalInt storedFloor = OptionalInt.empty();

  private boolean isPending;
  private long lastNumber;

  FloorReporter(
      Scheduler scheduler,
      LedgerClient ledger,
      int host,
      List<AgentIdentity> identities,
      Supplier<OptionalLong> ledgerTimeMillis) {
    this.ledgerTimeMillis = ledgerTimeMillis;
    this.scheduler = scheduler;
    this.ledger = ledger;
    this.host = host;
    this.identities = identities;
  }

  void compareFloor(int ledgerFloor) {
    storedFloor = OptionalInt.of(ledgerFloor);
    reportFloor();
  }

  /**
   * Sends one request at a time, until the ledger has the highest floor of the agents. One whose
   * number is below that of an earlier process is refused, and succeeds at a later time.
   */
  void reportFloor() {
    int floor = identities.stream().mapToInt(AgentIdentity::getMinMoversFloor).max().orElse(1);
    if (isPending || storedFloor.equals(OptionalInt.of(floor))) {
      return;
    }
    isPending = true;
    lastNumber = Math.max(lastNumber + 1, ledgerTimeMillis.get().orElse(0));
    ledger.call(
        new Command.StoreFloor(host, floor, lastNumber),
        reply -> {
          storedFloor = reply instanceof Reply.Done ? OptionalInt.of(floor) : OptionalInt.empty();
          scheduler.schedule(
              storedFloor.isPresent() ? 0 : RETRY_NANOS,
              () -> {
                isPending = false;
                reportFloor();
              });
        });
  }
}
