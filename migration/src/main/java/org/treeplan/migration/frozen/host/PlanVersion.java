package org.treeplan.migration.frozen.host;

import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * A submission, and the plans that its host derives from it and offers to runs. Every version holds
 * the whole submission, so an opt-out or an adjustment loses nothing. Immutable.
 */
public final class PlanVersion {
  /** Whether only one plan is offered. */
  public enum OptOut {
    NONE,
    UNTIL_NEXT_SUBMISSION,
    /** Also applies to the date's later submissions. */
    PERSISTENT
  }

  private final Submission submitted;
  private final long reservedAfterMillis;
  private final OptOut optOut;
  private final Adjustments adjustments;
  private final PlanSet plans;

  /** Only runs that open after {@code reservedAfterMillis} use the version; 0 for every run. */
  PlanVersion(
      Submission submitted, long reservedAfterMillis, OptOut optOut, Adjustments adjustments) {
    this.submitted = submitted;
    this.reservedAfterMillis = reservedAfterMillis;
    this.optOut = optOut;
    this.adjustments = adjustments;
    plans =
        optOut == OptOut.NONE
            ? adjustments.applyTo(submitted.plans())
            : adjustments.applyOptOut(submitted.plans());
  }

  public Submission getSubmitted() {
    return submitted;
  }

  /** Returns the plans that runs choose from, and that tokens name. */
  public PlanSet getPlans() {
    return plans;
  }

  public OptOut getOptOut() {
    return optOut;
  }

  public boolean isOptedOut() {
    return optOut != OptOut.NONE;
  }

  public Optional<CarryOver> findCarryOver() {
    return adjustments.carryOver();
  }

  /** Returns the slots in which each plan continues the instruction that this version replaced. */
  public FixedLoad getFixedLoad() {
    return adjustments.fixedLoad();
  }

  /**
   * Returns the setpoints of an index of {@link #getPlans}, which continue {@link #getFixedLoad}.
   */
  public Setpoints readSetpoints(int planIndex, int daySlotCount) {
    int slotCount = Math.max(plans.getSlotCount(), submitted.plans().getSlotCount());
    FixedLoad load = getFixedLoad();
    Setpoints own =
        Setpoints.parsePayload(getAnnotation(planIndex).payload(), daySlotCount, slotCount);
    // A payload without series is not filled with the setpoints of the slots that its plan omits.
    int filledEnd = own.seriesByName().isEmpty() ? adjustments.filledSlotCount() : 0;
    return own.keepSlots(
        findFollowedSetpoints(planIndex, daySlotCount)
            .orElseGet(() -> parseFixedPayload(filledEnd > 0 ? 1 : daySlotCount)),
        slot ->
            load.isFixed(slot)
                || (slot < filledEnd
                    && own.mayBeFilled(slot, plans.getWatts(planIndex), load.watts())));
  }

  /**
   * Returns the setpoints of the first plan that has the power of {@link #getFixedLoad}, unless the
   * kept plan has it. An opt-out gives that plan this power, for which a backup has no setpoints.
   */
  private Optional<Setpoints> findFollowedSetpoints(int planIndex, int daySlotCount) {
    // The previous day's loads give a backup series that end before the day does.
    if (!isOptedOut()
        || planIndex != 0
        || !parseFixedPayload(daySlotCount).seriesByName().isEmpty()) {
      return Optional.empty();
    }
    PlanSet unaligned = adjustments.clearAlignment().applyTo(submitted.plans());
    int kept = adjustments.keptIndex();
    return IntStream.concat(IntStream.of(kept), IntStream.range(0, unaligned.getPlanCount()))
        .filter(index -> getFixedLoad().computeDistanceWatts(unaligned.getWatts(index)) == 0)
        .limit(1)
        .filter(index -> index != kept)
        .mapToObj(index -> submitted.parseSetpoints(index, daySlotCount))
        .findFirst();
  }

  private Setpoints parseFixedPayload(int minSlotCount) {
    return Setpoints.parsePayload(
        adjustments.fixedPayload(), minSlotCount, getFixedLoad().watts().length);
  }

  /**
   * Returns the first slots, in which the plans have taken the values of an earlier instruction.
   */
  public int getAlignedSlotCount() {
    return adjustments.alignment().elapsedSlotCount();
  }

  /** Maps an index of {@link #getPlans} to one of {@link #getSubmitted}. */
  public int toSubmittedIndex(int planIndex) {
    if (!isOptedOut()) {
      return planIndex;
    }
    return planIndex == 0 ? adjustments.keptIndex() : submitted.plans().getDefaultIndex();
  }

  /** Returns the annotation of an index of {@link #getPlans}. */
  public Submission.Annotation getAnnotation(int planIndex) {
    return submitted.getAnnotation(toSubmittedIndex(planIndex));
  }

  /** Returns whether {@code other} equals {@link #getPlans}. */
  public boolean hasPlans(PlanSet other) {
    return plans.hasSameContent(other);
  }

  public PlanVersion withOptOut(OptOut other) {
    return other == optOut
        ? this
        : new PlanVersion(submitted, reservedAfterMillis, other, adjustments);
  }

  public PlanVersion withCarryOver(CarryOver carryOver) {
    return findCarryOver().equals(Optional.of(carryOver))
        ? this
        : withAdjustments(adjustments.withCarryOver(carryOver));
  }

  long getReservedAfterMillis() {
    return reservedAfterMillis;
  }

  Adjustments getAdjustments() {
    return adjustments;
  }

  private PlanVersion withAdjustments(Adjustments other) {
    return new PlanVersion(submitted, reservedAfterMillis, optOut, other);
  }
}
