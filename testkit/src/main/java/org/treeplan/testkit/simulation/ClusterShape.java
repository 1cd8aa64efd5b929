package org.treeplan.testkit.simulation;

import java.util.stream.IntStream;

/**
 * The machines of a simulation. Agents are divided evenly among the hosts, in number order.
 *
 * @param natHostCount how many hosts, counted from the last, have no address. If all have none and
 *     one agent each, they are enrolled homes
 */
public record ClusterShape(
    int agentCount,
    int hostCount,
    int natHostCount,
    int replicaCount,
    int slotCount,
    LinkModel link) {
  public int getHost(int agent) {
    return (int) ((long) agent * hostCount / agentCount);
  }

  public IntStream streamAgents(int host) {
    return IntStream.range(getFirstAgent(host), getFirstAgent(host + 1));
  }

  /** Returns the number of the first host that is no stand-in. */
  public int getFirstEnrolledHost() {
    return natHostCount == agentCount ? 0 : hostCount;
  }

  public boolean isBehindNat(int peer) {
    return peer >= hostCount - natHostCount;
  }

  private int getFirstAgent(int host) {
    return (int) (((long) host * agentCount + hostCount - 1) / hostCount);
  }
}
