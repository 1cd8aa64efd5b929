package org.treeplan.protocol.coordinator;

import java.util.HashMap;
import java.util.Map;
import org.treeplan.protocol.token.TokenTable;

/**
 * The members whose joins the root has rolled back because they raised the cost. They are left out
 * of the next sums, so that they keep no later home out. Each half of a rejected sum is retried at
 * another time, which separates the joins that fit from those that do not.
 */
final class RejectedJoins {
  /** With less time left, the search could not admit a retry. */
  private static final long MIN_REMAINING_MILLIS = 5_000;

  /** In milliseconds until the run closes. */
  private final Map<Integer, Long> retryMillisByAgent = new HashMap<>();

  void recordRollback(TokenTable working, TokenTable committed, long remainingMillis) {
    int rank = 0;
    for (int agent = 0; agent < working.getSize(); agent++) {
      if (working.isJoined(agent) && working.get(agent).hasOtherPlansThan(committed.get(agent))) {
        retryMillisByAgent.put(agent, remainingMillis * (2 + rank++ % 2) / 4);
      }
    }
  }

  /** A member that has restarted or has new plans may fit now. */
  void recordChange(int agent) {
    retryMillisByAgent.remove(agent);
  }

  void removeDue(long remainingMillis) {
    if (remainingMillis > MIN_REMAINING_MILLIS) {
      retryMillisByAgent.values().removeIf(retryMillis -> remainingMillis <= retryMillis);
    }
  }

  boolean containsAgent(int agent) {
    return retryMillisByAgent.containsKey(agent);
  }
}
