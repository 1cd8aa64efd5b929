package org.treeplan.migration.frozen.host;

import java.util.HashMap;
import java.util.Map;

/** The {@link PlanSetpoints} of a stored version. It parses each payload once. Not thread-safe. */
final class VersionSetpoints implements PlanSetpoints {
  private final PlanVersion version;
  private final int daySlotCount;
  private final Map<Integer, Setpoints> setpointsByIndex = new HashMap<>();

  VersionSetpoints(PlanVersion version, int daySlotCount) {
    this.daySlotCount = daySlotCount;
    this.version = version;
  }

  @Override
  public long countDifferences(int index, ServedPlan served) {
    // See FollowedPlan.fixRunningLoad.
    boolean fixesCurrentSlot =
        version.getFixedLoad().elapsedSlotCount() == served.elapsedSlotCount() + 1;
    return countDifferences(
        index,
        Setpoints.parseSeries(served.setpoints()),
        served.elapsedSlotCount() + (fixesCurrentSlot ? 1 : 0));
  }

  private long countDifferences(int index, Setpoints other, int slotCount) {
    Adjustments adjustments = version.getAdjustments();
    // An aligned plan has taken the setpoints of the instruction that it replaced.
    FixedLoad aligned =
        adjustments.alignedPlans().get(version.toSubmittedIndex(index))
            ? adjustments.alignment()
            : FixedLoad.NONE;
    return getSetpoints(index)
        .countDifferences(other, slot -> slot < slotCount && !aligned.isFixed(slot));
  }

  @Override
  public LoadChanges compareLoads(int index, ServedPlan served) {
    return version
        .readSetpoints(index, daySlotCount)
        .compareLoads(
            version.getPlans().getWatts(index),
            version.getAlignedSlotCount(),
            Setpoints.parseSeries(served.setpoints()),
            served.watts(),
            version.findCarryOver().map(CarryOver::createLoadFilter).orElse((name, slot) -> false));
  }

  private Setpoints getSetpoints(int index) {
    return setpointsByIndex.computeIfAbsent(
        index,
        unused ->
            version.getSubmitted().parseSetpoints(version.toSubmittedIndex(index), daySlotCount));
  }
}
