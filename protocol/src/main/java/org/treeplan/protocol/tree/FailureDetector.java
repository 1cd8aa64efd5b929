package org.treeplan.protocol.tree;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.treeplan.protocol.message.IterationKind;

/**
 * Tells a collector which of its relays, holders and children have failed, and which are only late.
 * Replacing a late role would add key agreement to a system that is already overloaded.
 */
final class FailureDetector {
  /** Shorter silences, such as garbage collection pauses, are no failure. */
  private static final long MIN_SILENCE_NANOS = 150_000_000;

  private static final long SINGLE_REQUEST_SILENCE_NANOS = 3_000_000_000L;
  private static final int MIN_UNANSWERED_COUNT = 2;
  private static final int MAX_UNANSWERED_COUNT = 64;

  private record PendingRequest(IterationKind kind, long iteration, long sentNanos) {}

  private final Map<Integer, Deque<PendingRequest>> unansweredByAgent = new HashMap<>();
  private final Set<Integer> timedOutAgents = new HashSet<>();
  private final Set<Integer> slowAgents = new HashSet<>();
  private int lateReplyCount;

  void recordRequest(IterationKind kind, int agent, long iteration, long nowNanos) {
    if (getUnanswered(agent).size() < MAX_UNANSWERED_COUNT) {
      getUnanswered(agent).add(new PendingRequest(kind, iteration, nowNanos));
    }
  }

  void recordReply(int agent, long iteration) {
    if (getUnanswered(agent).removeIf(request -> request.iteration() <= iteration)) {
      if (timedOutAgents.remove(agent)) {
        lateReplyCount++;
      } else {
        slowAgents.remove(agent);
      }
    }
  }

  /** Returns whether {@code agent} has left requests unanswered for longer than a stall lasts. */
  boolean isSilent(IterationKind kind, int agent, long nowNanos) {
    // A concurrent join or probe is not overdue merely because it outlasts a move.
    List<PendingRequest> overdue =
        getUnanswered(agent).stream()
            .filter(request -> request.kind().needsTokens() || !kind.needsTokens())
            .toList();
    return !overdue.isEmpty()
        && nowNanos - overdue.get(0).sentNanos()
            >= (overdue.size() >= MIN_UNANSWERED_COUNT
                ? MIN_SILENCE_NANOS
                : SINGLE_REQUEST_SILENCE_NANOS);
  }

  /** Records that a step timed out, and returns whether {@code agent} should be replaced. */
  boolean recordTimeout(IterationKind kind, int agent, long nowNanos) {
    Deque<PendingRequest> unanswered = getUnanswered(agent);
    boolean failed = isSilent(kind, agent, nowNanos);
    // Joins and probes have long timeouts, so there a late reply is no sign of overload.
    failed |= !kind.needsTokens() && !unanswered.isEmpty() && !slowAgents.add(agent);
    if (failed) {
      timedOutAgents.remove(agent);
    } else if (!unanswered.isEmpty()) {
      timedOutAgents.add(agent);
    }
    return failed;
  }

  /** Returns how many replies have just missed their timeout since the last call. */
  int takeLateReplyCount() {
    int count = lateReplyCount;
    lateReplyCount = 0;
    return count;
  }

  private Deque<PendingRequest> getUnanswered(int agent) {
    return unansweredByAgent.computeIfAbsent(
        agent, unused -> new ArrayDeque<>(MIN_UNANSWERED_COUNT));
  }
}
