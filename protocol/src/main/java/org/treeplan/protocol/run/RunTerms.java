package org.treeplan.protocol.run;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.grid.Grid;

/**
 * Who has asked for a run, and under which condition it becomes the result of its date.
 *
 * @param openedBy the name of a credential, or {@link #SCHEDULE}; empty if unknown
 * @param isRolling whether the run is an amendment that only counts the waiting homes and restores
 *     the limits, whatever the cost
 * @param reduction the request from which some of the run's limits were computed
 * @param nodeCaps of this run's reduction, and those that it keeps from the amended result
 */
public record RunTerms(
    Condition condition,
    String openedBy,
    boolean isRolling,
    Optional<Reduction> reduction,
    List<NodeCap> nodeCaps) {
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
    return new RunTerms(condition, openedBy, false, Optional.empty(), List.of());
  }

  public static RunTerms createRolling() {
    return new RunTerms(Condition.ALWAYS, SCHEDULE, true, Optional.empty(), List.of());
  }

  public RunTerms withCaps(Optional<Reduction> other, List<NodeCap> caps) {
    return new RunTerms(condition, openedBy, isRolling, other, caps);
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
