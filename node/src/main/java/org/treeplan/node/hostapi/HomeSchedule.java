package org.treeplan.node.hostapi;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Derives a home's load and setpoints for any instant from the committed rounds and the stored
 * submissions. Every route and MQTT read it. May block on disk I/O, but never on the network.
 */
record HomeSchedule(ClusterConfig cluster, HostQueries host, PlanStore store, RoundFiles rounds) {
  Instant getNow() {
    return Instant.ofEpochMilli(host.getLedgerTimeMillis().orElseGet(System::currentTimeMillis));
  }

  /** Returns the instruction of {@code day}, with what the previous day's carries into it. */
  Optional<DayPlan> findPlan(AgentConfig agent, DeliveryDay day) {
    return findOwnPlan(agent, day)
        .map(plan -> findPreviousPlan(agent, day).map(plan::continueFrom).orElse(plan));
  }

  /**
   * Returns the slots of the plans from the day before {@code first} through {@code last}. A plan
   * continues after its midnight only if the next day has none.
   */
  Collection<Slot> listSlots(AgentConfig agent, LocalDate first, LocalDate last) {
    var slots = new TreeMap<Instant, Slot>();
    first
        .minusDays(1)
        .datesUntil(last.plusDays(1))
        .flatMap(date -> findPlan(agent, createDay(date)).stream())
        .flatMap(DayPlan::streamSlots)
        .forEachOrdered(slot -> slots.put(slot.start(), slot));
    return slots.values();
  }

  /** Returns the instruction that new plans for {@code day} must continue. */
  FollowedPlan findFollowedPlan(AgentConfig agent, DeliveryDay day) {
    long slot =
        Math.floorDiv(
            Duration.between(day.getStart(), getNow()).toMillis(), 1000L * day.slotSeconds());
    boolean isNextDayFinal =
        rounds.getRounds(day.date().plusDays(1).toString()).rounds().stream()
            .anyMatch(KnownRound::isFinal);
    if (slot < 0 && !isNextDayFinal) {
      return FollowedPlan.createEmpty(day);
    }
    Optional<DayPlan> plan = findPlan(agent, day).filter(DayPlan::hasCalendarSlots);
    int[] watts = plan.map(DayPlan::watts).orElse(new int[0]);
    return slot >= Math.max(day.getSlotCount(), watts.length)
        ? FollowedPlan.createEmpty(day)
        : new FollowedPlan(
            day,
            watts,
            plan.flatMap(followed -> followed.setpoints().payload()),
            slot < 0 ? OptionalInt.empty() : OptionalInt.of((int) slot),
            isNextDayFinal);
  }

  /** Returns the previous day's instruction, if it continues into {@code day}. */
  Optional<DayPlan> findPreviousPlan(AgentConfig agent, DeliveryDay day) {
    return findOwnPlan(agent, createDay(day.date().minusDays(1)))
        .filter(plan -> plan.hasCalendarSlots() && plan.watts().length > plan.day().getSlotCount());
  }

  DeliveryDay createDay(LocalDate date) {
    return new DeliveryDay(date, cluster.timeZone(), cluster.slotSeconds());
  }

  DeliveryDay parseDay(String date) {
    try {
      return createDay(Requests.parseDate("date", date));
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new RefusedException(
          RefusedException.Reason.INVALID, "date " + date + " is not supported: " + e.getMessage());
    }
  }

  InstructionFinder createFinder(AgentConfig agent, DeliveryDay day) {
    String date = day.date().toString();
    return new InstructionFinder(agent.toIdentity(), store, date, rounds.getRounds(date));
  }

  private Optional<DayPlan> findOwnPlan(AgentConfig agent, DeliveryDay day) {
    InstructionFinder finder = createFinder(agent, day);
    Optional<KnownRound> round = finder.rounds().findInForce(getNow().toEpochMilli());
    return finder
        .findInstruction(round)
        .map(
            instruction ->
                DayPlan.create(
                    day,
                    instruction,
                    round,
                    instruction
                        .plan()
                        .plans()
                        .flatMap(
                            plans -> store.findVersion(agent.number(), finder.date(), plans))));
  }
}
