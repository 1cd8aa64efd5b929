package org.treeplan.node.hostapi;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.AdjacentDates;
import org.treeplan.node.plans.Eligibility;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.plans.ServedPlan;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundReader;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.FollowRule;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Gives a home's instruction for any instant. Every route, MQTT, the backup and the candidates of a
 * run come from {@link #derivePlan}. May block on disk I/O, but never on the network.
 *
 * <p>The instruction of a date is its {@link ServedPlan} until the current step, and from then on
 * one candidate of its current version. That candidate changes only to one that has agreed with it
 * so far. Each instruction is recorded before it is returned. See journal/1380-no-guessed-loads.md.
 */
record HomeSchedule(
    ClusterConfig cluster,
    HostQueries host,
    PlanStore store,
    RoundFiles rounds,
    InstructionCache cache) {
  private static final Logger LOG = LoggerFactory.getLogger(HomeSchedule.class);

  private static final int DEFAULT_NIGHT_SECONDS = Horizon.DEFAULT_LOOKAHEAD_HOURS * 3600;

  /** No plan is longer, so that seconds fit an {@code int}. */
  private static final int MAX_SECOND = 4 * 24 * 3600;

  HomeSchedule(ClusterConfig cluster, HostQueries host, PlanStore store, RoundFiles rounds) {
    this(cluster, host, store, rounds, new InstructionCache());
  }

  /** Returns the instruction of {@code day}, once its record is on disk. */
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
      for (AgentConfig agent : hasEnded(day) ? List.<AgentConfig>of() : agents) {
        try {
          if (findVersion(agent, day).filter(version -> isRecorded(version, day)).isPresent()) {
            recordPlan(agent, day);
          }
        } catch (RefusedException unreadable) {
          LOG.warn("Cannot record the instruction for {}: {}", day.date(), unreadable.getMessage());
        }
      }
    }
    rounds.getServed().syncChanges();
  }

  /**
   * Returns the slots of the plans from the day before {@code first} through {@code last}. A plan
   * continues after its midnight only if the next day has none.
   */
  Collection<Slot> listSlots(
      AgentConfig agent, LocalDate first, LocalDate last, List<String> heatPumpNames) {
    var slots = new TreeMap<Instant, Slot>();
    for (LocalDate date : first.minusDays(1).datesUntil(last.plusDays(1)).toList()) {
      findPlan(agent, createDay(date))
          .ifPresent(
              plan -> {
                slots.tailMap(plan.getStart().toInstant()).clear();
                plan.streamSlots(heatPumpNames).forEach(slot -> slots.put(slot.start(), slot));
              });
    }
    return slots.values();
  }

  /** Returns the curve of {@code plan} without what the next date's instruction has replaced. */
  PlanCurve getFollowedCurve(AgentConfig agent, DayPlan plan) {
    AdjacentDates dates = plan.eligibility().dates();
    try {
      return dates
          .next()
          .filter(unused -> !plan.curve().setpoints().isEmpty())
          .flatMap(unused -> findPlan(agent, createDay(dates.day().date().plusDays(1))))
          .map(
              next ->
                  plan.curve()
                      .withNextDate(
                          next.curve(),
                          FollowedPlan.getDaySeconds(dates.day()),
                          dates.nightSeconds()))
          .orElse(plan.curve());
    } catch (RefusedException unreadable) {
      LOG.debug("Cannot read the date after {}", dates.day().date(), unreadable);
      return plan.curve();
    }
  }

  /** Returns what new plans for {@code day} continue. */
  FollowedPlan findFollowedPlan(AgentConfig agent, DeliveryDay day) {
    if (hasEnded(day)) {
      return FollowedPlan.createEmpty(day);
    }
    return new FollowedPlan(
        day,
        findPlan(agent, day)
            .filter(DayPlan::hasCalendarSlots)
            .map(DayPlan::curve)
            .orElseGet(() -> getRest(findPreviousPlan(agent, day))),
        getNowSecond(day, getServedPlan(agent, day)));
  }

  /** Returns the previous day's instruction. Its night does not depend on the day before it. */
  Optional<DayPlan> findPreviousPlan(AgentConfig agent, DeliveryDay day) {
    DeliveryDay previous = createDay(day.date().minusDays(1));
    return derivePlan(agent, previous, findRound(previous), Optional.empty())
        .filter(DayPlan::hasCalendarSlots);
  }

  /** Returns the instruction under {@code round}, without recording it. Takes no write lock. */
  Optional<DayPlan> derivePlan(AgentConfig agent, DeliveryDay day, Optional<KnownRound> round) {
    boolean isImported = findVersion(agent, day).filter(PlanVersion::isImported).isPresent();
    return derivePlan(
        agent, day, round, isImported ? Optional.empty() : findPreviousPlan(agent, day));
  }

  private Optional<DayPlan> derivePlan(
      AgentConfig agent, DeliveryDay day, Optional<KnownRound> round, Optional<DayPlan> previous) {
    ServedPlan stored = getServedPlan(agent, day);

    Optional<PlanVersion> found =
        findVersion(agent, day)
            .map(current -> previous.map(plan -> addCarryOver(current, plan)).orElse(current))
            .or(() -> findLostVersion(agent, day, stored, round));
    if (found.isEmpty()) {
      return Optional.empty();
    }
    PlanVersion version = found.get();
    int slotSeconds = getSlotSeconds(version, day, round);
    var eligibility = new Eligibility(version, slotSeconds, findReadableDates(agent, day, version));
    var chooser =
        new CandidateChooser(
            eligibility,
            candidates -> applyRound(agent, round, candidates),
            round,
            findRound(createDay(day.date().plusDays(1))),
            () -> agent.toIdentity().deriveNightSeed(day.date().toString()));

    boolean isNewRound = round.filter(known -> !isRecordedRound(stored, known)).isPresent();
    boolean replansDay =
        isNewRound && round.get().replansElapsedSlots() && round.get().run() >= stored.run();
    boolean startsAnew =
        replansDay
            || (hasEnded(day)
                && stored.submittedMillis() != version.getTerms().source().submittedMillis());
    ServedPlan served = startsAnew ? ServedPlan.createEmpty(agent.number()) : stored;
    int nowSecond = getNowSecond(day, stored);
    int followedIndex = served.findFollowedIndex(version).orElse(-1);
    int firstSecond = startsAnew || served.curve().isPresent() ? 0 : getFirstSecond(version);
    Map<Integer, String> exclusions =
        firstSecond > 0
            ? listFirstExclusions(eligibility, chooser, firstSecond)
            : eligibility.listExclusions(followedIndex, nowSecond + 1);
    // Before its day, a home chooses again only for a new input, and not for a new release's rule.
    boolean isSettled =
        nowSecond >= 0
            || round.flatMap(KnownRound::archive).isPresent()
            || (round.isPresent()
                && followedIndex >= 0
                && version.computeChecksum(followedIndex, slotSeconds)
                    == served.candidateChecksum());
    boolean isUnchanged =
        isSettled && !isNewRound && served.requestMillis() == version.getTerms().requestMillis();
    Instruction instruction =
        chooser.chooseInstruction(
            eligibility.listEligible(exclusions), followedIndex, served.curve(), isUnchanged);
    int frozenSecond = round.map(known -> getFrozenSecond(known.request())).orElse(-1);
    // No total would show a change of a frozen slot, unless it leads to the counted plan.
    if (followedIndex >= 0
        && followedIndex != instruction.plan().planIndex()
        && frozenSecond > nowSecond
        && !version.isOptedOut()
        && instruction.differsFromCountedPlan(nowSecond / slotSeconds)) {
      int[] sharing =
          eligibility.listEligible(eligibility.listExclusions(followedIndex, frozenSecond));
      instruction = chooser.chooseInstruction(sharing, followedIndex, served.curve(), isUnchanged);
    }

    int index = instruction.plan().planIndex();
    PlanCurve candidate = version.getCurve(index, slotSeconds);
    boolean isServed =
        index == followedIndex
            && version.computeChecksum(index, slotSeconds) == served.candidateChecksum();
    PlanCurve curve =
        isServed
            ? served.curve().orElse(candidate)
            : version.omitDeletedDevices(
                index,
                PlanVersion.continueCurve(
                    served.curve().orElseGet(() -> getRest(previous)),
                    version.findStepStart(
                        index, served.curve().isPresent() ? nowSecond : firstSecond, slotSeconds),
                    candidate));
    return Optional.of(
        new DayPlan(
            agent.number(), instruction, round, eligibility, index, curve, exclusions, nowSecond));
  }

  /** Returns -1 if {@code request} freezes no slot of the day. */
  private static int getFrozenSecond(RunRequest request) {
    int slotCount = request.getFrozenSlotCount();
    return slotCount == 0 ? -1 : slotCount * request.slotSeconds();
  }

  /** Returns when a date's first plans arrived, or 0 if that was before the day. */
  private static int getFirstSecond(PlanVersion version) {
    VersionTerms.Continuation continuation = version.getTerms().continuation();
    return continuation.instruction().isEmpty() ? continuation.fixedSecond() : 0;
  }

  /** Before its first plans, a home has followed their counted plan, or else their default plan. */
  private static Map<Integer, String> listFirstExclusions(
      Eligibility eligibility, CandidateChooser chooser, int firstSecond) {
    PlanVersion version = eligibility.version();
    Instruction free =
        chooser.applyRule(eligibility.listEligible(eligibility.listExclusions(-1, 0)));
    int index = !free.isWaiting() ? free.plan().planIndex() : version.getPlans().getDefaultIndex();
    return eligibility.listExclusions(
        index, version.findStepStart(index, firstSecond, eligibility.slotSeconds()));
  }

  /** Returns the recorded instruction, or the counted plan, of a home that has lost its plans. */
  private Optional<PlanVersion> findLostVersion(
      AgentConfig agent, DeliveryDay day, ServedPlan stored, Optional<KnownRound> round) {
    return stored
        .curve()
        .map(curve -> PlanVersion.ofInstruction(curve, day.slotSeconds(), -1))
        .or(
            () ->
                round
                    .flatMap(
                        known ->
                            createReader(known)
                                .findInstruction(agent.toIdentity(), Optional.empty()))
                    .map(Instruction::plan)
                    .map(
                        plan -> {
                          int slotSeconds = round.orElseThrow().request().slotSeconds();
                          return PlanVersion.ofInstruction(
                              new PlanCurve(
                                  StepSeries.ofSlots(plan.watts(), slotSeconds), List.of()),
                              slotSeconds,
                              plan.planIndex());
                        }));
  }

  private Optional<DayPlan> recordPlan(AgentConfig agent, DeliveryDay day) {
    synchronized (rounds.getServed().getLock(agent.number())) {
      Optional<DayPlan> derived = derivePlan(agent, day, findRound(day));
      if (host.hasEnrolledSecret(agent.number())
          && findVersion(agent, day).filter(version -> isRecorded(version, day)).isPresent()) {
        derived.ifPresent(
            plan ->
                rounds
                    .getServed()
                    .putPlan(day.date().toString(), toRecord(plan, getServedPlan(agent, day))));
      }
      return derived;
    }
  }

  /** Imported plans get a record only on their day, because a host has thousands. */
  private boolean isRecorded(PlanVersion version, DeliveryDay day) {
    return !version.isImported() || (!hasEnded(day) && !getNow().isBefore(day.getStart()));
  }

  private static ServedPlan toRecord(DayPlan plan, ServedPlan earlier) {
    PlanVersion version = plan.getVersion();
    return new ServedPlan(
        plan.agent(),
        Optional.of(plan.curve()).filter(unused -> !version.isImported()),
        version.getTerms().source().submittedMillis(),
        version.getTerms().requestMillis(),
        Math.max(0, version.toSubmittedIndex(plan.planIndex())),
        version.computeChecksum(plan.planIndex(), plan.getSlotSeconds()),
        plan.round().map(KnownRound::run).orElse(0L),
        plan.round().flatMap(known -> known.findRoundNumber(plan.agent())).orElse(0),
        plan.nowSecond(),
        earlier.backupMillis(),
        earlier.hasMoved() || plan.hasElapsedMove());
  }

  private static boolean isRecordedRound(ServedPlan served, KnownRound round) {
    return round.run() == served.run()
        && round.findRoundNumber(served.agent()).orElse(0) == served.round();
  }

  /**
   * Returns {@code version} with the night of the {@code previous} day's instruction. A night whose
   * setpoints are lost is skipped: the step back from it would take its loads for a forecast.
   */
  static PlanVersion addCarryOver(PlanVersion version, DayPlan previous) {
    return version
        .getTerms()
        .carryOver()
        .filter(unused -> !previous.isPowerOnly())
        .map(
            carryOver ->
                carryOver.withNight(
                    previous.getNight(Optional.of(version)),
                    () -> previous.eligibility().dates().extractNight(previous.getDefaultCurve()),
                    version.getSubmitted()))
        .map(carryOver -> version.withTerms(terms -> terms.withCarryOver(carryOver)))
        .orElse(version);
  }

  /** Returns what {@code previous} instructs after its midnight, in seconds of the next day. */
  private static PlanCurve getRest(Optional<DayPlan> previous) {
    return previous
        .map(
            plan ->
                plan.curve().extractPeriod(FollowedPlan.getDaySeconds(plan.getDay()), MAX_SECOND))
        .orElse(PlanCurve.EMPTY);
  }

  AdjacentDates findAdjacentDates(AgentConfig agent, DeliveryDay day) {
    DeliveryDay next = createDay(day.date().plusDays(1));
    Optional<PlanVersion> nextVersion = findVersion(agent, next);
    return new AdjacentDates(
        day,
        getNightSeconds(createDay(day.date().minusDays(1)), findVersion(agent, day)),
        getNightSeconds(day, nextVersion),
        nextVersion
            .filter(version -> !version.isImported())
            .map(
                version -> {
                  ServedPlan served = getServedPlan(agent, next);
                  return new AdjacentDates.NextPlan(
                      version,
                      served
                          .findFollowedIndex(version)
                          .orElse(version.getPlans().getDefaultIndex()));
                }));
  }

  /**
   * An unreadable file of the next date must not withhold this date's instruction. Imported plans
   * name no device, so they need not load that date.
   */
  private AdjacentDates findReadableDates(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    try {
      if (!version.isImported()) {
        return findAdjacentDates(agent, day);
      }
    } catch (RefusedException unreadable) {
      LOG.debug("Cannot read the dates next to {}", day.date(), unreadable);
    }
    return new AdjacentDates(
        day, DEFAULT_NIGHT_SECONDS, getNightSeconds(day, Optional.empty()), Optional.empty());
  }

  /**
   * Returns the length of the night after {@code day}. A run with a short lookahead must not cancel
   * the loads that a date has planned after it, and one with a long lookahead must not add loads
   * that the {@code next} date's plans have superseded.
   */
  private int getNightSeconds(DeliveryDay day, Optional<PlanVersion> next) {
    int fixedSeconds =
        next.map(version -> version.getTerms().source().previousNightSeconds()).orElse(0);
    if (fixedSeconds > 0) {
      return fixedSeconds;
    }
    LocalDate nextDate = day.date().plusDays(1);
    Duration untilNoon =
        Duration.between(
            nextDate.atStartOfDay(day.timeZone()),
            nextDate.atTime(LocalTime.NOON).atZone(day.timeZone()));
    return Math.max(
        Math.max(DEFAULT_NIGHT_SECONDS, (int) untilNoon.toSeconds()),
        findRound(day)
            .flatMap(round -> round.request().lookahead())
            .map(lookahead -> lookahead.slotCount() * day.slotSeconds())
            .orElse(0));
  }

  /** Imported plans need not have the calendar's slots. They then span the day. */
  private static int getSlotSeconds(
      PlanVersion version, DeliveryDay day, Optional<KnownRound> round) {
    int slotCount = version.getPlans().getSlotCount();
    if (!version.isImported()) {
      return version.getTerms().source().slotSeconds();
    }
    return round
        .map(KnownRound::request)
        .filter(request -> request.getSlotCount() == slotCount)
        .map(request -> request.slotSeconds())
        .orElse(day.slotSeconds() * Math.max(day.getSlotCount(), slotCount) / slotCount);
  }

  Instant getNow() {
    return Instant.ofEpochMilli(rounds.getClock().getMillis(host.getLedgerTimeMillis()));
  }

  LocalDate getToday() {
    return LocalDate.ofInstant(getNow(), cluster.timeZone());
  }

  /**
   * Only the ledger's clock can lower the recorded time, and by more than the one slot that the
   * delay of its messages explains. A host that starts without a connection may have any time.
   */
  int getNowSecond(DeliveryDay day, ServedPlan served) {
    int second = toSecond(day, getNow());
    return host.getLedgerTimeMillis().isPresent()
            && second < served.elapsedSecond() - day.slotSeconds()
        ? second
        : Math.max(second, served.elapsedSecond());
  }

  /** Returns -1 for an instant before {@code day}. */
  static int toSecond(DeliveryDay day, Instant time) {
    return (int)
        Math.max(-1, Math.min(Duration.between(day.getStart(), time).toSeconds(), MAX_SECOND));
  }

  /** A plan can go on until the end of the next day. */
  boolean hasEnded(DeliveryDay day) {
    return day.date().isBefore(getToday().minusDays(1));
  }

  Optional<PlanVersion> findVersion(AgentConfig agent, DeliveryDay day) {
    return store.findCurrent(agent.number(), day.date().toString());
  }

  ServedPlan getServedPlan(AgentConfig agent, DeliveryDay day) {
    return rounds
        .getServed()
        .findPlan(agent.number(), day.date().toString())
        .orElseGet(() -> ServedPlan.createEmpty(agent.number()));
  }

  Optional<KnownRound> findRound(DeliveryDay day) {
    return rounds.getRounds(day.date().toString()).findInForce(getNow().toEpochMilli());
  }

  /** Returns whether the newest known round counts one of {@code plans}. */
  boolean isCounted(AgentConfig agent, DeliveryDay day, PlanSet plans) {
    Optional<KnownRound> newest =
        rounds.getRounds(day.date().toString()).rounds().stream().findFirst();
    return !applyRound(agent, newest, Candidates.of(plans)).isWaiting();
  }

  /** Returns the one of {@code candidates} that the protocol's rule selects under {@code round}. */
  Instruction applyRound(AgentConfig agent, Optional<KnownRound> round, Candidates candidates) {
    return round
        .flatMap(known -> findInstruction(agent, known, candidates))
        .orElseGet(
            () -> {
              int index = FollowRule.findStartIndex(candidates);
              PlanSet plans = candidates.plans();
              return new Instruction(
                  Instruction.Source.DEFAULT,
                  new Selection(
                      agent.number(),
                      Selection.Kind.PLAN,
                      index,
                      plans.getWatts(index),
                      Optional.of(plans)),
                  Selection.Kind.STANDARD_PROFILE);
            });
  }

  private Optional<Instruction> findInstruction(
      AgentConfig agent, KnownRound round, Candidates candidates) {
    String date = round.request().date();
    var inputs = new ArrayList<Object>(List.of(agent, round, rounds.getRounds(date)));
    // The older versions change only together with these.
    inputs.addAll(store.listLatest(agent.number(), date));
    return cache.getInstruction(
        inputs,
        candidates,
        () -> createReader(round).findInstruction(agent.toIdentity(), Optional.of(candidates)));
  }

  private RoundReader createReader(KnownRound round) {
    return new RoundReader(round, rounds.getRounds(round.request().date()), store);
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
}
