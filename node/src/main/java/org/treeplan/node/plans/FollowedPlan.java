package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.host.MovedEnergy;
import org.treeplan.protocol.member.LoadChanges;

/**
 * The instruction that new plans replace, and the slots in which they cannot change it.
 *
 * @param watts empty if the agent has no instruction
 * @param payload the series of its setpoints
 * @param elapsedSlotCount the slots that have ended; empty before and after the instruction
 * @param freezesNextDay whether the next day is final, so that the load after midnight is fixed
 * @param nextDay the instruction of that final day, with which a revision is also compared
 */
public record FollowedPlan(
    DeliveryDay day,
    int[] watts,
    Optional<String> payload,
    OptionalInt elapsedSlotCount,
    boolean freezesNextDay,
    Optional<NextDay> nextDay) {
  /** An instruction from the midnight after {@link #day}. */
  public record NextDay(int[] watts, Setpoints setpoints) {}

  public FollowedPlan(
      DeliveryDay day,
      int[] watts,
      Optional<String> payload,
      OptionalInt elapsedSlotCount,
      boolean freezesNextDay) {
    this(day, watts, payload, elapsedSlotCount, freezesNextDay, Optional.empty());
  }

  public FollowedPlan withNextDay(NextDay next) {
    return new FollowedPlan(
        day, watts, payload, elapsedSlotCount, freezesNextDay, Optional.of(next));
  }

  public FollowedPlan withElapsedSlotCount(int count) {
    return new FollowedPlan(day, watts, payload, OptionalInt.of(count), freezesNextDay, nextDay);
  }

  /**
   * Returns whether each of {@code plans} differs from a final next day, and cropping them to this
   * instruction erases no difference between them.
   */
  public boolean canAlignNextDay(PlanSet plans) {
    int[] first = plans.getWatts(0);
    int start = Math.min(watts.length, first.length);
    return IntStream.range(0, plans.getPlanCount())
        .mapToObj(plans::getWatts)
        .allMatch(
            plan ->
                !toFixedLoad().hasSameNextDay(plan)
                    && Arrays.equals(plan, start, plan.length, first, start, first.length));
  }

  FollowedPlan withValues(int[] otherWatts, Optional<String> otherPayload) {
    return new FollowedPlan(day, otherWatts, otherPayload, elapsedSlotCount, freezesNextDay);
  }

  /** Returns one that restricts nothing, and requires plans for the whole {@code day}. */
  public static FollowedPlan createEmpty(DeliveryDay day) {
    return new FollowedPlan(day, new int[0], Optional.empty(), OptionalInt.empty(), false);
  }

  /**
   * Returns this instruction with the current slot among the elapsed ones if it runs a load there
   * that a plan of {@code version} lacks. A switch to that plan would repeat the load.
   *
   * @param switchesToDefault whether only the default plan is compared
   */
  FollowedPlan fixRunningLoad(PlanVersion version, boolean switchesToDefault) {
    int slot = elapsedSlotCount.orElse(watts.length);
    PlanVersion complete = version.withOptOut(PlanVersion.OptOut.NONE);
    PlanSet plans = complete.getPlans();
    if (slot >= Math.min(watts.length, plans.getSlotCount())) {
      return this;
    }
    Setpoints current = parseSetpoints();
    List<Setpoints> candidates =
        IntStream.range(0, plans.getPlanCount())
            .mapToObj(index -> complete.readSetpoints(index, day.getSlotCount()))
            .toList();
    // A load of the previous day has its setpoint in none of the plans.
    List<String> runningLoads =
        current
            .streamDeferrableLoads()
            .filter(name -> current.getValue(name, slot) > 0)
            .filter(name -> candidates.stream().anyMatch(own -> own.getValue(name, slot) > 0))
            .toList();
    boolean isRunning =
        IntStream.range(0, plans.getPlanCount())
            .filter(index -> !switchesToDefault || index == plans.getDefaultIndex())
            .anyMatch(
                index ->
                    plans.getWatts(index)[slot] < watts[slot]
                        || runningLoads.stream()
                            .anyMatch(name -> candidates.get(index).getValue(name, slot) == 0));
    return isRunning
        ? new FollowedPlan(day, watts, payload, OptionalInt.of(slot + 1), freezesNextDay, nextDay)
        : this;
  }

  /** Returns whether a plan may omit the slots before {@code firstSlot}. */
  boolean canFillSlots(int firstSlot) {
    return elapsedSlotCount.isPresent()
        && firstSlot < day.getSlotCount()
        && (watts.length >= firstSlot || firstSlot <= elapsedSlotCount.getAsInt() + 1);
  }

  /**
   * Writes the followed values to the first {@code slotCount} slots of {@code plan}, and returns
   * it.
   */
  int[] fillSlots(int[] plan, int slotCount) {
    System.arraycopy(watts, 0, plan, 0, Math.min(slotCount, watts.length));
    return plan;
  }

  /**
   * Returns the annotations of {@code submission} with this instruction's setpoints in the slots
   * before {@code endSlot} that have yet to elapse and that a plan has omitted.
   */
  List<Submission.Annotation> fillAnnotations(Submission submission, int endSlot) {
    Setpoints current = parseSetpoints();
    return IntStream.range(0, submission.annotations().size())
        .mapToObj(
            index -> {
              Setpoints own = submission.parseSetpoints(index, day.getSlotCount());
              int[] plan = submission.plans().getWatts(index);
              return new Submission.Annotation(
                  submission.getAnnotation(index).id(),
                  own.keepSlots(
                          current,
                          slot ->
                              slot >= elapsedSlotCount.orElse(0)
                                  && slot < endSlot
                                  && own.mayBeFilled(slot, plan, watts))
                      .payload());
            })
        .toList();
  }

  Setpoints parseSetpoints() {
    return Setpoints.parseSeries(payload);
  }

  /** Refuses a candidate that moves energy into or out of the fixed slots. */
  void checkPlans(Submission submission, CarryOver carryOver) {
    int reference = findReference(submission);
    for (int index = 0; index < submission.plans().getPlanCount(); index++) {
      refuseConflict(submission, index, findConflict(submission, index, reference));
    }
    checkNearestPlan(submission, carryOver);
    if (freezesNextDay) {
      checkAddedLoad(submission);
    }
  }

  /** Refuses {@code submission} if even its nearest candidate cannot continue the instruction. */
  public void checkNearestPlan(Submission submission, CarryOver carryOver) {
    int reference = findReference(submission);
    refuseConflict(
        submission, reference, findMove(submission, reference, carryOver.createLoadFilter()));
  }

  private Optional<String> findMove(
      Submission submission, int index, BiPredicate<String, Integer> isCarried) {
    int[] plan = submission.plans().getWatts(index);
    LoadChanges loads = compareLoads(submission, index, isCarried);
    return describeConflict(
        submission.startsInCurrentStep()
            ? 0
            : createMovedEnergy().computeElapsedWattHours(plan, loads),
        new FinalNightCheck(this, submission, index, isCarried).computeMovedWattHours(),
        "the current instruction");
  }

  /**
   * Refuses a load in a final next day that neither this instruction nor that day's has, since it
   * would run on neither day.
   */
  public void checkAddedLoad(Submission submission) {
    int reference = findReference(submission);
    double wattHours =
        new FinalNightCheck(this, submission, reference, (name, slot) -> false)
            .computeAddedWattHours();
    refuseConflict(
        submission,
        reference,
        describeConflict(0, wattHours, "the current instruction")
            .map(
                cause ->
                    cause
                        + " (add the load and its setpoint to that day's plans first; if it is only a forecast, end the plan at midnight)"));
  }

  MovedEnergy createMovedEnergy() {
    return new MovedEnergy(toFixedLoad(), day.getSlotCount(), day.slotSeconds());
  }

  LoadChanges compareLoads(
      Submission submission, int index, BiPredicate<String, Integer> isCarried) {
    return submission
        .parseSetpoints(index, day.getSlotCount())
        .compareLoads(
            submission.plans().getWatts(index),
            submission.filledSlotCount(),
            parseSetpoints(),
            watts,
            isCarried);
  }

  static void refuseConflict(Submission submission, int index, Optional<String> conflict) {
    if (conflict.isPresent()) {
      throw InputErrors.createError(
          Candidate.describePlan(index, submission.getAnnotation(index).id().orElse(""))
              + ": "
              + conflict.get()
              + "; expected only plans that can continue the current instruction");
    }
  }

  FixedLoad toFixedLoad() {
    return new FixedLoad(
        watts,
        elapsedSlotCount.orElse(0),
        Optional.of(day.getSlotCount()).filter(unused -> freezesNextDay));
  }

  /**
   * Returns the candidates whose energy in the fixed slots is that of the nearest one, or of
   * another one if only that moves no load.
   */
  BitSet findContinuingPlans(Submission submission) {
    int nearest = findReference(submission);
    int reference =
        IntStream.concat(
                IntStream.of(nearest), IntStream.range(0, submission.plans().getPlanCount()))
            .filter(index -> findMove(submission, index, (name, slot) -> false).isEmpty())
            .findFirst()
            .orElse(nearest);
    BitSet indexes = new BitSet();
    IntStream.range(0, submission.plans().getPlanCount())
        .filter(index -> findConflict(submission, index, reference).isEmpty())
        .forEach(indexes::set);
    return indexes;
  }

  /** Returns the one of {@code indexes} that is nearest to the followed plan in all slots. */
  int findNearestPlan(PlanSet plans, BitSet indexes) {
    int[] candidates = indexes.stream().toArray();
    return candidates[plans.selectPlans(candidates, 0).findNearestPlan(watts, slot -> true)];
  }

  /** Returns the candidate that is nearest to the followed plan in the fixed slots. */
  private int findReference(Submission submission) {
    PlanSet plans = submission.plans();
    FixedLoad load = toFixedLoad();
    Setpoints setpoints = parseSetpoints();
    return IntStream.concat(
            IntStream.of(plans.getDefaultIndex()), IntStream.range(0, plans.getPlanCount()))
        .boxed()
        .min(
            Comparator.<Integer>comparingLong(
                    index -> load.computeDistanceWatts(plans.getWatts(index)))
                .thenComparingLong(
                    index ->
                        submission
                            .parseSetpoints(index, day.getSlotCount())
                            .countDifferences(setpoints, load::isFixed)))
        .orElseThrow();
  }

  /** Compares the power, and each deferrable load, which a battery can hide in the power. */
  private Optional<String> findConflict(Submission submission, int index, int reference) {
    if (watts.length == 0) {
      return Optional.empty();
    }
    int[] plan = submission.plans().getWatts(index);
    int[] referencePlan = submission.plans().getWatts(reference);
    double tolerance =
        EnergyTolerance.computeWattHours(referencePlan, day.getSlotCount(), day.slotSeconds());
    Setpoints own = submission.parseSetpoints(index, day.getSlotCount());
    Setpoints other = submission.parseSetpoints(reference, day.getSlotCount());
    return compareEnergy(
            slots ->
                (double)
                    IntStream.range(0, plan.length)
                        .filter(slots)
                        .mapToLong(slot -> plan[slot] - referencePlan[slot])
                        .sum(),
            tolerance,
            reference)
        .or(
            () ->
                Stream.concat(own.streamDeferrableLoads(), other.streamDeferrableLoads())
                    .distinct()
                    .flatMap(
                        name ->
                            compareEnergy(
                                slots -> own.sumValues(name, slots) - other.sumValues(name, slots),
                                tolerance,
                                reference)
                                .map(cause -> name + " " + cause)
                                .stream())
                    .findFirst());
  }

  private Optional<String> compareEnergy(
      ToDoubleFunction<IntPredicate> sumDifferences, double toleranceWattHours, int reference) {
    ToDoubleFunction<IntPredicate> computeWattHours =
        slots -> {
          double wattHours =
              EnergyTolerance.toWattHours(sumDifferences.applyAsDouble(slots), day.slotSeconds());
          return Math.abs(wattHours) > toleranceWattHours ? wattHours : 0;
        };
    int daySlotCount = day.getSlotCount();
    return describeConflict(
        computeWattHours.applyAsDouble(slot -> slot < elapsedSlotCount.orElse(0)),
        computeWattHours.applyAsDouble(slot -> freezesNextDay && slot >= daySlotCount),
        "plan " + reference);
  }

  private static Optional<String> describeConflict(
      double elapsedWattHours, double nextDayWattHours, String comparedName) {
    boolean isElapsed = elapsedWattHours != 0;
    double wattHours = isElapsed ? elapsedWattHours : nextDayWattHours;
    return wattHours == 0
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "uses %.2f kWh %s than %s %s",
                Math.abs(wattHours) / 1000,
                wattHours > 0 ? "more" : "less",
                comparedName,
                isElapsed
                    ? "in the elapsed slots"
                    : "after midnight, where the next day is final"));
  }
}
