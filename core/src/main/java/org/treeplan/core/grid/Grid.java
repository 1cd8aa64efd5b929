package org.treeplan.core.grid;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
   * A node whose total must be from {@code -exportLimitWatts} to {@code importLimitWatts}.
   *
   * @param parentIndex of the nearest enforced ancestor, or {@link #NO_NODE}
   */
  public record Node(String id, int parentIndex, long importLimitWatts, long exportLimitWatts) {
    /** Returns the value within the limits that is nearest to {@code watts}. */
    public long clampWatts(long watts) {
      return Math.max(-exportLimitWatts, Math.min(watts, importLimitWatts));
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
    return IntStream.iterate(
            zoneNodes.get(zone), node -> node != NO_NODE, node -> nodes.get(node).parentIndex())
        .toArray();
  }

  /** Returns each node's total, in the layout of {@code zoneTotals}. */
  public List<long[]> computeNodeTotals(List<long[]> zoneTotals) {
    if (isEmpty()) {
      return List.of();
    }
    Arguments.requireRange("zone total count", zoneTotals.size(), getZoneCount(), getZoneCount());
    List<long[]> totals = nodes.stream().map(node -> new long[zoneTotals.get(0).length]).toList();
    for (int zone = 0; zone < getZoneCount(); zone++) {
      for (int node : findPath(zone)) {
        Aggregate.add(totals.get(node), zoneTotals.get(zone));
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
        long shortfall = total[slot] - nodes.get(index).clampWatts(total[slot]);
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
    return findViolations(zoneTotals, firstSlot, endSlot).stream()
        .flatMap(violation -> violation.shortfallWatts().stream())
        .mapToLong(Math::abs)
        .sum();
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
