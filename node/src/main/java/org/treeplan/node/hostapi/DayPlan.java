package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.Selection;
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
        version.map(stored -> readSetpoints(stored, plan.planIndex(), day)).orElse(Setpoints.NONE));
  }

  private static Setpoints readSetpoints(PlanVersion version, int planIndex, DeliveryDay day) {
    int slotCount =
        Math.max(version.getPlans().getSlotCount(), version.getSubmitted().plans().getSlotCount());
    return Setpoints.parsePayload(
            version.getAnnotation(planIndex).payload(), day.getSlotCount(), slotCount)
        .keepFixedSlots(
            Setpoints.parsePayload(
                version.findFixedPayload(),
                day.getSlotCount(),
                version.getFixedLoad().watts().length),
            version.getFixedLoad());
  }

  /**
   * Adds what {@code previous} carries past midnight. The stored version may lack the latest change
   * for a moment, or for as long as the disk is full.
   */
  DayPlan continueFrom(DayPlan previous) {
    return new DayPlan(
        day,
        instruction,
        round,
        version,
        version
            .map(previous::carryInto)
            .map(carried -> carried.getPlans().getWatts(instruction.plan().planIndex()))
            .orElse(watts),
        setpoints.addDeferrableLoads(previous.setpoints, previous.day.getSlotCount()));
  }

  /** Returns the next day's {@code next} with this instruction's load after midnight. */
  PlanVersion carryInto(PlanVersion next) {
    int[] defaultWatts =
        instruction.plan().plans().map(set -> set.getWatts(set.getDefaultIndex())).orElse(watts);
    return next.findCarryOver()
        .map(stored -> stored.withInstruction(getWattsAfterMidnight(), dropDaySlots(defaultWatts)))
        .map(next::withCarryOver)
        .orElse(next);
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
