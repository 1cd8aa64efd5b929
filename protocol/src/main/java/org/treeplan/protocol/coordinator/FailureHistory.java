package org.treeplan.protocol.coordinator;

import java.util.BitSet;

/**
 * Finds the members that keep failing in a run. One failure is no evidence, since an outage or the
 * loss of a gateway affects many sound devices.
 */
final class FailureHistory {
  /** The members that have answered since their last failure. */
  private final BitSet upAgents = new BitSet();

  private final BitSet failedAgents = new BitSet();
  private final BitSet unstableAgents = new BitSet();

  /** Counts a failure for each member that has answered, and is not among {@code reachable}. */
  void recordReachable(BitSet reachable) {
    BitSet lost = (BitSet) upAgents.clone();
    lost.andNot(reachable);
    lost.stream().forEach(this::recordFailure);
  }

  /** Counts a restart or a silence, unless it belongs to a failure that has been counted. */
  void recordFailure(int agent) {
    if (upAgents.get(agent)) {
      upAgents.clear(agent);
      unstableAgents.set(agent, failedAgents.get(agent));
      failedAgents.set(agent);
    }
  }

  void recordAnswer(int agent) {
    upAgents.set(agent);
  }

  boolean isUnstable(int agent) {
    return unstableAgents.get(agent);
  }
}
