package org.treeplan.testkit.simulation;

import java.util.stream.IntStream;

/**
 * The machines of a simulation. Agents are divided evenly among the hosts, in number order.
 *
 * @param natHostCount how many hosts, counted from the last, accept no connections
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

  public boolean isBehindNat(int peer) {
    return peer >= hostCount - natHostCount;
  }

  private int getFirstAgent(int host) {
    return (int) (((long) host * agentCount + hostCount - 1) / hostCount);
  }
}
