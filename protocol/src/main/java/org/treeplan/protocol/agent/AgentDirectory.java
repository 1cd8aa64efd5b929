package org.treeplan.protocol.agent;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Scheduler;

/** Looks up public keys at the ledger, combining the lookups of a short interval. */
public final class AgentDirectory {
  private static final long BATCH_INTERVAL_NANOS = 100_000_000;

  private final Scheduler scheduler;
  private final LedgerClient ledger;
  private final Set<Integer> batch = new TreeSet<>();
  private CompletableFuture<Map<Integer, Reply.PublicAgent>> batchResult =
      new CompletableFuture<>();

  public AgentDirectory(Scheduler scheduler, LedgerClient ledger) {
    this.scheduler = scheduler;
    this.ledger = ledger;
  }

  /** Returns the agents with the given numbers, in that order. Completes on the scheduler. */
  CompletableFuture<List<Reply.PublicAgent>> lookUp(List<Integer> numbers) {
    if (batch.isEmpty()) {
      batchResult =
          CompletableFuture.supplyAsync(
                  this::takeBatch, task -> scheduler.schedule(BATCH_INTERVAL_NANOS, task))
              .thenCompose(
                  agents ->
                      ledger.fetchPages(
                          agents, Query.GetAgents::new, Reply.Agents.class, Reply.Agents::agents))
              .thenApply(
                  agents ->
                      agents.stream()
                          .collect(Collectors.toMap(Reply.PublicAgent::number, agent -> agent)));
    }
    batch.addAll(numbers);
    return batchResult.thenApply(
        agents ->
            numbers.stream().map(number -> Objects.requireNonNull(agents.get(number))).toList());
  }

  private int[] takeBatch() {
    int[] numbers = batch.stream().mapToInt(Integer::intValue).toArray();
    batch.clear();
    return numbers;
  }
}
