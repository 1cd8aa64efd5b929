package org.treeplan.protocol.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The frozen set of agents in a run, as ranges of agent numbers in ascending order. An agent's
 * roster index is its rank in that order. A host gets a copy that is {@link #compactFrom
 * compacted}.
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

  /**
   * Renumbers the agents from roster index {@code start} on and their hosts consecutively, so that
   * the size does not follow the removals. Each of them must have its own host. Roster indexes and
   * role draws are unchanged.
   */
  public Roster compactFrom(int start) {
    List<Range> kept = new ArrayList<>();
    int remaining = start;
    for (Range range : ranges) {
      if (remaining < range.agentCount()) {
        if (remaining > 0) {
          kept.add(
              new Range(range.firstAgent(), remaining, range.firstHost(), range.agentsPerHost()));
        }
        kept.add(
            new Range(
                range.firstAgent() + remaining,
                getAgentCount() - start,
                range.getHost(remaining),
                1));
        break;
      }
      kept.add(range);
      remaining -= range.agentCount();
    }
    return new Roster(kept);
  }

  /** In a compacted roster, gives index {@code index} its true {@code agentNumber} again. */
  public Roster restoreNumber(int index, int agentNumber) {
    List<Range> split = new ArrayList<>(ranges);
    Range last = split.remove(split.size() - 1);
    int offset = index - (getAgentCount() - last.agentCount());
    if (offset > 0) {
      split.add(new Range(last.firstAgent(), offset, last.firstHost(), 1));
    }
    split.add(new Range(agentNumber, last.agentCount() - offset, last.getHost(offset), 1));
    return new Roster(split);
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
