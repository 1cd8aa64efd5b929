package org.treeplan.migration.frozen.format7;

import java.util.List;
import java.util.Optional;

/**
 * Who has asked for a run, and under which condition it becomes the result of its date.
 *
 * @param openedBy the name of a credential, or "schedule"; empty if unknown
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
  public record Reduction(Optional<String> nodeId, int firstSlot, int endSlot, long watts) {}

  public static RunTerms create(Condition condition, String openedBy) {
    return new RunTerms(condition, openedBy, false, Optional.empty(), List.of());
  }

  public boolean isConditional() {
    return condition != Condition.ALWAYS;
  }

  public boolean isDryRun() {
    return condition == Condition.NEVER;
  }
}
