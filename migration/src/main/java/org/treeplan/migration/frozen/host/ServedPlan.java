package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.Optional;

/**
 * The instruction that a home was last told for one date. Its elapsed slots never change.
 *
 * @param watts the whole plan, from the start of the delivery day
 * @param setpoints a JSON object with one array per device
 * @param elapsedSlotCount the slots that had ended when the instruction was last derived
 * @param run the key of the run that was then in force, or 0
 * @param round that run's round
 * @param versionMillis the earliest opening time of a run that may use the plan's version; 0 if the
 *     plan is of no current version
 * @param firstPlanSlot the slot in which this disk got its first plans, if the day had begun
 * @param continuesBackup whether the host knew that a lost disk had followed that round
 */
public record ServedPlan(
    int agent,
    int[] watts,
    Optional<String> setpoints,
    int elapsedSlotCount,
    long run,
    int round,
    long versionMillis,
    Optional<Integer> firstPlanSlot,
    boolean continuesBackup) {
  public static final ServedPlan NONE =
      new ServedPlan(-1, new int[0], Optional.empty(), 0, 0, 0, 0, Optional.empty(), false);

  public boolean isPresent() {
    return watts.length > 0;
  }

  public FixedLoad toFixedLoad() {
    return new FixedLoad(watts, elapsedSlotCount, Optional.empty());
  }

  public ServedPlan withElapsedSlotCount(int count) {
    return new ServedPlan(
        agent, watts, setpoints, count, run, round, versionMillis, firstPlanSlot, continuesBackup);
  }

  /**
   * Returns {@code plan} with the served values in all elapsed slots, also in those past its end.
   */
  public int[] keepElapsedSlots(int[] plan) {
    int count = Math.min(elapsedSlotCount, watts.length);
    if (count == 0) {
      return plan;
    }
    int[] result = Arrays.copyOf(plan, Math.max(plan.length, count));
    System.arraycopy(watts, 0, result, 0, count);
    return result;
  }
}
