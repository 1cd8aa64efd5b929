package org.treeplan.testkit.simulation;

import java.util.stream.IntStream;

/**
 * The machines of a simulation. Stand-in agents are divided evenly among their hosts, in number
 * order.
 *
 * @param natHostCount how many hosts, counted from the last, have no address
 * @param enrolledCount how many hosts, counted from the last, are enrolled homes with one agent
 *     each
 */
public record ClusterShape(
    int agentCount,
    int hostCount,
    int natHostCount,
    int enrolledCount,
    int replicaCount,
    int slotCount,
    LinkModel link) {
  /**
   * Creates enrolled homes if {@code natHostCount} is {@code agentCount}, and otherwise stand-ins.
   */
  public ClusterShape(
      int agentCount,
      int hostCount,
      int natHostCount,
      int replicaCount,
      int slotCount,
      LinkModel link) {
    this(
        agentCount,
        hostCount,
        natHostCount,
        natHostCount == agentCount ? agentCount : 0,
        replicaCount,
        slotCount,
        link);
  }

  /**
   * Returns a cluster with the same agents, of which the last {@code homeCount} are enrolled homes.
   */
  public ClusterShape withEnrolledHomes(int homeCount) {
    return new ClusterShape(
        agentCount,
        Math.min(hostCount, agentCount - homeCount) + homeCount,
        homeCount,
        homeCount,
        replicaCount,
        slotCount,
        link);
  }

  public int getHost(int agent) {
    return agent < getStandInCount()
        ? (int) ((long) agent * getFirstEnrolledHost() / getStandInCount())
        : agent - agentCount + hostCount;
  }

  public IntStream streamAgents(int host) {
    return IntStream.range(getFirstAgent(host), getFirstAgent(host + 1));
  }

  /** Returns the number of the first host that is no stand-in. */
  public int getFirstEnrolledHost() {
    return hostCount - enrolledCount;
  }

  public int getStandInCount() {
    return agentCount - enrolledCount;
  }

  public boolean isBehindNat(int peer) {
    return peer >= hostCount - natHostCount;
  }

  private int getFirstAgent(int host) {
    int standInHostCount = getFirstEnrolledHost();
    return host < standInHostCount
        ? (int) (((long) host * getStandInCount() + standInHostCount - 1) / standInHostCount)
        : host - hostCount + agentCount;
  }
}
