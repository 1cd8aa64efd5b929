package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Shares read barriers among the hosts' queries, and paces them. A barrier is a round trip to a
 * quorum, which a steady stream of queries would otherwise repeat without a pause. Not thread-safe.
 */
final class QueryBarrier {
  /**
   * The pause between barriers is this fraction of the hosts' queueing allowance: 20 ms at 40,000
   * hosts.
   */
  private static final int BARRIERS_PER_QUEUEING_TIME = 200;

  private final Scheduler scheduler;
  private final Ledger ledger;
  private List<CompletableFuture<LedgerState>> waitingQueries = new ArrayList<>();
  private boolean isPausing;

  QueryBarrier(Scheduler scheduler, Ledger ledger) {
    this.scheduler = scheduler;
    this.ledger = ledger;
  }

  /**
   * Completes on the scheduler, once the local state includes all that was committed before this
   * call.
   */
  CompletableFuture<LedgerState> awaitLatestState() {
    CompletableFuture<LedgerState> query = new CompletableFuture<>();
    waitingQueries.add(query);
    submitBarrierIfDue();
    return query;
  }

  private void submitBarrierIfDue() {
    if (isPausing || waitingQueries.isEmpty()) {
      return;
    }
    List<CompletableFuture<LedgerState>> batch = waitingQueries;
    waitingQueries = new ArrayList<>();
    var unused =
        ledger
            .read(state -> state)
            .whenCompleteAsync(
                (state, failure) -> {
                  if (failure == null) {
                    batch.forEach(query -> query.complete(state));
                  } else {
                    batch.forEach(query -> query.completeExceptionally(failure));
                  }
                },
                scheduler);
    isPausing = true;
    int hostCount = ledger.getLocalState().readRegistry(Registry::getHostCount);
    scheduler.schedule(
        Timeouts.computeQueueingNanos(hostCount) / BARRIERS_PER_QUEUEING_TIME,
        () -> {
          isPausing = false;
          submitBarrierIfDue();
        });
  }
}
