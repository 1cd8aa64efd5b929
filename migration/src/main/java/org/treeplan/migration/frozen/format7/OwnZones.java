package org.treeplan.migration.frozen.format7;

/**
 * What a host knows of the assignment of agents to zones: that of its own agents.
 *
 * @param firstIndex the roster index of the first row; a host's agents are consecutive
 * @param ranks by row, the number of lower roster indexes in the same zone
 */
public record OwnZones(int firstIndex, int[] zones, int[] ranks) {
  public int getZone(int rosterIndex) {
    return zones[rosterIndex - firstIndex];
  }
}
