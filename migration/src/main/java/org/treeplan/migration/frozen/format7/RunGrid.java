package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The grid as it was frozen when a run opened.
 *
 * @param zoneSizes the agent count of each zone; empty without enforced nodes
 * @param zoneBits the zone of each roster index, in the fewest bits that hold every zone index,
 *     least significant first
 * @param omittedNodeIds nodes that have enough homes, but whose totals would reveal a smaller group
 *     or do not follow from the amended result
 * @param smallNodeIds the other nodes that are not enforced
 * @param zoneMinMovers the {@code min_movers} of each zone; empty if all have that of the tree
 * @param ownZones replaces {@code zoneBits} at a host
 */
public record RunGrid(
    Grid grid,
    int[] zoneSizes,
    BitSet zoneBits,
    List<String> omittedNodeIds,
    List<String> smallNodeIds,
    int[] zoneMinMovers,
    Optional<OwnZones> ownZones,
    NodeCoverage coverage) {
  public static final RunGrid NONE = create(Grid.NONE, new int[0], List.of(), List.of());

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
        grid,
        grid.isEmpty() ? new int[0] : sizes,
        bits,
        omittedNodeIds,
        smallNodeIds,
        new int[0],
        Optional.empty(),
        NodeCoverage.NONE);
  }

  public RunGrid withPolicy(int[] minMovers, NodeCoverage otherCoverage) {
    return new RunGrid(
        grid,
        zoneSizes,
        zoneBits,
        omittedNodeIds,
        smallNodeIds,
        minMovers,
        ownZones,
        otherCoverage);
  }

  public RunGrid addCaps(List<NodeCap> caps) {
    List<Grid.Node> nodes = new ArrayList<>(grid.nodes());
    caps.forEach(cap -> nodes.replaceAll(cap::applyTo));
    return withGrid(new Grid(nodes, grid.zoneNodes()));
  }

  public RunGrid withGrid(Grid other) {
    return new RunGrid(
        other,
        zoneSizes,
        zoneBits,
        omittedNodeIds,
        smallNodeIds,
        zoneMinMovers,
        ownZones,
        coverage);
  }

  public int getMinMovers(int zone, TreeSettings tree) {
    return zoneMinMovers.length == 0 ? tree.minMovers() : zoneMinMovers[zone];
  }

  public int getZone(int rosterIndex) {
    if (ownZones.isPresent()) {
      return ownZones.get().getZone(rosterIndex);
    }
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
        smallNodeIds,
        zoneMinMovers,
        ownZones,
        coverage);
  }

  RunGrid withoutAgents() {
    return new RunGrid(
        grid,
        zoneSizes,
        new BitSet(),
        omittedNodeIds,
        smallNodeIds,
        zoneMinMovers,
        Optional.empty(),
        coverage.withoutAgents());
  }

  private static int countZoneBits(Grid grid) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(grid.getZoneCount() - 1);
  }
}
