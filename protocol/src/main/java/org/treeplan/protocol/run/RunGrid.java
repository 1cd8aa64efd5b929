package org.treeplan.protocol.run;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;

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

  /** Returns the number of agents that each node supplies. */
  public int[] countNodeAgents() {
    return sumByNode(zoneSizes);
  }

  /** Returns, for each node, the sum of {@code zoneCounts} over the zones that it supplies. */
  public int[] sumByNode(int[] zoneCounts) {
    int[] counts = new int[grid.nodes().size()];
    for (int zone = 0; zone < zoneSizes.length; zone++) {
      for (int node : grid.findPath(zone)) {
        counts[node] += zoneCounts[zone];
      }
    }
    return counts;
  }

  /**
   * Returns the indexes of the nodes in {@code grid} whose zones hold exactly their current homes.
   */
  public BitSet findExactNodes() {
    Set<String> omittedIds = Set.copyOf(omittedNodeIds);
    return IntStream.range(0, grid.nodes().size())
        .filter(node -> !omittedIds.contains(grid.nodes().get(node).id()))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /**
   * Returns the index of the node {@code id} among {@link #findExactNodes}, or {@link
   * Grid#NO_NODE}.
   */
  public int findExactNode(String id) {
    return findExactNodes().stream()
        .filter(index -> grid.nodes().get(index).id().equals(id))
        .findAny()
        .orElse(Grid.NO_NODE);
  }

  /** Returns every node of the operator's grid whose limits the run does not check. */
  public List<String> listUncheckedNodeIds() {
    return Stream.concat(omittedNodeIds.stream(), smallNodeIds.stream()).toList();
  }

  /** Returns the stored form of one total per zone. */
  public ZoneTotals packTotals(List<long[]> totals) {
    return grid.isEmpty() ? ZoneTotals.NONE : ZoneTotals.of(totals);
  }

  /** Returns what a host needs. It lacks the other agents' zones and all nodes. */
  public RunGrid toHostCopy(OwnZones own) {
    return new RunGrid(
        new Grid(List.of(), Collections.nCopies(grid.getZoneCount(), Grid.NO_NODE)),
        zoneSizes,
        new BitSet(),
        List.of(),
        List.of(),
        zoneMinMovers,
        Optional.of(own).filter(unused -> grid.getZoneCount() > 1),
        NodeCoverage.NONE);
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
