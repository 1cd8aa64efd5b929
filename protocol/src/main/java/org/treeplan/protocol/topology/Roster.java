package org.treeplan.protocol.topology;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The frozen set of agents in a run, as ranges of agent numbers in ascending order. An agent's
 * roster index is its rank in that order.
 */
public record Roster(List<Range> ranges) {
  /**
   * Consecutively numbered agents on one host.
   *
   * @param reachable whether the host accepts connections, which every tree role but member needs
   */
  public record Range(int firstAgent, int agentCount, int host, boolean reachable) {}

  public int getAgentCount() {
    return ranges.stream().mapToInt(Range::agentCount).sum();
  }

  /** Returns the agent numbers in roster order. */
  public IntStream streamAgents() {
    return ranges.stream()
        .flatMapToInt(
            range -> IntStream.range(range.firstAgent(), range.firstAgent() + range.agentCount()));
  }
}
