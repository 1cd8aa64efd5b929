package org.treeplan.node.hostapi;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.plans.ServedFiles;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.ServedPlan;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Derives a home's load and setpoints for any instant from the committed rounds and the stored
 * submissions. Every route and MQTT read it. May block on disk I/O, but never on the network.
 *
 * <p>From the start of a day, each derived instruction is recorded before it is returned, and the
 * next one takes its elapsed slots from that record. See journal/0500-served-instructions.md.
 */
record HomeSchedule(ClusterConfig cluster, HostQueries host, PlanStore store, RoundFiles rounds) {
  private static final Logger LOG = LoggerFactory.getLogger(HomeSchedule.class);

  Instant getNow() {
    return Instant.ofEpochMilli(rounds.getClock().getMillis(host.getLedgerTimeMillis()));
  }

  /** Returns the instruction of {@code day}, with what the previous day's carries into it. */
  Optional<DayPlan> findPlan(AgentConfig agent, DeliveryDay day) {
    Optional<DayPlan> plan = recordPlan(agent, day);
    rounds.getServed().syncChanges();
    return plan;
  }

  /**
   * Records the instructions that depend on the plans and rounds of {@code date}. Call it before
   * and after each change of those, since a device follows its instruction without reading it
   * again.
   */
  void recordPlans(List<AgentConfig> agents, LocalDate date) {
    for (DeliveryDay day : List.of(createDay(date), createDay(date.plusDays(1)))) {
      for (AgentConfig agent : isInProgress(day) ? agents : List.<AgentConfig>of()) {
        try {
          recordPlan(agent, day);
        } catch (RefusedException unreadable) {
          LOG.warn("Cannot record the instruction for {}: {}", day.date(), unreadable.getMessage());
        }
      }
    }
    rounds.getServed().syncChanges();
  }

  /**
   * Records what a home has done before its first plans for a day that has begun: their default
   * plan, unless a round has committed another, and the previous day's load after midnight.
   */
  void recordFirstPlan(AgentConfig agent, DeliveryDay day) {
    if (!isInProgress(day) || !host.hasEnrolledSecret(agent.number())) {
      return;
    }
    Optional<DayPlan> previous = findPreviousPlan(agent, day);
    synchronized (rounds.getServed().getLock(agent.number())) {
      Optional<DayPlan> derived =
          derivePlan(agent, day, findRound(day), ServedPlan.NONE, previous)
              .filter(DayPlan::hasCalendarSlots);
      if (derived.isEmpty()) {
        return;
      }
      DayPlan followed =
          derived
              .filter(plan -> plan.getSource() != Instruction.Source.RECOMMENDATION)
              .or(() -> derivePlan(agent, day, Optional.empty(), ServedPlan.NONE, previous))
              .orElseThrow();
      ServedPlan current = derived.get().toServedPlan(countElapsedSlots(day, getNow()));
      rounds
          .getServed()
          .putPlan(
              day.date().toString(),
              new ServedPlan(
                  agent.number(),
                  previous.map(followed::overwriteCommonSlots).orElse(followed.watts()),
                  followed.setpoints().formatSeries(),
                  current.elapsedSlotCount(),
                  current.run(),
                  current.round(),
                  current.versionMillis(),
                  Optional.of(current.elapsedSlotCount()),
                  current.continuesBackup()));
    }
  }

  /**
   * Stores how many slots of {@code date} have elapsed, which a restart with a slow clock must not
   * lower.
   */
  void recordElapsedSlots(List<AgentConfig> agents, LocalDate date) {
    // This would keep the plans of a whole shared host in memory, although nobody may read them.
    if (agents.size() == 1) {
      recordPlans(agents, date);
      rounds.getServed().syncDate(date.toString());
    }
  }

  ServedPlan getServedPlan(AgentConfig agent, DeliveryDay day) {
    return rounds.getServedPlan(agent.number(), day.date().toString());
  }

  /**
   * Returns a time by which every existing run for {@code day} has opened, even if the clock is
   * slow.
   */
  long estimateOpeningMillis(DeliveryDay day) {
    return rounds.getRounds(day.date().toString()).rounds().stream()
        .mapToLong(KnownRound::openedAtMillis)
        .reduce(getNow().toEpochMilli(), Math::max);
  }

  /**
   * Returns whether the stored plans are those of an old disk, which the home has since replaced.
   */
  boolean hasOutdatedPlans(AgentConfig agent, DeliveryDay day) {
    return findRound(day)
        .filter(round -> createFinder(agent, day).hasOutdatedPlans(round))
        .isPresent();
  }

  void requireCurrentPlans(AgentConfig agent, DeliveryDay day) {
    RefusedException.Reason.CONFLICT.require(
        !hasOutdatedPlans(agent, day),
        "the data directory is an old copy without the latest plans for %s; submit them again",
        day.date());
  }

  /**
   * Like {@link #findFollowedPlan}, but a day without plans has the previous day's load after
   * midnight.
   */
  FollowedPlan findScheduledPlan(AgentConfig agent, DeliveryDay day) {
    FollowedPlan followed = findFollowedPlan(agent, day);
    if (followed.watts().length > 0 || followed.elapsedSlotCount().isEmpty()) {
      return followed;
    }
    return findPreviousPlan(agent, day)
        .map(
            previous ->
                new FollowedPlan(
                    day,
                    previous.getWattsAfterMidnight(),
                    previous.setpoints().dropSlots(previous.day().getSlotCount()).formatSeries(),
                    followed.elapsedSlotCount(),
                    false))
        .orElse(followed);
  }

  boolean isFinal(LocalDate date) {
    return rounds.getRounds(date.toString()).rounds().stream().anyMatch(KnownRound::isFinal);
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
    return findFollowedPlan(agent, day, 0);
  }

  /** An instruction that has ended still applies until {@code minSlotCount} slots have elapsed. */
  FollowedPlan findFollowedPlan(AgentConfig agent, DeliveryDay day, int minSlotCount) {
    long slot =
        Math.floorDiv(
            Duration.between(day.getStart(), getNow()).toMillis(), 1000L * day.slotSeconds());
    int elapsedCount = countElapsedSlots(agent, day);
    slot = elapsedCount > 0 ? Math.max(slot, elapsedCount) : slot;
    boolean isNextDayFinal = isFinal(day.date().plusDays(1));
    if (slot < 0 && !isNextDayFinal) {
      return FollowedPlan.createEmpty(day);
    }
    Optional<DayPlan> plan = findPlan(agent, day).filter(DayPlan::hasCalendarSlots);
    ServedPlan served = getServedPlan(agent, day);
    int[] watts = plan.map(DayPlan::watts).orElse(served.watts());
    int endSlot = Math.max(watts.length, served.isPresent() ? minSlotCount : 0);
    return slot >= Math.max(day.getSlotCount(), endSlot)
        ? FollowedPlan.createEmpty(day)
        : new FollowedPlan(
            day,
            watts,
            plan.flatMap(followed -> followed.setpoints().formatSeries()).or(served::setpoints),
            slot < 0 ? OptionalInt.empty() : OptionalInt.of((int) slot),
            isNextDayFinal);
  }

  /**
   * Returns the previous day's instruction. Its load after midnight does not depend on the day
   * before it.
   */
  Optional<DayPlan> findPreviousPlan(AgentConfig agent, DeliveryDay day) {
    DeliveryDay previous = createDay(day.date().minusDays(1));
    synchronized (rounds.getServed().getLock(agent.number())) {
      return continueServedPlan(
              agent, previous, countElapsedSlots(agent, previous), Optional.empty())
          .filter(
              plan -> plan.hasCalendarSlots() && plan.watts().length >= previous.getSlotCount());
    }
  }

  /** Returns {@code version} of {@code day} with the current change of the previous day's load. */
  PlanVersion addCarryOver(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    // Plan store format 4 has no carry-over, and only imported plans have no annotations.
    if (version.findCarryOver().isEmpty() && !version.getSubmitted().annotations().isEmpty()) {
      return version.withCarryOver(createCarryOver(agent, day));
    }
    return version
        .findCarryOver()
        .flatMap(unused -> findPreviousPlan(agent, day))
        .map(previous -> previous.carryInto(version))
        .orElse(version);
  }

  /** Returns the carry-over of plans that include the previous day's current instruction. */
  CarryOver createCarryOver(AgentConfig agent, DeliveryDay day) {
    boolean mayRemoveLoads =
        store.findLatest(agent.number(), day.date().toString()).isPresent()
            || isFinal(day.date())
            || !getNow().isBefore(day.getStart());
    return findPreviousPlan(agent, day)
        .map(previous -> previous.createCarryOver(agent.powerLimitWatts(), mayRemoveLoads))
        .orElseGet(
            () -> CarryOver.createWithoutInstruction(agent.powerLimitWatts(), mayRemoveLoads));
  }

  DeliveryDay createDay(LocalDate date) {
    return new DeliveryDay(date, cluster.timeZone(), cluster.slotSeconds());
  }

  DeliveryDay parseDay(String date) {
    try {
      LocalDate parsed = Requests.parseDate("date", date);
      if (parsed.getYear() < 1 || parsed.getYear() > 9999) {
        throw new IllegalArgumentException("expected a year from 1 to 9999");
      }
      return createDay(parsed);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new RefusedException(
          RefusedException.Reason.INVALID, "date " + date + " is not supported: " + e.getMessage());
    }
  }

  InstructionFinder createFinder(AgentConfig agent, DeliveryDay day) {
    return createFinder(agent, day, getServedPlan(agent, day));
  }

  private InstructionFinder createFinder(AgentConfig agent, DeliveryDay day, ServedPlan served) {
    String date = day.date().toString();
    return new InstructionFinder(agent.toIdentity(), store, date, rounds.getRounds(date), served);
  }

  private Optional<DayPlan> recordPlan(AgentConfig agent, DeliveryDay day) {
    String date = day.date().toString();
    ServedFiles served = rounds.getServed();
    synchronized (served.getLock(agent.number())) {
      int elapsedCount = countElapsedSlots(agent, day);
      Optional<DayPlan> plan =
          continueServedPlan(agent, day, elapsedCount, findPreviousPlan(agent, day));
      if (plan.filter(DayPlan::hasCalendarSlots).isPresent()
          && host.hasEnrolledSecret(agent.number())) {
        served.recordServedSlot(date, elapsedCount);
        if (isInProgress(day)
            || getServedPlan(agent, day).isPresent()
            || (elapsedCount == 0
                && plan.flatMap(DayPlan::round).filter(this::isInForceByCutoff).isPresent())) {
          served.putPlan(
              date,
              plan.get()
                  .toServedPlan(elapsedCount)
                  .withFirstPlanSlot(getServedPlan(agent, day).firstPlanSlot()));
        }
      }
      return plan;
    }
  }

  private Optional<DayPlan> continueServedPlan(
      AgentConfig agent, DeliveryDay day, int elapsedCount, Optional<DayPlan> previous) {
    Optional<KnownRound> round = findRound(day);
    ServedPlan stored = getServedPlan(agent, day);
    ServedPlan served = stored.withElapsedSlotCount(elapsedCount);
    Optional<KnownRound> newRound =
        round.filter(
            known ->
                stored.isPresent()
                    && (known.run() != stored.run()
                        || known.findRoundNumber(agent.number()).orElse(0) != stored.round()
                        || (known.wasFollowedBy(agent.number()) && !stored.continuesBackup())));
    if (newRound
        .filter(known -> known.replansElapsedSlots() && known.run() >= stored.run())
        .isPresent()) {
      served = ServedPlan.NONE;
    } else if (newRound.filter(known -> known.wasFollowedBy(agent.number())).isPresent()) {
      // A disk that is lost served this round until this process began to serve the day. A disk
      // that got its first plans after the cutoff had replaced it by then.
      int firstSlot =
          stored
              .firstPlanSlot()
              .filter(slot -> slot >= newRound.get().request().getFrozenSlotCount())
              .orElseGet(
                  () -> rounds.getServed().recordServedSlot(day.date().toString(), elapsedCount));
      served =
          derivePlan(agent, day, round, ServedPlan.NONE, previous)
              .map(lost -> lost.overwriteFirstSlots(stored, firstSlot))
              .orElse(stored)
              .withElapsedSlotCount(elapsedCount);
    } else if (!stored.isPresent()
        && round.filter(known -> !known.isFinal() && !known.replansElapsedSlots()).isPresent()) {
      // A cutoff brings no round into force while the host is off.
      int firstSlot = rounds.getServed().recordServedSlot(day.date().toString(), elapsedCount);
      served =
          rounds
              .getClock()
              .findPreviousProcessMillis()
              .flatMap(rounds.getRounds(day.date().toString())::findInForce)
              .filter(last -> firstSlot > 0 && last.run() != round.get().run())
              .flatMap(last -> derivePlan(agent, day, Optional.of(last), ServedPlan.NONE, previous))
              .map(plan -> plan.toServedPlan(firstSlot))
              .orElse(served);
    }
    return derivePlan(agent, day, round, served, previous);
  }

  private Optional<DayPlan> derivePlan(
      AgentConfig agent,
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
                                    agent.number(),
                                    day.date().toString(),
                                    plans,
                                    instruction.versionMillis() > 0
                                        ? instruction.versionMillis()
                                        : openedAtMillis))))
        .map(plan -> plan.recoverSetpoints(served))
        .map(plan -> previous.map(plan::continueFrom).orElse(plan).keepElapsedSlots(served));
  }

  /** Only a record tells the next process that such a round was served. */
  private boolean isInForceByCutoff(KnownRound round) {
    return !round.isFinal()
        && !round.request().getAncestors().isEmpty()
        && getNow().toEpochMilli() >= round.request().cutoffMillis();
  }

  private Optional<KnownRound> findRound(DeliveryDay day) {
    return rounds.getRounds(day.date().toString()).findInForce(getNow().toEpochMilli());
  }

  /** A plan can go on until the end of the next day. */
  private boolean isInProgress(DeliveryDay day) {
    LocalDate today = LocalDate.ofInstant(getNow(), cluster.timeZone());
    return day.date().equals(today) || day.date().equals(today.minusDays(1));
  }

  /**
   * Only the ledger's clock can lower the recorded count, and by more than the one slot that the
   * delay of its messages explains. A host that starts without a connection may have any time.
   */
  private int countElapsedSlots(AgentConfig agent, DeliveryDay day) {
    int count = countElapsedSlots(day, getNow());
    int recordedCount = getServedPlan(agent, day).elapsedSlotCount();
    return host.getLedgerTimeMillis().isPresent() && count < recordedCount - 1
        ? count
        : Math.max(count, recordedCount);
  }

  static int countElapsedSlots(DeliveryDay day, Instant time) {
    long count = Duration.between(day.getStart(), time).toSeconds() / day.slotSeconds();
    return (int) Math.max(0, Math.min(count, PlanSet.MAX_SLOT_COUNT));
  }
}
