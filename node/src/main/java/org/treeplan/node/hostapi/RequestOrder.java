package org.treeplan.node.hostapi;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Refuses a request that a later one has overtaken while it waited for the ledger or the disk. Its
 * client has usually timed out, and the later request was confirmed. Thread-safe.
 */
final class RequestOrder {
  /** What a request overwrites. */
  enum Target {
    PLANS,
    OPT_OUT
  }

  private record Key(LocalDate date, Target target) {}

  private final AtomicLong arrivalCount = new AtomicLong();
  private final Map<Integer, LruCache<Key, AtomicLong>> appliedByAgent = new ConcurrentHashMap<>();

  /** Returns the sequence number of a request that has just arrived. */
  long recordArrival() {
    return arrivalCount.incrementAndGet();
  }

  <T> T applyRequest(
      int agent, LocalDate date, long sequence, Set<Target> targets, Supplier<T> write) {
    LruCache<Key, AtomicLong> applied =
        appliedByAgent.computeIfAbsent(agent, unused -> new LruCache<>(256));
    synchronized (applied) {
      List<AtomicLong> latest =
          targets.stream()
              .map(
                  target ->
                      applied.computeIfAbsent(new Key(date, target), unused -> new AtomicLong()))
              .toList();
      RefusedException.Reason.CONFLICT.require(
          latest.stream().allMatch(other -> other.get() < sequence),
          "a later request for %s has already been applied",
          date);
      T result = write.get();
      latest.forEach(other -> other.set(sequence));
      return result;
    }
  }
}
