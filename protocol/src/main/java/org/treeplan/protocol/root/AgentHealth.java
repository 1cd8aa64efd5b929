package org.treeplan.protocol.root;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.topology.Team;

/**
 * What the root knows about which agents are up, from attendance and from the teams that failed.
 */
final class AgentHealth {
  private static final int RECENT_ITERATION_COUNT = 4;

  private final Map<Integer, Deque<BitSet>> attendanceByLane = new HashMap<>();

  /** Per agent, the failed teams that it was in since it last replied as a member. */
  private final Map<Integer, Integer> failureCounts = new HashMap<>();

  void recordAttendance(IterationKind kind, BitSet attendance) {
    Deque<BitSet> recent =
        attendanceByLane.computeIfAbsent(kind.getLane(), unused -> new ArrayDeque<>());
    recent.addFirst(attendance);
    if (recent.size() > RECENT_ITERATION_COUNT) {
      recent.removeLast();
    }
    failureCounts.keySet().removeIf(attendance::get);
  }

  void recordFailure(Team team) {
    streamAgents(team).forEach(agent -> failureCounts.merge(agent, 1, Integer::sum));
  }

  /** Returns a score that is higher for a team that is more likely to work. */
  int computeScore(Team team) {
    return streamAgents(team)
        .map(agent -> (hasReplied(agent) ? 1 : 0) - 2 * failureCounts.getOrDefault(agent, 0))
        .sum();
  }

  private boolean hasReplied(int agent) {
    for (Deque<BitSet> recent : attendanceByLane.values()) {
      for (BitSet attendance : recent) {
        if (attendance.get(agent)) {
          return true;
        }
      }
    }
    return false;
  }

  private static IntStream streamAgents(Team team) {
    return IntStream.of(team.collector(), team.firstHolder(), team.secondHolder());
  }
}
