package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.CarriedLoads;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Setpoints;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.ServedPlan;
import org.treeplan.protocol.run.RunRequest;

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
    Setpoints loads = previous.setpoints.dropSlots(previous.day.getSlotCount());
    Setpoints own =
        carryOver
            .map(CarryOver::includedLoads)
            .filter(Optional::isPresent)
            .map(included -> setpoints.updateRepeatedLoads(Setpoints.parseSeries(included), loads))
            .orElse(setpoints);
    BiPredicate<String, Integer> isRemoved =
        carried
            .map(this::findRemovedLoads)
            .orElseGet(
                () ->
                    new CarriedLoads(loads, previous.getWattsAfterMidnight(), setpoints, watts)
                        .findRemovedLoads(true));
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
                    || (slot >= carriedSlotCount
                        && !previous.setpoints.continuesLoad(
                            name, previous.day.getSlotCount() + slot, previous.watts.length))));
  }

  private BiPredicate<String, Integer> findRemovedLoads(PlanVersion stored) {
    int[] submittedWatts =
        stored
            .getSubmitted()
            .plans()
            .getWatts(stored.toSubmittedIndex(instruction.plan().planIndex()));
    return stored
        .findCarryOver()
        .map(carryOver -> carryOver.findRemovedLoads(setpoints, submittedWatts))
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

  /**
   * Returns {@link #watts} with the load of {@code previous} after midnight wherever all candidates
   * agree.
   */
  int[] overwriteCommonSlots(DayPlan previous) {
    int[] carried = previous.getWattsAfterMidnight();
    int[] result = watts.clone();
    instruction
        .plan()
        .plans()
        .ifPresent(
            plans ->
                IntStream.range(0, Math.min(carried.length, plans.getSlotCount()))
                    .filter(
                        slot ->
                            IntStream.range(0, plans.getPlanCount())
                                .allMatch(index -> plans.getWatts(index)[slot] == watts[slot]))
                    .forEach(slot -> result[slot] = carried[slot]));
    return result;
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
        instruction.versionMillis());
  }

  /** Returns whether {@link #watts} have a carry-over that no run has been offered. */
  boolean hasUnstoredCarryOver() {
    return !Arrays.equals(watts, instruction.plan().watts());
  }

  Instruction.Source getSource() {
    return instruction.source() == Instruction.Source.SELECTION && hasUnstoredCarryOver()
        ? Instruction.Source.NEAREST
        : instruction.source();
  }

  /** Returns the carry-over of plans for the next day that include this instruction. */
  CarryOver createCarryOver(int powerLimitWatts, boolean mayRemoveLoads) {
    int[] deviceWatts =
        instruction
            .plan()
            .plans()
            .map(plans -> estimateDeviceWatts(plans, day.getSlotCount()))
            .orElse(new int[0]);
    return new CarryOver(
        getWattsAfterMidnight(),
        new int[0],
        powerLimitWatts,
        true,
        deviceWatts,
        setpoints.dropSlots(day.getSlotCount()).formatLoads(),
        mayRemoveLoads);
  }

  /** Returns the next day's {@code next} with this instruction's load after midnight. */
  PlanVersion carryInto(PlanVersion next) {
    int[] defaultWatts =
        instruction.plan().plans().map(set -> set.getWatts(set.getDefaultIndex())).orElse(watts);
    int[] deviceWatts = estimateDeviceWatts(next.getSubmitted().plans(), 0);
    return next.findCarryOver()
        .map(
            stored ->
                stored.withInstruction(
                    getWattsAfterMidnight(),
                    dropDaySlots(defaultWatts),
                    this::formatDefaultLoads,
                    deviceWatts,
                    slot -> includesDevices(next.getSubmitted().plans(), slot, deviceWatts[slot])))
        .map(next::withCarryOver)
        .orElse(next);
  }

  /**
   * Returns the deferrable loads after midnight. Without such setpoints, those are the power above
   * the lowest of {@code plans}, in which that midnight is at {@code midnightSlot}.
   */
  private int[] estimateDeviceWatts(PlanSet plans, int midnightSlot) {
    int[] carried = getWattsAfterMidnight();
    return setpoints
        .sumDeferrableLoads(day.getSlotCount(), watts.length)
        .orElseGet(
            () -> {
              int[] excess = new int[carried.length];
              for (int slot = 0;
                  slot < Math.min(carried.length, plans.getSlotCount() - midnightSlot);
                  slot++) {
                for (int index = 0; index < plans.getPlanCount(); index++) {
                  excess[slot] =
                      Math.max(
                          excess[slot], carried[slot] - plans.getWatts(index)[midnightSlot + slot]);
                }
              }
              return excess;
            });
  }

  /**
   * Returns whether each of the next day's {@code plans} has most of {@code deviceWatts} in {@code
   * slot}.
   */
  private boolean includesDevices(PlanSet plans, int slot, int deviceWatts) {
    return slot < plans.getSlotCount()
        && IntStream.range(0, plans.getPlanCount())
            .allMatch(
                index ->
                    watts[day.getSlotCount() + slot] - plans.getWatts(index)[slot]
                        <= deviceWatts / 2);
  }

  private Optional<String> formatDefaultLoads() {
    return version.flatMap(
        stored ->
            stored
                .readSetpoints(stored.getPlans().getDefaultIndex(), day.getSlotCount())
                .dropSlots(day.getSlotCount())
                .formatLoads());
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

  OffsetDateTime getStart() {
    return findRequest()
        .map(SelectedPlan::getStart)
        .orElseGet(() -> OffsetDateTime.ofInstant(day.getStart(), day.timeZone()));
  }

  Stream<Slot> streamSlots() {
    Instant start = getStart().toInstant();
    long seconds = getSlotSeconds();
    return IntStream.range(0, watts.length)
        .mapToObj(
            slot ->
                new Slot(
                    start.plusSeconds(slot * seconds),
                    start.plusSeconds((slot + 1) * seconds),
                    watts[slot],
                    setpoints.getValues(slot)));
  }

  private Optional<RunRequest> findRequest() {
    return round.map(KnownRound::request).filter(request -> request.getSlotCount() == watts.length);
  }

  private int[] dropDaySlots(int[] values) {
    return Arrays.copyOfRange(values, day.getSlotCount(), values.length);
  }
}
