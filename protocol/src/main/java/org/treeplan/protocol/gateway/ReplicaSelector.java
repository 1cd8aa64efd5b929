package org.treeplan.protocol.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Diverts the hosts' requests from a replica that this gateway cannot reach. Each host would
 * otherwise find that out by its own timeout.
 */
final class ReplicaSelector {
  private final Scheduler scheduler;
  private final Map<Integer, Long> failureNanosByReplica = new HashMap<>();
  private OptionalInt leader = OptionalInt.empty();

  ReplicaSelector(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordLeader(int replica) {
    leader = OptionalInt.of(replica);
    failureNanosByReplica.remove(replica);
  }

  /** Must be called for each failed dial, because a failure expires. */
  void recordFailure(int replica) {
    failureNanosByReplica.put(replica, scheduler.getNanoTime());
  }

  /**
   * Returns {@code requested} unless it has failed recently, and the leader or another of {@code
   * current} has not.
   */
  int selectReplica(int requested, List<Integer> current) {
    return hasFailed(requested)
        ? Stream.concat(leader.stream().boxed(), current.stream())
            .filter(replica -> !hasFailed(replica))
            .findFirst()
            .orElse(requested)
        : requested;
  }

  private boolean hasFailed(int replica) {
    Long failureNanos = failureNanosByReplica.get(replica);
    return failureNanos != null
        && scheduler.getNanoTime() - failureNanos < Timeouts.MAX_LATENCY_NANOS;
  }
}
