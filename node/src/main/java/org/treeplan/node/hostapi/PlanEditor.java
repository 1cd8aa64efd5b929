package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.OmittedLoadCheck;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Stores each change of a home's plans as a version that continues its instruction, and carries a
 * changed load after midnight into the next day's plans. Thread-safe.
 */
record PlanEditor(HomeSchedule schedule, HostQueries host, PlanStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(PlanEditor.class);

  /**
   * Refuses a plan that cannot continue the instruction.
   *
   * @param reservedAfterMillis ignored if the agent would have no plan for the current run
   */
  PlanVersion submitPlans(
      AgentConfig agent, DeliveryDay day, Submission received, long reservedAfterMillis)
      throws IOException {
    return changePlans(
        agent,
        day,
        () ->
            store.submitPlans(
                agent.number(),
                day.date().toString(),
                hasPlansOrBackup(agent, day) ? reservedAfterMillis : 0,
                latest ->
                    markRequested(
                        latest
                            .filter(
                                known ->
                                    known.getSubmitted().plans().hasSameContent(received.plans()))
                            .map(known -> repeatVersion(agent, day, known, received))
                            .orElseGet(() -> createVersion(agent, day, received)))));
  }

  /** See {@link PlanStore#setOptOut}. */
  Optional<PlanVersion> setOptOut(AgentConfig agent, DeliveryDay day, boolean isOptedOut)
      throws IOException {
    schedule.requireCurrentPlans(agent, day);
    return changePlans(
        agent,
        day,
        () ->
            store.setOptOut(
                agent.number(),
                day.date().toString(),
                isOptedOut,
                latest -> markRequested(prepareOptOut(agent, day, latest, isOptedOut))));
  }

  /** Opts out until the agent's next submission. Empty without plans. */
  Optional<PlanVersion> withdrawPlans(AgentConfig agent, DeliveryDay day) throws IOException {
    schedule.requireCurrentPlans(agent, day);
    return changePlans(
        agent,
        day,
        () ->
            store.revisePlans(
                agent.number(),
                day.date().toString(),
                latest ->
                    markRequested(
                        latest.isOptedOut()
                            ? latest
                            : prepareOptOut(agent, day, latest, true)
                                .withOptOut(PlanVersion.OptOut.UNTIL_NEXT_SUBMISSION))));
  }

  /**
   * Makes each update of the rounds also update the instructions and the plans of {@code agents},
   * and gives the store the time.
   */
  void followRounds(List<AgentConfig> agents) {
    store.setElapsedSlotCounter(
        date ->
            HomeSchedule.countElapsedSlots(
                schedule.createDay(LocalDate.parse(date)), schedule.getNow()));
    schedule
        .rounds()
        .setInterceptor(
            (dateText, update) -> {
              LocalDate date = LocalDate.parse(dateText);
              List<KnownRound> earlier = schedule.rounds().getRounds(dateText).rounds();
              try {
                schedule.recordPlans(agents, date);
              } finally {
                update.run();
              }
              schedule.recordPlans(agents, date);
              updateAdjacentDays(agents, date);
              restoreCarryOvers(agents, date, earlier);
            });
  }

  /** Applies the instruction and the result of {@code date} to the plans of the adjacent days. */
  void updateAdjacentDays(List<AgentConfig> agents, LocalDate date) {
    DeliveryDay previous = schedule.createDay(date.minusDays(1));
    DeliveryDay next = schedule.createDay(date.plusDays(1));
    for (AgentConfig agent : agents) {
      try {
        if (!schedule.isFinal(date)
            && !schedule.rounds().getRounds(date.toString()).lostRounds().isEmpty()) {
          reviseOutdatedPlans(agent, previous, PlanVersion::freezesNextDay);
          updateCarryOver(agent, schedule.createDay(date));
        }
        updateCarryOver(agent, next);
        if (schedule.isFinal(date)) {
          alignReservedPlans(agent, previous);
        }
        lowerReservations(agent, schedule.createDay(date));
      } catch (IOException | RefusedException e) {
        LOG.error(
            "Cannot update the plans of the days next to {}; check the data directory's disk: {}",
            date,
            e.toString());
      }
    }
  }

  /**
   * Applies each request again that a fast clock has kept out of slots that have yet to elapse.
   * Returns false after a disk error.
   */
  boolean releaseFutureSlots(List<AgentConfig> agents) {
    LocalDate today = LocalDate.ofInstant(schedule.getNow(), schedule.cluster().timeZone());
    boolean hasSucceeded = true;
    for (LocalDate date :
        store.listDates().stream()
            .map(LocalDate::parse)
            .filter(stored -> !stored.isBefore(today.minusDays(1)))
            .sorted()
            .toList()) {
      try {
        for (AgentConfig agent : agents) {
          releaseFutureSlots(agent, schedule.createDay(date));
        }
      } catch (IOException | RefusedException e) {
        LOG.error(
            "Cannot check the plans for {} against the ledger's time; check the data directory's disk: {}",
            date,
            e.toString());
        hasSucceeded = false;
      }
    }
    return hasSucceeded;
  }

  private void releaseFutureSlots(AgentConfig agent, DeliveryDay day) throws IOException {
    String date = day.date().toString();
    // The delay of the ledger's messages explains one slot.
    int maxCount = HomeSchedule.countElapsedSlots(day, schedule.getNow()) + 1;
    Predicate<PlanVersion> isAhead =
        version -> version.getFixedLoad().elapsedSlotCount() > maxCount;
    if (store.listLatest(agent.number(), date).stream().anyMatch(isAhead)
        && host.hasEnrolledSecret(agent.number())
        && !followsBackup(agent, day)) {
      changePlans(
          agent,
          day,
          () ->
              store.revisePlans(
                  agent.number(),
                  date,
                  latest -> isAhead.test(latest) ? realignVersion(agent, day, latest) : latest));
    }
  }

  /** A version that can no longer continue the instruction stays, so that no load is lost. */
  private PlanVersion realignVersion(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    FollowedPlan followed = schedule.findFollowedPlan(agent, day);
    CarryOver carryOver = schedule.createCarryOver(agent, day);
    if (version.getAlignedSlotCount() <= followed.elapsedSlotCount().orElse(0)) {
      return version.clearFixedLoad().continueFrom(followed);
    }
    PlanVersion released = version.clearFixedLoad().clearAlignment(followed);
    try {
      checkNearestPlan(followed, released, version.getAlignedSlotCount(), false, carryOver);
      return released.continueFrom(followed);
    } catch (RefusedException conflict) {
      LOG.warn(
          "The plans for {} were submitted under a fast clock, and it is too late to correct them: {}",
          day.date(),
          conflict.getMessage());
      return version;
    }
  }

  private static void checkNearestPlan(
      FollowedPlan followed,
      PlanVersion version,
      int filledSlotCount,
      boolean startsInCurrentStep,
      CarryOver carryOver) {
    followed.checkNearestPlan(
        createSubmission(version, filledSlotCount, startsInCurrentStep), carryOver);
  }

  private static Submission createSubmission(
      PlanVersion version, int filledSlotCount, boolean startsInCurrentStep) {
    return new Submission(
        version.withOptOut(PlanVersion.OptOut.NONE).getPlans(),
        version.getSubmitted().annotations(),
        filledSlotCount,
        startsInCurrentStep);
  }

  /** Corrects the reservations that a disconnected host has made by a fast clock. */
  private void lowerReservations(AgentConfig agent, DeliveryDay day) throws IOException {
    if (host.getLedgerTimeMillis().isPresent()
        && store
            .findLatest(agent.number(), day.date().toString())
            .filter(PlanVersion::isReserved)
            .isPresent()) {
      store.revisePlans(
          agent.number(),
          day.date().toString(),
          latest -> latest.limitReservation(schedule.estimateOpeningMillis(day)));
    }
  }

  /**
   * Gives the plans that wait for an amendment of {@code day} the night of the final next day, as
   * if they were submitted now. An amendment skips those that would be refused.
   */
  private void alignReservedPlans(AgentConfig agent, DeliveryDay day) throws IOException {
    if (store.listLatest(agent.number(), day.date().toString()).size() > 1) {
      revisePlans(
          agent,
          day,
          version -> !version.isEquivalentTo(alignReservedVersion(agent, day, version)),
          version -> alignReservedVersion(agent, day, version));
    }
  }

  private PlanVersion alignReservedVersion(
      AgentConfig agent, DeliveryDay day, PlanVersion version) {
    if (!version.isReserved() || version.freezesNextDay() || !isForOtherRun(agent, day, version)) {
      return version;
    }
    Submission offered = createSubmission(version, version.getAlignedSlotCount(), false);
    // The amendment checks the elapsed slots, for which the plans must keep their own values.
    FollowedPlan followed =
        findFollowedPlans(agent, day, offered)
            .withElapsedSlotCount(version.getFixedLoad().elapsedSlotCount());
    if (!followed.canAlignNextDay(offered.plans())) {
      return version;
    }
    try {
      followed.checkNearestPlan(offered, schedule.createCarryOver(agent, day));
      followed.checkAddedLoad(offered);
      checkOmittedLoads(agent, day, offered);
      return version.continueFrom(followed);
    } catch (RefusedException conflict) {
      return version;
    }
  }

  private void updateCarryOver(AgentConfig agent, DeliveryDay day) throws IOException {
    reviseOutdatedPlans(
        agent, day, latest -> !latest.isEquivalentTo(schedule.addCarryOver(agent, day, latest)));
  }

  private void reviseOutdatedPlans(
      AgentConfig agent, DeliveryDay day, Predicate<PlanVersion> isOutdated) throws IOException {
    revisePlans(agent, day, isOutdated, latest -> updateVersion(agent, day, latest));
  }

  private void revisePlans(
      AgentConfig agent,
      DeliveryDay day,
      Predicate<PlanVersion> isOutdated,
      UnaryOperator<PlanVersion> revision)
      throws IOException {
    String date = day.date().toString();
    if (store.listLatest(agent.number(), date).stream().anyMatch(isOutdated)
        && host.hasEnrolledSecret(agent.number())
        && !followsBackup(agent, day)) {
      pinCountedVersions(agent, day);
      store.revisePlans(agent.number(), date, revision);
      host.notifyPlans(agent.number(), date);
      schedule.recordPlans(List.of(agent), day.date());
    }
  }

  /** Throws nothing once {@code writer} has returned, because the request is then in force. */
  private <T> T changePlans(AgentConfig agent, DeliveryDay day, PlanWrites.PlanWriter<T> writer)
      throws IOException {
    schedule.recordPlans(List.of(agent), day.date());
    boolean isFirst =
        !schedule.getServedPlan(agent, day).isPresent()
            && store.findLatest(agent.number(), day.date().toString()).isEmpty();
    pinCountedVersions(agent, day);
    T stored = writer.writePlans();
    try {
      if (isFirst) {
        schedule.recordFirstPlan(agent, day);
      }
    } catch (RefusedException e) {
      LOG.warn("Cannot record the first instruction for {}: {}", day.date(), e.getMessage());
    }
    host.notifyPlans(agent.number(), day.date().toString());
    schedule.recordPlans(List.of(agent), day.date());
    updateAdjacentDays(List.of(agent), day.date());
    return stored;
  }

  /**
   * No member has pinned plans that were submitted again after a loss. A disconnected host cannot
   * tell whether a date's first plans are such plans.
   */
  private void pinCountedVersions(AgentConfig agent, DeliveryDay day) {
    String date = day.date().toString();
    boolean mayBeCounted =
        !host.isConnected() && store.getVersions(agent.number(), date).size() == 1;
    for (PlanVersion version : store.listLatest(agent.number(), date)) {
      if (mayBeCounted || new VersionRestorer(schedule, agent, day).isCounted(version)) {
        store.pinVersion(agent.number(), date, version.getPlans());
      }
    }
  }

  private PlanVersion createVersion(AgentConfig agent, DeliveryDay day, Submission received) {
    FollowedPlan followed = findFollowedPlans(agent, day, received);
    CarryOver carryOver = schedule.createCarryOver(agent, day);
    return new VersionRestorer(schedule, agent, day)
        .findCountedVersion(received, carryOver, followed)
        .orElseGet(
            () -> {
              PlanVersion version =
                  followed.watts().length == 0
                      ? PlanVersion.of(received).withCarryOver(carryOver)
                      : PlanVersion.createAligned(received, followed, carryOver);
              checkOmittedLoads(agent, day, received);
              return version;
            });
  }

  /** Returns the instruction that {@code received} must continue, with that of a final next day. */
  private FollowedPlan findFollowedPlans(AgentConfig agent, DeliveryDay day, Submission received) {
    FollowedPlan followed = schedule.findFollowedPlan(agent, day, received.plans().getSlotCount());
    return followed.freezesNextDay()
        ? findNextPlan(agent, day)
            .map(next -> followed.withNextDay(next.toNextDay(0)))
            .orElse(followed)
        : followed;
  }

  private Optional<DayPlan> findNextPlan(AgentConfig agent, DeliveryDay day) {
    return schedule
        .findPlan(agent, schedule.createDay(day.date().plusDays(1)))
        .filter(DayPlan::hasCalendarSlots);
  }

  private void checkOmittedLoads(AgentConfig agent, DeliveryDay day, Submission received) {
    schedule
        .findPlan(agent, day)
        .filter(DayPlan::hasCalendarSlots)
        .filter(plan -> plan.watts().length > received.plans().getSlotCount())
        .ifPresent(plan -> checkOmittedLoads(agent, plan, received));
  }

  /** Checks a revision that ends before {@code current}. */
  private void checkOmittedLoads(AgentConfig agent, DayPlan current, Submission received) {
    DeliveryDay day = current.day();
    boolean isNextDayFinal = schedule.isFinal(day.date().plusDays(1));
    var followed =
        new FollowedPlan(
            day,
            current.watts(),
            current.setpoints().formatSeries(),
            OptionalInt.of(HomeSchedule.countElapsedSlots(day, schedule.getNow())),
            isNextDayFinal);
    findNextPlan(agent, day)
        .map(
            next ->
                isNextDayFinal
                    ? next
                    : next.continueFromCropped(current, received.plans().getSlotCount()))
        .map(next -> next.toNextDay(0))
        .or(
            () ->
                Optional.of(current.toNextDay(day.getSlotCount())).filter(unused -> isNextDayFinal))
        .ifPresent(next -> new OmittedLoadCheck(followed, next).checkPlans(received));
  }

  private PlanVersion repeatVersion(
      AgentConfig agent, DeliveryDay day, PlanVersion known, Submission received) {
    FollowedPlan followed = findFollowedPlans(agent, day, received);
    if (known.getAlignedSlotCount() > followed.elapsedSlotCount().orElse(0)
        && schedule.getNow().isBefore(schedule.createDay(day.date().plusDays(1)).getStart())) {
      // A fast clock has overwritten slots that have not elapsed.
      return createVersion(agent, day, received);
    }
    PlanVersion carried = refreshVersion(agent, day, known.withAnnotations(received.annotations()));
    if (isForOtherRun(agent, day, known)
        || !received.annotations().equals(known.getSubmitted().annotations())) {
      checkNearestPlan(
          followed,
          carried,
          received.filledSlotCount(),
          received.startsInCurrentStep(),
          schedule.createCarryOver(agent, day));
    }
    return new VersionRestorer(schedule, agent, day)
        .findCountedVersion(received, schedule.createCarryOver(agent, day), followed)
        .orElseGet(() -> carried.keepRunningLoad(followed, false));
  }

  /** A version of another run keeps its own values, which show whether it can continue the day. */
  private PlanVersion updateVersion(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    PlanVersion carried = refreshVersion(agent, day, version);
    return isForOtherRun(agent, day, version)
        ? carried
        : carried.continueFrom(schedule.findFollowedPlan(agent, day));
  }

  /** Like {@link #updateVersion}, for a request that starts or ends an opt-out. */
  private PlanVersion prepareOptOut(
      AgentConfig agent, DeliveryDay day, PlanVersion version, boolean isOptedOut) {
    PlanVersion carried = refreshVersion(agent, day, version);
    return isForOtherRun(agent, day, version)
        ? carried
        : carried.keepRunningLoad(schedule.findFollowedPlan(agent, day), isOptedOut);
  }

  private PlanVersion refreshVersion(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    return schedule.addCarryOver(
        agent, day, schedule.isFinal(day.date().plusDays(1)) ? version : version.releaseNextDay());
  }

  private boolean isForOtherRun(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    return (version.isReserved()
            || store.listLatest(agent.number(), day.date().toString()).size() > 1)
        && schedule
            .findPlan(agent, day)
            .flatMap(DayPlan::version)
            .filter(version::hasSameReservation)
            .isEmpty();
  }

  private PlanVersion markRequested(PlanVersion version) {
    return version.withRequestMillis(schedule.getNow().toEpochMilli());
  }

  private boolean hasPlansOrBackup(AgentConfig agent, DeliveryDay day) {
    return store.findLatest(agent.number(), day.date().toString()).isPresent()
        || schedule
            .createFinder(agent, day)
            .findBackup()
            .filter(backup -> backup.planIndex() >= 0)
            .isPresent();
  }

  /**
   * Corrects the plans of {@code date} and of the next day when a new or old disk learns a round
   * that its home has followed.
   *
   * @param earlier the rounds of {@code date} before that update
   */
  private void restoreCarryOvers(
      List<AgentConfig> agents, LocalDate date, List<KnownRound> earlier) {
    List<KnownRound> current = schedule.rounds().getRounds(date.toString()).rounds();
    for (AgentConfig agent : agents) {
      ToLongFunction<List<KnownRound>> countFollowed =
          rounds -> rounds.stream().filter(round -> round.wasFollowedBy(agent.number())).count();
      try {
        if (countFollowed.applyAsLong(current) > countFollowed.applyAsLong(earlier)) {
          restoreCarryOver(agent, schedule.createDay(date));
          restoreCarryOver(agent, schedule.createDay(date.plusDays(1)));
        }
      } catch (IOException | RefusedException e) {
        LOG.error(
            "Cannot restore the plans that follow {}; check the data directory's disk: {}",
            date,
            e.toString());
      }
    }
  }

  private void restoreCarryOver(AgentConfig agent, DeliveryDay day) throws IOException {
    String date = day.date().toString();
    var restorer = new VersionRestorer(schedule, agent, day);
    if (store.listLatest(agent.number(), date).stream()
        .anyMatch(latest -> restorer.findCountedCarryOver(latest).isPresent())) {
      store.revisePlans(
          agent.number(), date, latest -> restorer.findCountedCarryOver(latest).orElse(latest));
      host.notifyPlans(agent.number(), date);
      schedule.recordPlans(List.of(agent), day.date());
    }
  }

  private boolean followsBackup(AgentConfig agent, DeliveryDay day) {
    return schedule.findPlan(agent, day).filter(plan -> plan.version().isEmpty()).isPresent()
        || schedule.hasOutdatedPlans(agent, day);
  }
}
