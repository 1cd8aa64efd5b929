package org.treeplan.protocol.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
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
   * Returns the leader if only {@code requested} has failed recently, and otherwise {@code
   * requested}.
   */
  int selectReplica(int requested) {
    int alternative = leader.orElse(requested);
    return hasFailed(requested) && !hasFailed(alternative) ? alternative : requested;
  }

  private boolean hasFailed(int replica) {
    Long failureNanos = failureNanosByReplica.get(replica);
    return failureNanos != null
        && scheduler.getNanoTime() - failureNanos < Timeouts.MAX_LATENCY_NANOS;
  }
}
