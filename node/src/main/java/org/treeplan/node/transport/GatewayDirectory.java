package org.treeplan.node.transport;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * The directory of a standalone gateway. It caches no host: each lookup is answered by a ledger
 * query that is sent after it, and simultaneous lookups share one.
 */
public final class GatewayDirectory extends ClusterDirectory {
  private record Lookup(int host, String keyFingerprint, CompletableFuture<Authorization> result) {}

  private final Function<int[], CompletableFuture<Reply.Hosts>> ledger;
  private final Queue<Lookup> waitingLookups = new ArrayDeque<>();
  private final ReplicaStore store;
  private final Executor eventLoop;
  private final AtomicLong keyVersion = new AtomicLong();
  private volatile List<ReplicaRecord> replicas;
  private volatile List<ReplicaRecord> alternativeReplicas = List.of();
  private boolean isQuerying;

  /** {@code ledger} returns the records of the given hosts, and completes on {@code eventLoop}. */
  public GatewayDirectory(
      ReplicaStore store,
      Executor eventLoop,
      Function<int[], CompletableFuture<Reply.Hosts>> ledger) {
    super(store.cluster());
    this.store = store;
    this.eventLoop = eventLoop;
    replicas = store.readReplicas();
    this.ledger = ledger;
  }

  @Override
  public List<ReplicaRecord> getReplicaRecords() {
    return replicas.isEmpty() ? alternativeReplicas : replicas;
  }

  /** Uses the replicas of {@code list} from now on, and after a restart. */
  public void replaceReplicas(Reply.Gateways list) {
    if (!list.replicas().equals(replicas)) {
      replicas = list.replicas();
      store.writeReplicas(replicas);
    }
  }

  /**
   * Switches between the configured addresses and those in a replica's configuration, while the
   * ledger lists none. Either may be right: a replica may have moved, or be behind a proxy.
   */
  public void alternateAddresses(Reply.Gateways list) {
    alternativeReplicas = alternativeReplicas.isEmpty() ? list.configuredReplicas() : List.of();
  }

  /** Marks all earlier authorizations as stale. */
  public void invalidateKeys() {
    keyVersion.incrementAndGet();
  }

  @Override
  public long getKeyVersion() {
    return keyVersion.get();
  }

  @Override
  CompletableFuture<Authorization> authorizeOtherPeer(int peer, String keyFingerprint) {
    Lookup lookup = new Lookup(peer, keyFingerprint, new CompletableFuture<>());
    eventLoop.execute(
        () -> {
          waitingLookups.add(lookup);
          startQueryIfIdle();
        });
    return lookup.result();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes of the query are handled.
  private void startQueryIfIdle() {
    if (isQuerying || waitingLookups.isEmpty()) {
      return;
    }
    isQuerying = true;
    List<Lookup> batch = takeLookups(Query.MAX_LOOKUP_COUNT);
    ledger
        .apply(batch.stream().mapToInt(Lookup::host).toArray())
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                completeLookups(batch, reply);
              } else {
                // Failing the waiting lookups too bounds the queue while the ledger is unreachable.
                Stream.concat(batch.stream(), takeLookups(Integer.MAX_VALUE).stream())
                    .forEach(lookup -> lookup.result().completeExceptionally(failure));
              }
              isQuerying = false;
              startQueryIfIdle();
            });
  }

  private List<Lookup> takeLookups(int maxCount) {
    return Stream.generate(waitingLookups::remove)
        .limit(Math.min(maxCount, waitingLookups.size()))
        .toList();
  }

  private static void completeLookups(List<Lookup> batch, Reply.Hosts reply) {
    Map<Integer, HostRecord> hostsByNumber = new HashMap<>();
    reply.hosts().forEach(host -> hostsByNumber.put(host.number(), host));
    for (Lookup lookup : batch) {
      Optional<HostRecord> host = Optional.ofNullable(hostsByNumber.get(lookup.host()));
      // The reply is linearizable, and the CA certifies only keys that the ledger has enrolled.
      lookup
          .result()
          .complete(
              authorizeHost(host, lookup.keyFingerprint(), reply.firstEnrolledHost())
                  .orElse(host.isPresent() ? Authorization.REVOKED : Authorization.UNKNOWN));
    }
  }
}
