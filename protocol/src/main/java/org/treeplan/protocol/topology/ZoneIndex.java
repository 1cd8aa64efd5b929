package org.treeplan.protocol.topology;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The agents of each zone of a grid, by roster index. A single zone needs no table. Immutable. */
public final class ZoneIndex {
  private final IntUnaryOperator zonesByAgent;
  private final int[] sizes;

  /** Per zone, its agents in ascending order; empty for a single zone. */
  private final int[][] agents;

  public ZoneIndex(int agentCount, int zoneCount, IntUnaryOperator zonesByAgent) {
    this.zonesByAgent = zonesByAgent;
    if (zoneCount == 1) {
      sizes = new int[] {agentCount};
      agents = new int[0][];
      return;
    }
    sizes = new int[zoneCount];
    for (int agent = 0; agent < agentCount; agent++) {
      sizes[getZone(agent)]++;
    }
    agents = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
    int[] counts = new int[zoneCount];
    for (int agent = 0; agent < agentCount; agent++) {
      int zone = getZone(agent);
      agents[zone][counts[zone]++] = agent;
    }
  }

  public int getZoneCount() {
    return sizes.length;
  }

  public int getZone(int agent) {
    return sizes.length == 1 ? 0 : zonesByAgent.applyAsInt(agent);
  }

  public int getSize(int zone) {
    return sizes[zone];
  }

  /** Returns the number of lower roster indexes in the zone of {@code agent}. */
  int getRank(int agent) {
    return agents.length == 0 ? agent : Arrays.binarySearch(agents[getZone(agent)], agent);
  }

  public int getAgent(int zone, int rank) {
    return agents.length == 0 ? rank : agents[zone][rank];
  }
}
