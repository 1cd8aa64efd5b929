package org.treeplan.protocol.run;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;

/**
 * Who has asked for a run, and under which condition it becomes the result of its date.
 *
 * @param openedBy the name of a credential, or {@link #SCHEDULE}; empty if unknown
 * @param isRolling whether the run is an amendment that only counts the waiting homes and restores
 *     the limits, whatever the cost
 * @param reduction the request from which some of the run's limits were computed
 * @param nodeCaps of this run's reduction, and those that it keeps from the amended result
 * @param totalCapWatts the same for the total: the lowest cap in each slot, or empty. The run's
 *     upper limit includes them, and this record keeps them when an input replaces that limit
 */
public record RunTerms(
    Condition condition,
    String openedBy,
    boolean isRolling,
    Optional<Reduction> reduction,
    List<NodeCap> nodeCaps,
    long[] totalCapWatts) {
  public static final RunTerms DEFAULT = create(Condition.ALWAYS, "");

  /** No credential can have this name. */
  public static final String SCHEDULE = "(schedule)";

  /** When the root reveals its first round. A run without a round is cancelled. */
  public enum Condition {
    ALWAYS,
    LIMITS_MET,
    NEVER
  }

  /**
   * A cap of {@code watts} below the amended result.
   *
   * @param nodeId empty for the total of all homes
   * @param endSlot exclusive
   */
  public record Reduction(Optional<String> nodeId, int firstSlot, int endSlot, long watts) {
    public boolean containsSlot(int slot) {
      return slot >= firstSlot && slot < endSlot;
    }
  }

  public static RunTerms create(Condition condition, String openedBy) {
    return create(condition, openedBy, false);
  }

  public static RunTerms create(Condition condition, String openedBy, boolean isRolling) {
    return new RunTerms(condition, openedBy, isRolling, Optional.empty(), List.of(), new long[0]);
  }

  public static RunTerms createRolling() {
    return create(Condition.ALWAYS, SCHEDULE, true);
  }

  public RunTerms withCaps(Optional<Reduction> other, List<NodeCap> caps) {
    return new RunTerms(condition, openedBy, isRolling, other, caps, totalCapWatts);
  }

  public RunTerms withTotalCaps(long[] watts) {
    return new RunTerms(condition, openedBy, isRolling, reduction, nodeCaps, watts);
  }

  /** Returns {@link Objective#MAX_CURVE_VALUE} for a {@code slot} without a cap on the total. */
  public long getTotalCapWatts(int slot) {
    return slot < totalCapWatts.length ? totalCapWatts[slot] : Objective.MAX_CURVE_VALUE;
  }

  /** Returns the index in {@code grid} of the reduction's node, or {@link Grid#NO_NODE}. */
  public int findReducedNode(Grid grid) {
    List<String> ids = grid.nodes().stream().map(Grid.Node::id).toList();
    return reduction.flatMap(Reduction::nodeId).map(ids::indexOf).orElse(Grid.NO_NODE);
  }

  public boolean isConditional() {
    return condition != Condition.ALWAYS;
  }

  public boolean isDryRun() {
    return condition == Condition.NEVER;
  }
}
