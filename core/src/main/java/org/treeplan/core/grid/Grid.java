package org.treeplan.core.grid;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.validation.Arguments;

/**
 * The congestion points that a run enforces. A <em>zone</em> is the set of homes whose lowest
 * enforced node is the same, and a node's total is the sum of the zones in its subtree. Zone totals
 * are in the {@link Aggregate} layout; a grid without nodes never reads them.
 *
 * @param nodes each parent precedes its children
 * @param zoneNodes for each zone, the index of its lowest node, or {@link #NO_NODE}. An empty list
 *     stands for one zone under no node
 */
public record Grid(List<Node> nodes, List<Integer> zoneNodes) {
  public static final int NO_NODE = -1;
  public static final Grid NONE = new Grid(List.of(), List.of());

  /**
   * No roster imports or exports 100 GW. A limit asks for no more, so summed shortfalls fit a long.
   */
  private static final long MAX_REQUIRED_WATTS = 100_000_000_000L;

  /**
   * A node whose total and other load must add up to between {@code -exportLimitWatts} and {@code
   * importLimitWatts}, unless {@code slots} has other limits.
   *
   * @param parentIndex of the nearest enforced ancestor, or {@link #NO_NODE}
   */
  public record Node(
      String id, int parentIndex, long importLimitWatts, long exportLimitWatts, SlotLimits slots) {
    public Node(String id, int parentIndex, long importLimitWatts, long exportLimitWatts) {
      this(id, parentIndex, importLimitWatts, exportLimitWatts, SlotLimits.NONE);
    }

    public long getImportLimitWatts(int slot) {
      return SlotLimits.getValue(slots.importWatts(), slot, importLimitWatts);
    }

    public long getExportLimitWatts(int slot) {
      return SlotLimits.getValue(slots.exportWatts(), slot, exportLimitWatts);
    }

    public long getEstimatedWatts(int slot) {
      return SlotLimits.getValue(slots.estimatedWatts(), slot, 0);
    }

    /** Returns all load that counts against the limits beside the total, including the estimate. */
    public long getOtherLoadWatts(int slot) {
      return SlotLimits.getValue(slots.otherLoadWatts(), slot, 0) + getEstimatedWatts(slot);
    }

    /** Returns the highest total of the node's zones that meets the import limit. */
    public long getUpperWatts(int slot) {
      return Math.max(-MAX_REQUIRED_WATTS, subtractOtherLoad(getImportLimitWatts(slot), slot));
    }

    /** Returns the lowest total that meets the export limit, which yields to the import limit. */
    public long getLowerWatts(int slot) {
      return Math.min(
          subtractOtherLoad(-getExportLimitWatts(slot), slot),
          Math.min(MAX_REQUIRED_WATTS, getUpperWatts(slot)));
    }

    /** Returns {@code watts} minus the nearest total that meets both limits. */
    public long computeShortfallWatts(int slot, long watts) {
      return watts - Math.max(getLowerWatts(slot), Math.min(watts, getUpperWatts(slot)));
    }

    private long subtractOtherLoad(long limitWatts, int slot) {
      long maxWatts = Objective.MAX_CURVE_VALUE;
      return Math.max(-maxWatts, Math.min(limitWatts - getOtherLoadWatts(slot), maxWatts));
    }

    public Node withId(String other) {
      return new Node(other, parentIndex, importLimitWatts, exportLimitWatts, slots);
    }

    public Node withParent(int index) {
      return new Node(id, index, importLimitWatts, exportLimitWatts, slots);
    }

    public Node withSlots(SlotLimits other) {
      return new Node(id, parentIndex, importLimitWatts, exportLimitWatts, other);
    }
  }

  /**
   * The slots in which one node exceeds a limit.
   *
   * @param shortfallWatts for each of {@code slots}, the total minus the limit: positive above the
   *     import limit, negative beyond the export limit
   */
  public record Violation(int nodeIndex, List<Integer> slots, List<Long> shortfallWatts) {}

  public Grid {
    nodes = List.copyOf(nodes);
    zoneNodes = zoneNodes.isEmpty() ? List.of(NO_NODE) : List.copyOf(zoneNodes);
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      String suffix = " of node " + node.id();
      long maxWatts = Objective.MAX_CURVE_VALUE;
      Arguments.requireRange("parent index" + suffix, node.parentIndex(), NO_NODE, index - 1L);
      Arguments.requireRange("import limit in W" + suffix, node.importLimitWatts(), 0, maxWatts);
      Arguments.requireRange("export limit in W" + suffix, node.exportLimitWatts(), 0, maxWatts);
    }
    for (int node : zoneNodes) {
      Arguments.requireRange("node index of a zone", node, NO_NODE, nodes.size() - 1L);
    }
  }

  public boolean isEmpty() {
    return nodes.isEmpty();
  }

  public int getZoneCount() {
    return zoneNodes.size();
  }

  /** Returns the indexes of the nodes that supply {@code zone}, from the lowest to the highest. */
  public int[] findPath(int zone) {
    int depth = 0;
    for (int node = zoneNodes.get(zone); node != NO_NODE; node = nodes.get(node).parentIndex()) {
      depth++;
    }
    int[] path = new int[depth];
    for (int index = 0; index < depth; index++) {
      path[index] = index == 0 ? zoneNodes.get(zone) : nodes.get(path[index - 1]).parentIndex();
    }
    return path;
  }

  /** Returns the grid for totals that lack their first {@code slotCount} slots. */
  public Grid dropFirstSlots(int slotCount) {
    return new Grid(
        nodes.stream().map(node -> node.withSlots(node.slots().dropFirstSlots(slotCount))).toList(),
        zoneNodes);
  }

  /** Returns each node's total, in the layout of {@code zoneTotals}. */
  public List<long[]> computeNodeTotals(List<long[]> zoneTotals) {
    if (isEmpty()) {
      return List.of();
    }
    Arguments.requireRange("zone total count", zoneTotals.size(), getZoneCount(), getZoneCount());
    List<long[]> totals = nodes.stream().map(node -> new long[zoneTotals.get(0).length]).toList();
    for (int zone = 0; zone < getZoneCount(); zone++) {
      if (zoneNodes.get(zone) != NO_NODE) {
        Aggregate.add(totals.get(zoneNodes.get(zone)), zoneTotals.get(zone));
      }
    }
    for (int node = nodes.size() - 1; node >= 0; node--) {
      if (nodes.get(node).parentIndex() != NO_NODE) {
        Aggregate.add(totals.get(nodes.get(node).parentIndex()), totals.get(node));
      }
    }
    return totals;
  }

  /** Returns the nodes that exceed a limit from {@code firstSlot} on, in ascending order. */
  public List<Violation> findViolations(List<long[]> zoneTotals, int firstSlot) {
    return findViolations(zoneTotals, firstSlot, Integer.MAX_VALUE);
  }

  /** Like {@link #findViolations(List, int)}, for the slots before {@code endSlot}. */
  public List<Violation> findViolations(List<long[]> zoneTotals, int firstSlot, int endSlot) {
    List<long[]> totals = computeNodeTotals(zoneTotals);
    List<Violation> violations = new ArrayList<>();
    for (int index = 0; index < totals.size(); index++) {
      long[] total = totals.get(index);
      List<Integer> slots = new ArrayList<>();
      List<Long> shortfalls = new ArrayList<>();
      for (int slot = firstSlot; slot < Math.min(endSlot, Aggregate.getSlotCount(total)); slot++) {
        long shortfall = nodes.get(index).computeShortfallWatts(slot, total[slot]);
        if (shortfall != 0) {
          slots.add(slot);
          shortfalls.add(shortfall);
        }
      }
      if (!slots.isEmpty()) {
        violations.add(new Violation(index, slots, shortfalls));
      }
    }
    return violations;
  }

  /** Returns the sum of the magnitudes of all shortfalls of {@link #findViolations}. */
  public long computeViolationWatts(List<long[]> zoneTotals, int firstSlot) {
    return computeViolationWatts(zoneTotals, firstSlot, Integer.MAX_VALUE);
  }

  /** Like {@link #computeViolationWatts(List, int)}, for the slots before {@code endSlot}. */
  public long computeViolationWatts(List<long[]> zoneTotals, int firstSlot, int endSlot) {
    List<long[]> totals = computeNodeTotals(zoneTotals);
    long sum = 0;
    for (int index = 0; index < totals.size(); index++) {
      long[] total = totals.get(index);
      for (int slot = firstSlot; slot < Math.min(endSlot, Aggregate.getSlotCount(total)); slot++) {
        sum += Math.abs(nodes.get(index).computeShortfallWatts(slot, total[slot]));
      }
    }
    return sum;
  }

  /**
   * Returns the exact cost of a round: the violation of the node limits outside the frozen slots,
   * if there are nodes, and then the terms of {@code objective}.
   */
  public Cost computeCost(Objective objective, long[] total, List<long[]> zoneTotals) {
    List<BigInteger> terms = new ArrayList<>(objective.computeCost(total).terms());
    if (!isEmpty()) {
      long violationWatts = computeViolationWatts(zoneTotals, objective.frozenSlotCount());
      terms.add(0, BigInteger.valueOf(violationWatts));
    }
    return new Cost(terms);
  }
}
