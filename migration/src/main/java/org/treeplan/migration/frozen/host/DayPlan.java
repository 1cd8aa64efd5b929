package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.RunRequest;

/**
 * The instruction of one delivery day, with the values that devices follow.
 *
 * @param version empty if the instruction comes from a backup
 * @param watts from the start of {@code day}
 */
record DayPlan(
    DeliveryDay day,
    Instruction instruction,
    Optional<KnownRound> round,
    Optional<PlanVersion> version,
    int[] watts,
    Setpoints setpoints) {
  static DayPlan create(
      DeliveryDay day,
      Instruction instruction,
      Optional<KnownRound> round,
      Optional<PlanVersion> version) {
    Selection plan = instruction.plan();
    return new DayPlan(
        day,
        instruction,
        round,
        version,
        plan.watts(),
        version
            .map(stored -> stored.readSetpoints(plan.planIndex(), day.getSlotCount()))
            .orElse(Setpoints.NONE));
  }

  /**
   * Adds what {@code previous} carries past midnight. The stored version may lack the latest change
   * for a moment, or for as long as the disk is full.
   */
  DayPlan continueFrom(DayPlan previous) {
    Optional<PlanVersion> carried = version.map(previous::carryInto);
    int[] continued =
        carried
            .map(current -> current.getPlans().getWatts(instruction.plan().planIndex()))
            .orElse(watts);
    Optional<CarryOver> carryOver = carried.flatMap(PlanVersion::findCarryOver);
    Setpoints instructed = previous.getSetpointsAfterMidnight();
    BiPredicate<String, Integer> isRemoved =
        carried
            .map(this::findRemovedLoads)
            .orElseGet(
                () ->
                    new CarriedLoads(instructed, previous.getWattsAfterMidnight(), setpoints, watts)
                        .findRemovedLoads(true));
    Setpoints loads =
        carryOver.map(change -> change.omitRepeatedMoves(instructed, isRemoved)).orElse(instructed);
    Setpoints own =
        carryOver
            .map(CarryOver::includedLoads)
            .filter(Optional::isPresent)
            .map(included -> setpoints.updateRepeatedLoads(Setpoints.parseSeries(included), loads))
            .orElse(setpoints);
    // A final day crops the power of a longer revision. A load that this cuts off is completed.
    int carriedSlotCount = previous.getWattsAfterMidnight().length;
    return new DayPlan(
        day,
        instruction,
        round,
        version,
        continued,
        own.addLoads(
            loads,
            (name, slot) ->
                isRemoved.test(name, Math.max(0, Math.min(slot, carriedSlotCount - 1)))
                    || (slot >= carriedSlotCount && !completesLoad(previous, name, slot))));
  }

  /**
   * Returns whether {@code slot} is the rest of a device run, for which this plan has the power.
   */
  private boolean completesLoad(DayPlan previous, String name, int slot) {
    int midnightSlot = previous.day.getSlotCount();
    return previous.setpoints.continuesLoad(name, midnightSlot + slot, previous.watts.length)
        && previous
            .version
            .map(
                stored ->
                    new CarriedLoads(
                            stored
                                .getSubmitted()
                                .parseSetpoints(previous.getSubmittedIndex(stored), midnightSlot)
                                .dropSlots(midnightSlot),
                            previous.dropDaySlots(previous.getSubmittedWatts(stored)),
                            setpoints,
                            watts)
                        .continuesLoad(name, previous.watts.length - midnightSlot))
            .orElse(true);
  }

  private int getSubmittedIndex(PlanVersion stored) {
    return stored.toSubmittedIndex(instruction.plan().planIndex());
  }

  private int[] getSubmittedWatts(PlanVersion stored) {
    return stored.getSubmitted().plans().getWatts(getSubmittedIndex(stored));
  }

  private BiPredicate<String, Integer> findRemovedLoads(PlanVersion stored) {
    return stored
        .findCarryOver()
        .filter(carryOver -> !carryOver.precedesInstruction())
        .map(carryOver -> carryOver.findRemovedLoads(setpoints, getSubmittedWatts(stored)))
        .orElse((name, slot) -> false);
  }

  /** Returns this plan with the setpoints of {@code served} if their version is damaged. */
  DayPlan recoverSetpoints(ServedPlan served) {
    return version.isPresent() || instruction.versionMillis() == 0
        ? this
        : new DayPlan(
            day, instruction, round, version, watts, Setpoints.parseSeries(served.setpoints()));
  }

  /** Returns this plan with the power and the setpoints of {@code served} in its elapsed slots. */
  DayPlan keepElapsedSlots(ServedPlan served) {
    return new DayPlan(
        day,
        instruction,
        round,
        version,
        served.keepElapsedSlots(watts),
        setpoints.keepSlots(
            Setpoints.parseSeries(served.setpoints()), served.toFixedLoad()::isFixed));
  }

  /** Returns {@code served} with this plan's values in the first {@code slotCount} slots. */
  ServedPlan overwriteFirstSlots(ServedPlan served, int slotCount) {
    return new DayPlan(
            day,
            instruction,
            round,
            version,
            served.watts(),
            version.isEmpty() ? Setpoints.NONE : Setpoints.parseSeries(served.setpoints()))
        .keepElapsedSlots(toServedPlan(slotCount))
        .toServedPlan(served.elapsedSlotCount());
  }

  ServedPlan toServedPlan(int elapsedSlotCount) {
    int agent = instruction.plan().agent();
    return new ServedPlan(
        agent,
        watts,
        setpoints.formatSeries(),
        elapsedSlotCount,
        round.map(KnownRound::run).orElse(0L),
        round.flatMap(known -> known.findRoundNumber(agent)).orElse(0),
        instruction.versionMillis(),
        Optional.empty(),
        round.filter(known -> known.wasFollowedBy(agent)).isPresent());
  }

  /** Returns the next day's {@code next} with this instruction's load after midnight. */
  PlanVersion carryInto(PlanVersion next) {
    return next.findCarryOver()
        .map(stored -> next.withCarryOver(updateCarryOver(stored, next)))
        .orElse(next);
  }

  private CarryOver updateCarryOver(CarryOver stored, PlanVersion next) {
    int nextSlotCount =
        new DeliveryDay(day.date().plusDays(1), day.timeZone(), day.slotSeconds()).getSlotCount();
    int[] carried = getWattsAfterMidnight();
    // Only slots that the plans do not include are compared with them.
    int[] excess =
        carried.length <= stored.includedWatts().length
            ? new int[carried.length]
            : computeExcessWatts(
                next.getSubmitted().plans(),
                0,
                index -> next.getSubmitted().parseSetpoints(index, nextSlotCount));
    int[] deviceWatts = estimateDeviceWatts(() -> excess);
    return (stored.lacksInstruction() ? includeDefaultPlan(stored, deviceWatts) : stored)
        .withInstruction(
            next,
            nextSlotCount,
            carried,
            getSetpointsAfterMidnight(),
            deviceWatts,
            slot ->
                slot < next.getSubmitted().plans().getSlotCount()
                    && excess[slot] <= deviceWatts[slot] / 2);
  }

  private CarryOver includeDefaultPlan(CarryOver stored, int[] deviceWatts) {
    DayPlan defaultPlan =
        instruction
            .plan()
            .plans()
            .map(plans -> selectCandidate(plans.getDefaultIndex()))
            .orElse(this);
    return stored.withDefaultPlan(
        defaultPlan.getWattsAfterMidnight(),
        defaultPlan.getSetpointsAfterMidnight().formatLoads(),
        getWattsAfterMidnight(),
        deviceWatts);
  }

  /** Returns this day with the power and the setpoints of the candidate {@code index}. */
  DayPlan selectCandidate(int index) {
    return new DayPlan(
        day,
        instruction,
        round,
        version,
        instruction.plan().plans().orElseThrow().getWatts(index),
        version
            .map(stored -> stored.readSetpoints(index, day.getSlotCount()))
            .orElse(Setpoints.NONE));
  }

  /** Returns the deferrable loads after midnight, or the excess if no setpoint names them. */
  private int[] estimateDeviceWatts(Supplier<int[]> computeExcess) {
    return setpoints.sumDeferrableLoads(day.getSlotCount(), watts.length).orElseGet(computeExcess);
  }

  /**
   * Returns the power after midnight above the lowest of {@code plans}, in which that midnight is
   * at {@code midnightSlot}. Allows for batteries and curtailment.
   *
   * @param readSetpoints by index of {@code plans}, from that midnight
   */
  private int[] computeExcessWatts(
      PlanSet plans, int midnightSlot, IntFunction<Setpoints> readSetpoints) {
    int[] carried = getWattsAfterMidnight();
    Setpoints own = getSetpointsAfterMidnight();
    int[] excess = new int[carried.length];
    int slotCount = Math.min(carried.length, plans.getSlotCount() - midnightSlot);
    for (int index = 0; index < plans.getPlanCount(); index++) {
      Setpoints other = own.namesSupply() ? readSetpoints.apply(index) : Setpoints.NONE;
      for (int slot = 0; slot < slotCount; slot++) {
        int difference = carried[slot] - plans.getWatts(index)[midnightSlot + slot];
        excess[slot] = Math.max(excess[slot], difference + own.subtractSupply(other, slot));
      }
    }
    return excess;
  }

  private Setpoints getSetpointsAfterMidnight() {
    return setpoints.dropSlots(day.getSlotCount());
  }

  int[] getWattsAfterMidnight() {
    return dropDaySlots(watts);
  }

  boolean hasCalendarSlots() {
    return getSlotSeconds() == day.slotSeconds();
  }

  /** Imported plans need not have the calendar's slots. They then span the day. */
  int getSlotSeconds() {
    return findRequest()
        .map(RunRequest::slotSeconds)
        .orElse(day.slotSeconds() * Math.max(day.getSlotCount(), watts.length) / watts.length);
  }

  private Optional<RunRequest> findRequest() {
    return round.map(KnownRound::request).filter(request -> request.getSlotCount() == watts.length);
  }

  private int[] dropDaySlots(int[] values) {
    return Arrays.copyOfRange(values, day.getSlotCount(), values.length);
  }
}
