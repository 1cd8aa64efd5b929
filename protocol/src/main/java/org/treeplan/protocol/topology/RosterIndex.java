package org.treeplan.protocol.topology;

import java.util.Arrays;
import java.util.BitSet;

/** A {@link Roster} expanded for lookup by roster index. Immutable. */
public final class RosterIndex {
  private final int[] agentNumbers;
  private final int[] hosts;
  private final BitSet reachable = new BitSet();

  public RosterIndex(Roster roster) {
    agentNumbers = roster.streamAgents().toArray();
    hosts = new int[agentNumbers.length];
    int index = 0;
    for (Roster.Range range : roster.ranges()) {
      for (int offset = 0; offset < range.agentCount(); offset++, index++) {
        hosts[index] = range.getHost(offset);
        reachable.set(index, !roster.unreachableHosts().get(hosts[index]));
      }
    }
  }

  public int getSize() {
    return hosts.length;
  }

  public int getAgentNumber(int index) {
    return agentNumbers[index];
  }

  /**
   * Returns the roster index of an agent number, or a negative value if it is not on the roster.
   */
  public int findIndex(int agentNumber) {
    return Arrays.binarySearch(agentNumbers, agentNumber);
  }

  public int getHost(int index) {
    return hosts[index];
  }

  public boolean isReachable(int index) {
    return reachable.get(index);
  }
}
