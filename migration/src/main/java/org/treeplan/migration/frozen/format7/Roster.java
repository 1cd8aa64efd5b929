package org.treeplan.migration.frozen.format7;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The frozen set of agents in a run, as ranges of agent numbers in ascending order. An agent's
 * roster index is its rank in that order. A host gets a copy that is compaction.
 */
public record Roster(List<Range> ranges, int agentCount) {
  /** Counts the agents once, because each removed home adds a range. */
  public Roster(List<Range> ranges) {
    this(ranges, ranges.stream().mapToInt(Range::agentCount).sum());
  }

  /** Consecutively numbered agents that fill consecutively numbered hosts. */
  public record Range(int firstAgent, int agentCount, int firstHost, int agentsPerHost) {
    int getHost(int offset) {
      return firstHost + offset / agentsPerHost;
    }
  }

  /**
   * Appends the consecutive agents of one host to {@code ranges}, extending the last range if
   * possible.
   */
  public static void appendAgents(List<Range> ranges, int firstAgent, int agentCount, int host) {
    if (!ranges.isEmpty()) {
      Range last = ranges.get(ranges.size() - 1);
      if (last.agentsPerHost() == agentCount
          && last.firstAgent() + last.agentCount() == firstAgent
          && last.getHost(last.agentCount()) == host) {
        ranges.set(
            ranges.size() - 1,
            new Range(
                last.firstAgent(), last.agentCount() + agentCount, last.firstHost(), agentCount));
        return;
      }
    }
    ranges.add(new Range(firstAgent, agentCount, host, agentCount));
  }

  public int getAgentCount() {
    return agentCount;
  }

  /** Returns the agent numbers in roster order. */
  public IntStream streamAgents() {
    return ranges.stream()
        .flatMapToInt(
            range -> IntStream.range(range.firstAgent(), range.firstAgent() + range.agentCount()));
  }
}
