package org.treeplan.migration.frozen.host;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * What an earlier release held for one agent and date, as plain values.
 *
 * @param versions every stored version with its plans as runs counted them, oldest first
 * @param current the version of {@code served}; empty if its plans are lost
 * @param reserved the version that waits for a later run
 * @param served the instruction that the release would give
 */
public record StoredHome(
    List<Version> versions, Optional<Version> current, Optional<Version> reserved, Served served) {
  /**
   * One submission.
   *
   * @param plans the candidates of {@code submitted} with their carry-over and fixed slots
   * @param annotations empty for imported plans
   * @param alignedSlotCount the first slots, which continue an earlier instruction
   * @param excludedPlans the candidates that do not continue it
   * @param includedLoads the previous day's setpoints after midnight at the submission, if known
   * @param frozenNightSlot present if the next date was final at the submission. From this slot on,
   *     a candidate with the instruction's power has its setpoints too
   */
  public record Version(
      PlanSet submitted,
      PlanSet plans,
      List<Submission.Annotation> annotations,
      long requestMillis,
      long reservedAfterMillis,
      PlanVersion.OptOut optOut,
      int alignedSlotCount,
      BitSet excludedPlans,
      Optional<Map<String, List<Number>>> includedLoads,
      Optional<Integer> frozenNightSlot) {}

  /**
   * An instruction.
   *
   * @param setpoints one value per slot, which is NaN in a gap
   * @param planIndex in the submission, or -1
   * @param run the key of the run that is in force, or 0
   * @param elapsedSlotCount as the release has recorded it
   */
  public record Served(
      int[] watts,
      Map<String, List<Number>> setpoints,
      int slotSeconds,
      int planIndex,
      long run,
      int round,
      int elapsedSlotCount) {}
}
