package org.treeplan.migration.frozen.host;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Optional;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;

/**
 * Derives the instructions that an earlier release would serve at {@code now}. May block on disk
 * I/O.
 */
record HomeSchedule(
    ZoneId timeZone, int slotSeconds, Instant now, PlanStore store, RoundFiles rounds) {

  /** Returns the instruction of {@code day}, with what the previous day's carries into it. */
  Optional<DayPlan> findPlan(AgentIdentity agent, DeliveryDay day) {
    return continueServedPlan(
        agent, day, countElapsedSlots(agent, day), findPreviousPlan(agent, day));
  }

  ServedPlan getServedPlan(AgentIdentity agent, DeliveryDay day) {
    return rounds.getServedPlan(agent.getNumber(), day.date().toString());
  }

  /**
   * Returns the previous day's instruction. Its load after midnight does not depend on the day
   * before it.
   */
  Optional<DayPlan> findPreviousPlan(AgentIdentity agent, DeliveryDay day) {
    DeliveryDay previous = createDay(day.date().minusDays(1));
    return continueServedPlan(agent, previous, countElapsedSlots(agent, previous), Optional.empty())
        .filter(plan -> plan.hasCalendarSlots() && plan.watts().length >= previous.getSlotCount());
  }

  DeliveryDay createDay(LocalDate date) {
    return new DeliveryDay(date, timeZone, slotSeconds);
  }

  private InstructionFinder createFinder(AgentIdentity agent, DeliveryDay day, ServedPlan served) {
    String date = day.date().toString();
    return new InstructionFinder(agent, store, date, rounds.getRounds(date), served);
  }

  private Optional<DayPlan> continueServedPlan(
      AgentIdentity agent, DeliveryDay day, int elapsedCount, Optional<DayPlan> previous) {
    Optional<KnownRound> round = findRound(day);
    ServedPlan stored = getServedPlan(agent, day);
    ServedPlan served = stored.withElapsedSlotCount(elapsedCount);
    Optional<KnownRound> newRound =
        round.filter(
            known ->
                stored.isPresent()
                    && (known.run() != stored.run()
                        || known.findRoundNumber(agent.getNumber()).orElse(0) != stored.round()
                        || (known.wasFollowedBy(agent.getNumber()) && !stored.continuesBackup())));
    if (newRound
        .filter(known -> known.replansElapsedSlots() && known.run() >= stored.run())
        .isPresent()) {
      served = ServedPlan.NONE;
    } else if (newRound.filter(known -> known.wasFollowedBy(agent.getNumber())).isPresent()) {
      // A disk that is lost served this round until this process began to serve the day. A disk
      // that got its first plans after the cutoff had replaced it by then.
      int firstSlot =
          stored
              .firstPlanSlot()
              .filter(slot -> slot >= newRound.get().request().getFrozenSlotCount())
              .orElse(elapsedCount);
      served =
          derivePlan(agent, day, round, ServedPlan.NONE, previous)
              .map(lost -> lost.overwriteFirstSlots(stored, firstSlot))
              .orElse(stored)
              .withElapsedSlotCount(elapsedCount);
    } else if (!stored.isPresent()
        && round.filter(known -> !known.isFinal() && !known.replansElapsedSlots()).isPresent()) {
      // A cutoff brings no round into force while the host is off.

      served =
          rounds
              .findStoredMillis()
              .flatMap(rounds.getRounds(day.date().toString())::findInForce)
              .filter(last -> elapsedCount > 0 && last.run() != round.get().run())
              .flatMap(last -> derivePlan(agent, day, Optional.of(last), ServedPlan.NONE, previous))
              .map(plan -> plan.toServedPlan(elapsedCount))
              .orElse(served);
    }
    return derivePlan(agent, day, round, served, previous);
  }

  private Optional<DayPlan> derivePlan(
      AgentIdentity agent,
      DeliveryDay day,
      Optional<KnownRound> round,
      ServedPlan served,
      Optional<DayPlan> previous) {
    long openedAtMillis = round.map(KnownRound::openedAtMillis).orElse(Long.MAX_VALUE);
    return createFinder(agent, day, served)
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
                            plans ->
                                store.findVersion(
                                    agent.getNumber(),
                                    day.date().toString(),
                                    plans,
                                    instruction.versionMillis() > 0
                                        ? instruction.versionMillis()
                                        : openedAtMillis))))
        .map(plan -> plan.recoverSetpoints(served))
        .map(plan -> previous.map(plan::continueFrom).orElse(plan).keepElapsedSlots(served));
  }

  private Optional<KnownRound> findRound(DeliveryDay day) {
    return rounds.getRounds(day.date().toString()).findInForce(now.toEpochMilli());
  }

  int countElapsedSlots(AgentIdentity agent, DeliveryDay day) {
    return Math.max(countElapsedSlots(day, now), getServedPlan(agent, day).elapsedSlotCount());
  }

  static int countElapsedSlots(DeliveryDay day, Instant time) {
    long count = Duration.between(day.getStart(), time).toSeconds() / day.slotSeconds();
    return (int) Math.max(0, Math.min(count, PlanSet.MAX_SLOT_COUNT));
  }
}
