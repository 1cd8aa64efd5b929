package org.treeplan.protocol.topology;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.treeplan.protocol.run.TreeSettings;

/** The agents of each zone of a grid, by roster index. A single zone needs no table. Immutable. */
public final class ZoneIndex {
  private final IntUnaryOperator zonesByAgent;
  private final IntUnaryOperator ranksByAgent;
  private final int[] sizes;

  /** Empty if every zone has the {@code min_movers} of the tree. */
  private final int[] minMovers;

  /** Per zone, its agents in ascending order; empty for a single zone. */
  private final int[][] agents;

  /**
   * Creates an index that knows only the agents that the two functions know, and has no {@link
   * #getAgent}.
   */
  public ZoneIndex(
      int[] sizes, int[] minMovers, IntUnaryOperator zonesByAgent, IntUnaryOperator ranksByAgent) {
    this.minMovers = minMovers;
    this.sizes = sizes;
    this.zonesByAgent = zonesByAgent;
    this.ranksByAgent = ranksByAgent;
    agents = new int[0][];
  }

  public ZoneIndex(int agentCount, int zoneCount, IntUnaryOperator zonesByAgent) {
    this(agentCount, zoneCount, new int[0], zonesByAgent);
  }

  public ZoneIndex(int agentCount, int zoneCount, int[] minMovers, IntUnaryOperator zonesByAgent) {
    this.minMovers = minMovers;
    this.zonesByAgent = zonesByAgent;
    ranksByAgent = this::searchRank;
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

  int getMinMovers(int zone, TreeSettings settings) {
    return minMovers.length == 0 ? settings.minMovers() : minMovers[zone];
  }

  boolean hasSmallZones() {
    return minMovers.length > 0;
  }

  public int getSize(int zone) {
    return sizes[zone];
  }

  /** Returns the number of lower roster indexes in the zone of {@code agent}. */
  public int getRank(int agent) {
    return sizes.length == 1 ? agent : ranksByAgent.applyAsInt(agent);
  }

  private int searchRank(int agent) {
    return Arrays.binarySearch(agents[getZone(agent)], agent);
  }

  public int getAgent(int zone, int rank) {
    return sizes.length == 1 ? rank : agents[zone][rank];
  }
}
