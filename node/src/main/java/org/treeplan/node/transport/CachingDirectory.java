package org.treeplan.node.transport;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * The directory of a host. It queries the ledger on demand, one batch at a time, and caches the
 * answers. While the ledger is unreachable, the last answer stands, and a host without one is
 * admitted on its CA-signed certificate until the ledger answers.
 */
public final class CachingDirectory extends ClusterDirectory {
  /** Bounds how long a revoked host stays connected. */
  private static final long ACCEPTED_KEY_TTL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** For addresses and refusals, which are read only while there is no connection. */
  private static final long SHORT_TTL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The pause after a query, which batches the lookups of a burst of new connections. */
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int MAX_CACHED_HOSTS = 8192;

  private record Answer(Optional<HostRecord> host, long receivedNanos) {}

  private final Scheduler scheduler;
  private final Function<int[], CompletableFuture<List<HostRecord>>> ledger;
  private final Map<Integer, Answer> cache =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final Map<Integer, CompletableFuture<Optional<Answer>>> pendingLookups = new HashMap<>();
  private boolean isQuerying;

  /** {@code ledger} returns the records of those of the given hosts that are enrolled. */
  public CachingDirectory(
      ClusterConfig cluster,
      Scheduler scheduler,
      Function<int[], CompletableFuture<List<HostRecord>>> ledger) {
    super(cluster);
    this.scheduler = scheduler;
    this.ledger = ledger;
  }

  @Override
  CompletableFuture<Optional<HostRecord>> findHost(int host) {
    return findAnswer(host, SHORT_TTL_NANOS).thenApply(answer -> answer.flatMap(Answer::host));
  }

  @Override
  CompletableFuture<Boolean> isHostAuthorized(int host, byte[] publicKey) {
    Answer cached = cache.get(host);
    boolean wasAccepted = cached != null && acceptsKey(cached.host(), publicKey);
    return findAnswer(host, wasAccepted ? ACCEPTED_KEY_TTL_NANOS : SHORT_TTL_NANOS)
        .thenApply(answer -> answer.isEmpty() || acceptsKey(answer.get().host(), publicKey));
  }

  private CompletableFuture<Optional<Answer>> findAnswer(int host, long ttlNanos) {
    Answer cached = cache.get(host);
    if (cached != null && scheduler.getNanoTime() - cached.receivedNanos() < ttlNanos) {
      return CompletableFuture.completedFuture(Optional.of(cached));
    }
    if (!isQuerying) {
      isQuerying = true;
      scheduler.schedule(0, this::queryLedger);
    }
    return pendingLookups.computeIfAbsent(host, absent -> new CompletableFuture<>());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes of the query are handled.
  private void queryLedger() {
    int[] hosts = pendingLookups.keySet().stream().mapToInt(Integer::intValue).toArray();
    isQuerying = hosts.length > 0;
    if (isQuerying) {
      CompletableFuture<Boolean> finished = new CompletableFuture<>();
      finished.thenRun(() -> completeLookups(hosts));
      scheduler.schedule(QUERY_TIMEOUT_NANOS, () -> finished.complete(true));
      ledger
          .apply(hosts)
          .whenCompleteAsync(
              (records, failure) -> {
                if (failure == null) {
                  cacheAnswers(hosts, records);
                }
                finished.complete(true);
              },
              scheduler);
    }
  }

  private void cacheAnswers(int[] hosts, List<HostRecord> records) {
    long now = scheduler.getNanoTime();
    for (int host : hosts) {
      cache.put(host, new Answer(Optional.empty(), now));
    }
    records.forEach(host -> cache.put(host.number(), new Answer(Optional.of(host), now)));
    while (cache.size() > MAX_CACHED_HOSTS) {
      cache.remove(cache.keySet().iterator().next());
    }
  }

  private void completeLookups(int[] hosts) {
    for (int host : hosts) {
      Objects.requireNonNull(pendingLookups.remove(host))
          .complete(Optional.ofNullable(cache.get(host)));
    }
    scheduler.schedule(QUERY_INTERVAL_NANOS, this::queryLedger);
  }
}
