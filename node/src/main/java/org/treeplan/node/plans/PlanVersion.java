package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.FixedLoad;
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

  /** Returns the version that offers {@code submitted} as it is. */
  public static PlanVersion of(Submission submitted) {
    return new PlanVersion(
        submitted, 0, OptOut.NONE, Adjustments.createNeutral(submitted.plans(), false));
  }

  /**
   * Returns the version that gives each plan the fixed values of {@code followed}. Refuses a plan
   * that cannot continue it.
   */
  public static PlanVersion createAligned(
      Submission submitted, FollowedPlan followed, CarryOver carryOver) {
    followed.checkPlans(submitted, carryOver);
    return alignPlans(submitted, followed).withCarryOver(carryOver);
  }

  /** Like {@link #createAligned}, without the check. */
  public static PlanVersion alignPlans(Submission submitted, FollowedPlan followed) {
    return new PlanVersion(
        submitted, 0, OptOut.NONE, Adjustments.createAligned(submitted, followed));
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

  /** Returns whether the runs that were open at the submission use an earlier version. */
  public boolean isReserved() {
    return reservedAfterMillis > 0;
  }

  public boolean hasSameReservation(PlanVersion other) {
    return reservedAfterMillis == other.reservedAfterMillis;
  }

  /** Lowers a reservation that is over a minute after {@code maxMillis}, which is an estimate. */
  public PlanVersion limitReservation(long maxMillis) {
    return reservedAfterMillis > maxMillis + 60_000 ? withReservation(maxMillis) : this;
  }

  /**
   * Returns the first slots, in which the plans have taken the values of an earlier instruction.
   */
  public int getAlignedSlotCount() {
    return adjustments.alignment().elapsedSlotCount();
  }

  public boolean freezesNextDay() {
    return getFixedLoad().nextDaySlot().isPresent();
  }

  /** Returns this version for a next day whose result the ledger has lost. */
  public PlanVersion releaseNextDay() {
    return freezesNextDay() ? withAdjustments(adjustments.releaseNextDay()) : this;
  }

  /** Returns this version for an instruction that it need not continue. */
  public PlanVersion clearFixedLoad() {
    return withAdjustments(adjustments.clearFixedLoad(submitted.plans().getDefaultIndex()));
  }

  /**
   * Returns this version with its own values in the slots that it has taken from an instruction.
   */
  public PlanVersion clearAlignment(FollowedPlan followed) {
    return withAnnotations(followed.fillAnnotations(submitted, getAlignedSlotCount()))
        .withAdjustments(adjustments.clearAlignment());
  }

  public PlanVersion withRequestMillis(long millis) {
    return withAdjustments(adjustments.withRequestMillis(millis));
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

  /** Returns the submitted plans that no opt-out has withdrawn. */
  public Submission getRemainingPlans() {
    return isOptedOut()
        ? new Submission(
            submitted.plans().selectPlans(new int[] {adjustments.keptIndex()}, 0),
            List.of(getAnnotation(0)))
        : submitted;
  }

  /** Returns whether {@code other} equals {@link #getPlans}. */
  public boolean hasPlans(PlanSet other) {
    return plans.hasSameContent(other);
  }

  public PlanVersion withReservation(long afterMillis) {
    return new PlanVersion(submitted, afterMillis, optOut, adjustments);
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

  /** Returns a version that can continue {@code followed}, with the same plans if possible. */
  public PlanVersion continueFrom(FollowedPlan followed) {
    return followed.watts().length == 0
        ? this
        : withAdjustments(adjustments.continueFrom(followed, submitted));
  }

  /**
   * Like {@link #continueFrom}, but the start or the end of an opt-out stops no running load. One
   * that ends in the slot in which it began returns to the plan before it.
   */
  public PlanVersion keepRunningLoad(FollowedPlan followed, boolean startsOptOut) {
    int fixedCount = getFixedLoad().elapsedSlotCount();
    int elapsedCount = followed.elapsedSlotCount().orElse(0);
    boolean fixesLoad =
        fixedCount > elapsedCount || (isOptedOut() ? fixedCount < elapsedCount : startsOptOut);
    return continueFrom(
        fixesLoad
            ? followed.fixRunningLoad(this, startsOptOut && fixedCount <= elapsedCount)
            : followed);
  }

  /** Returns this version for a repeated submission of the same plans. */
  public PlanVersion withAnnotations(List<Submission.Annotation> annotations) {
    return new PlanVersion(
        new Submission(submitted.plans(), annotations), reservedAfterMillis, optOut, adjustments);
  }

  long getReservedAfterMillis() {
    return reservedAfterMillis;
  }

  Adjustments getAdjustments() {
    return adjustments;
  }

  /** Returns whether storing {@code newer} after this version would change nothing. */
  public boolean isEquivalentTo(PlanVersion newer) {
    return reservedAfterMillis <= newer.reservedAfterMillis
        && optOut == newer.optOut
        && findCarryOver()
            .map(CarryOver::hasInstruction)
            .equals(newer.findCarryOver().map(CarryOver::hasInstruction))
        && (newer.freezesNextDay() || !freezesNextDay())
        && getFixedLoad().elapsedSlotCount() <= newer.getFixedLoad().elapsedSlotCount()
        && hasPlans(newer.plans)
        && submitted.plans().hasSameContent(newer.submitted.plans())
        && submitted.annotations().equals(newer.submitted.annotations());
  }

  private PlanVersion withAdjustments(Adjustments other) {
    return new PlanVersion(submitted, reservedAfterMillis, optOut, other);
  }
}
