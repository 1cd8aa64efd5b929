package org.treeplan.node.raft;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.treeplan.node.raft.ReplicaProtocol.Boot;
import org.treeplan.node.raft.ReplicaProtocol.Shutdown;
import org.treeplan.node.raft.ReplicaProtocol.ShutdownNotice;

/**
 * Remembers with which log another replica stopped, for as long as that replica cannot have run
 * since. Its next boot then knows that its disk is no old copy, and needs no quorum to recover.
 * Nothing is stored, so this replica's own disk is not trusted either. See
 * journal/0575-restart-beside-a-dead-replica.md. Thread-safe.
 */
final class ShutdownWitness {
  /** Searches this replica's log for the barriers of warm recoveries. */
  interface BarrierFinder {
    /** Returns false only if no entry after {@code index} is a barrier of another boot. */
    boolean mayHaveBarrier(long index, long ignoredBootNonce);
  }

  private record Entry(Shutdown shutdown, OptionalLong nextBootNonce) {}

  private final BarrierFinder barriers;
  private final Map<Integer, Entry> entriesByReplica = new HashMap<>();

  /** Changes whenever a boot asks, so that a delayed notice cannot follow a later boot. */
  private long version = new SecureRandom().nextLong();

  ShutdownWitness(BarrierFinder barriers) {
    this.barriers = barriers;
  }

  synchronized long getVersion() {
    return version;
  }

  synchronized void recordShutdown(ShutdownNotice notice) {
    if (notice.witnessVersion() == version) {
      entriesByReplica.put(notice.replica(), new Entry(notice.shutdown(), OptionalLong.empty()));
    }
  }

  /**
   * Records that {@code boot} is recovering, and returns the shutdown that directly preceded it.
   */
  Optional<Shutdown> claimShutdown(Boot boot) {
    return assignShutdown(boot)
        .filter(shutdown -> !barriers.mayHaveBarrier(shutdown.appliedIndex(), boot.nonce()));
  }

  private synchronized Optional<Shutdown> assignShutdown(Boot boot) {
    version++;
    Entry entry = entriesByReplica.remove(boot.replica());
    if (entry == null || entry.nextBootNonce().orElse(boot.nonce()) != boot.nonce()) {
      return Optional.empty();
    }
    entriesByReplica.put(
        boot.replica(), new Entry(entry.shutdown(), OptionalLong.of(boot.nonce())));
    return Optional.of(entry.shutdown());
  }
}
