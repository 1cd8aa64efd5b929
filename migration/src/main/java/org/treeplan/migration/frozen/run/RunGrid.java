package org.treeplan.migration.frozen.run;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The grid as it was frozen when a run opened.
 *
 * @param zoneSizes the agent count of each zone; empty without enforced nodes
 * @param zoneBits the zone of each roster index, in the fewest bits that hold every zone index,
 *     least significant first. Every host downloads it
 * @param omittedNodeIds nodes that have enough homes, but whose totals would reveal a smaller group
 *     or do not follow from the amended result
 * @param smallNodeIds the other nodes that are not enforced
 */
public record RunGrid(
    Grid grid,
    int[] zoneSizes,
    BitSet zoneBits,
    List<String> omittedNodeIds,
    List<String> smallNodeIds) {
  public static final RunGrid NONE =
      new RunGrid(Grid.NONE, new int[0], new BitSet(), List.of(), List.of());

  /** Creates a run's grid in which roster index {@code i} is in zone {@code zones[i]}. */
  public static RunGrid create(
      Grid grid, int[] zones, List<String> omittedNodeIds, List<String> smallNodeIds) {
    int[] sizes = new int[grid.getZoneCount()];
    int bitCount = countZoneBits(grid);
    BitSet bits = new BitSet();
    for (int index = 0; index < zones.length; index++) {
      sizes[zones[index]]++;
      for (int bit = 0; bit < bitCount; bit++) {
        bits.set(index * bitCount + bit, ((zones[index] >> bit) & 1) != 0);
      }
    }
    return new RunGrid(
        grid, grid.isEmpty() ? new int[0] : sizes, bits, omittedNodeIds, smallNodeIds);
  }

  public int getZone(int rosterIndex) {
    int bitCount = countZoneBits(grid);
    int zone = 0;
    for (int bit = 0; bit < bitCount; bit++) {
      zone |= zoneBits.get(rosterIndex * bitCount + bit) ? 1 << bit : 0;
    }
    return zone;
  }

  /** Returns the stored form of one total per zone. */
  public ZoneTotals packTotals(List<long[]> totals) {
    return grid.isEmpty() ? ZoneTotals.NONE : ZoneTotals.of(totals);
  }

  public RunGrid addOmittedNodes(List<String> ids) {
    return new RunGrid(
        grid,
        zoneSizes,
        zoneBits,
        Stream.concat(omittedNodeIds.stream(), ids.stream()).toList(),
        smallNodeIds);
  }

  RunGrid withoutAgents() {
    return new RunGrid(grid, zoneSizes, new BitSet(), omittedNodeIds, smallNodeIds);
  }

  private static int countZoneBits(Grid grid) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(grid.getZoneCount() - 1);
  }
}
