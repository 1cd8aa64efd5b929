package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.Acceptance;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.node.plans.VersionTerms.OptOut;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * The lifecycle of a home's plans for one date. A date has a current version, and may have a
 * reserved one that waits for the next run. Thread-safe.
 *
 * <pre>
 * event                          new versions                         checked by {@link Acceptance}
 * submission                     current; drops the reserved one      yes
 * submission for the next run    reserved                             yes
 * a later run opens              the reserved one becomes current     again, through the run's freeze
 * an opt-out starts or ends      both                                 no; the candidates are the same
 * the previous night changes     both                                 no; the change is exact
 * the ledger corrects the clock  current                              again
 * a newer backup arrives         current; see {@link HomeBackups}     again
 * </pre>
 */
record PlanEditor(HomeSchedule schedule, HostQueries host, PlanStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(PlanEditor.class);

  /** Which night of the previous date plans include that arrive before its backup is read. */
  enum IncludedNight {
    /** Refused if a new disk serves one of several nights, and otherwise like {@link #BACKUP}. */
    UNSTATED,
    /** The one that this disk serves. */
    SERVED,
    /** The one that was instructed before the disk was lost. */
    BACKUP
  }

  /**
   * The query parameters of a submission.
   *
   * @param reservedAfterMillis ignored if the agent would have no plans for the current run
   * @param taskDigest see {@link VersionTerms.Source}
   * @param includedPlan for generated plans, the previous date's instruction that their power
   *     includes. A round can replace it while they are generated.
   */
  record Options(
      boolean ignoresElapsed,
      Overlap overlap,
      IncludedNight night,
      long reservedAfterMillis,
      long taskDigest,
      Optional<DayPlan> includedPlan) {
    Options withReservation(long afterMillis) {
      return new Options(ignoresElapsed, overlap, night, afterMillis, taskDigest, includedPlan);
    }
  }

  /** Returns the stored version, or throws a {@link RefusedException} that names the remedy. */
  PlanVersion submitPlans(AgentConfig agent, DeliveryDay day, Submission received, Options options)
      throws IOException {
    Reason.CONFLICT.require(
        !received.isPartial()
            || host.hasReadBackups()
            || schedule.findPlan(agent, day).isPresent()
            || schedule.findPreviousPlan(agent, day).isPresent(),
        "this host has no plans for %s, and has not yet read its backup from the ledger; submit plans from midnight, or retry once it is connected",
        day.date());
    Reason.CONFLICT.require(
        options.night() != IncludedNight.UNSTATED || !hasUnknownNight(agent, day),
        "this host has a new data directory and has not yet read its backup, so a run may have selected another night than it serves for %s; submit with night=served if the power includes the served night, or with night=backup if it includes the lost instruction's, or retry once the host is connected",
        day.date().minusDays(1));
    return changeVersions(
            agent,
            day,
            latest -> {
              List<PlanVersion> kept =
                  latest.stream()
                      .filter(version -> options.reservedAfterMillis() > 0 && !version.isReserved())
                      .filter(version -> !isBackupOf(agent, day, version, received))
                      .toList();
              long afterMillis = kept.isEmpty() ? 0 : options.reservedAfterMillis();
              PlanVersion added =
                  createVersion(agent, day, received, options, latest, afterMillis > 0)
                      .withTerms(terms -> terms.withReservation(afterMillis));
              // The member's reserved plans outlast a revision that the host has generated.
              return Stream.of(
                      latest.stream()
                          .filter(version -> version.isReserved() && added.isGenerated()),
                      Stream.of(added),
                      kept.stream())
                  .flatMap(versions -> versions)
                  .toList();
            })
        .get(0);
  }

  /**
   * Starts a persistent opt-out, or ends any opt-out. Returns the latest version, or empty if the
   * change awaits the first submission.
   */
  Optional<PlanVersion> setOptOut(AgentConfig agent, DeliveryDay day, boolean isOptedOut)
      throws IOException {
    synchronized (store.getLock(agent.number())) {
      Optional<PlanVersion> stored =
          changeOptOut(agent, day, unused -> isOptedOut ? OptOut.PERSISTENT : OptOut.NONE);
      try {
        store.storeOptOut(agent.number(), day.date().toString(), isOptedOut);
      } catch (IOException e) {
        if (stored.isEmpty()) {
          throw e;
        }
        LOG.warn(
            "Cannot update the second copy of an opt-out for {}: {}", day.date(), e.toString());
      }
      numberOptOut(agent, day);
      return stored;
    }
  }

  /** The request is in force even if its number cannot be stored. */
  private void numberOptOut(AgentConfig agent, DeliveryDay day) {
    String date = day.date().toString();
    try {
      if (store.listDates().contains(date)
          || Command.StoreBackups.isAccepted(date, schedule.getNow().toEpochMilli())) {
        long millis =
            Math.max(
                store.getOptOutMillis(agent.number(), date) + 1,
                createRequestMillis(agent, day) - 1);
        store.storeOptOutMillis(agent.number(), date, millis, /* isRequest= */ true);
      }
    } catch (IOException | RefusedException e) {
      LOG.warn("Cannot store the time of an opt-out for {}: {}", date, e.toString());
    }
    host.notifyPlans(agent.number(), date);
  }

  /** Opts out until the agent's next submission. Empty without plans. */
  Optional<PlanVersion> withdrawPlans(AgentConfig agent, DeliveryDay day) throws IOException {
    return changeOptOut(
        agent, day, optOut -> optOut == OptOut.NONE ? OptOut.UNTIL_NEXT_SUBMISSION : optOut);
  }

  /** Makes the reserved plans current if they pass the checks of a submission until the freeze. */
  void activateReservedPlans(AgentConfig agent, RunRequest request, long openedAtMillis)
      throws IOException {
    if (store
        .findLatest(agent.number(), request.date())
        .filter(latest -> isReservedFor(latest, openedAtMillis))
        .isEmpty()) {
      return;
    }
    DeliveryDay day = schedule.parseDay(request.date());
    changeVersions(
        agent,
        day,
        latest -> {
          PlanVersion reserved = latest.get(0);
          if (!isReservedFor(reserved, openedAtMillis)) {
            return latest;
          }
          int frozenCount = request.getFrozenSlotCount();
          Acceptance.Result result =
              createAcceptance(
                      agent,
                      day,
                      frozenCount == 0 ? -1 : frozenCount * request.slotSeconds(),
                      reserved.getTerms().continuation().fixedSecond(),
                      /* comparesCurrentStep= */ false)
                  .checkSubmission(reserved.getSubmitted(), reserved.getTerms().withReservation(0));
          Optional<String> refusal = result.findRefusal();
          refusal.ifPresent(
              reason ->
                  LOG.warn("This run skips the next_run plans for {}: {}", day.date(), reason));
          return refusal.isPresent() ? latest : List.of(result.version());
        });
  }

  /** Stores the previous day's current night with the plans of {@code day}, for runs to count. */
  void updateCarryOver(AgentConfig agent, DeliveryDay day) throws IOException {
    List<PlanVersion> stored = store.listLatest(agent.number(), day.date().toString());
    UnaryOperator<List<PlanVersion>> update =
        latest ->
            schedule
                .findPreviousPlan(agent, day)
                .map(
                    previous ->
                        latest.stream()
                            .map(version -> HomeSchedule.addCarryOver(version, previous))
                            .toList())
                .orElse(latest);
    if (!stored.stream().allMatch(PlanVersion::isImported)
        && host.hasEnrolledSecret(agent.number())
        && !update.apply(stored).equals(stored)) {
      changeVersions(agent, day, update);
    }
  }

  /**
   * Checks a submission again that a fast clock has kept out of slots that have yet to elapse, and
   * lowers a reservation that it has made. Call it once the ledger's time is known.
   */
  void correctFastClock(AgentConfig agent, DeliveryDay day) throws IOException {
    // The delay of the ledger's messages explains a minute.
    long maxMillis = schedule.getNow().toEpochMilli() + 60_000;
    Predicate<PlanVersion> isAhead =
        version -> version.getTerms().continuation().acceptedMillis() > maxMillis;
    if (host.hasEnrolledSecret(agent.number())
        && store.listLatest(agent.number(), day.date().toString()).stream().anyMatch(isAhead)) {
      changeVersions(
          agent,
          day,
          latest ->
              latest.stream()
                  .map(each -> isAhead.test(each) ? repeatAcceptance(agent, day, each) : each)
                  .toList());
    }
  }

  /** Returns a time by which every run for {@code day} has opened, even if the clock is slow. */
  long estimateOpeningMillis(DeliveryDay day) {
    return schedule.rounds().getRounds(day.date().toString()).rounds().stream()
        .mapToLong(KnownRound::openedAtMillis)
        .reduce(schedule.getNow().toEpochMilli(), Math::max);
  }

  /** Refuses to use the plans of an old disk, which the home has since replaced. */
  void requireCurrentPlans(AgentConfig agent, DeliveryDay day) {
    String date = day.date().toString();
    Reason.CONFLICT.require(
        store.findLatest(agent.number(), date).filter(PlanVersion::isRestored).isEmpty()
            || store.getVersions(agent.number(), date).size() == 1,
        "the data directory is an old copy without the latest plans for %s; submit them again",
        date);
  }

  /**
   * Records the instruction, stores the result of {@code update} and applies it to the adjacent
   * dates. Throws nothing once it is stored, because the request is then in force.
   */
  List<PlanVersion> changeVersions(
      AgentConfig agent, DeliveryDay day, UnaryOperator<List<PlanVersion>> update)
      throws IOException {
    String date = day.date().toString();
    List<PlanVersion> stored;
    synchronized (store.getLock(agent.number())) {
      schedule.recordPlans(List.of(agent), day.date());
      schedule.findPlan(agent, day).ifPresent(plan -> pinCountedVersion(agent, plan));
      stored = store.updateVersions(agent.number(), date, update);
      schedule.recordPlans(List.of(agent), day.date());
    }
    host.notifyPlans(agent.number(), date);
    try {
      DeliveryDay previous = schedule.createDay(day.date().minusDays(1));
      if (schedule.findVersion(agent, previous).isPresent()) {
        // These plans decide which of that date's candidates are eligible.
        host.notifyPlans(agent.number(), previous.date().toString());
      }
    } catch (RefusedException e) {
      LOG.warn("Cannot read the plans that precede {}: {}", date, e.getMessage());
    }
    updateCarryOvers(List.of(agent), day.date().plusDays(1));
    return stored;
  }

  /** Like {@link #updateCarryOver}, but logs a disk error. Instructions do not depend on it. */
  void updateCarryOvers(List<AgentConfig> agents, LocalDate date) {
    DeliveryDay day = schedule.createDay(date);
    for (AgentConfig agent : schedule.hasEnded(day) ? List.<AgentConfig>of() : agents) {
      try {
        updateCarryOver(agent, day);
      } catch (IOException | RefusedException e) {
        LOG.error(
            "Cannot update the plans for {}; check the data directory's disk: {}",
            date,
            e.toString());
      }
    }
  }

  private PlanVersion createVersion(
      AgentConfig agent,
      DeliveryDay day,
      Submission received,
      Options options,
      List<PlanVersion> latest,
      boolean isReserved) {
    FollowedPlan followed = schedule.findFollowedPlan(agent, day);
    Submission filled = received.fillOmittedTime(followed.curve(), day.slotSeconds());
    long digest = filled.computeDigest(day.slotSeconds());
    long requestMillis = createRequestMillis(agent, day);
    Reason.CONFLICT.require(
        latest.stream().noneMatch(version -> isRecord(version, day))
            || latest.stream().anyMatch(version -> version.getTerms().source().digest() == digest),
        "%s has ended, and elapsed slots never change",
        day.date());
    boolean isGenerated = options.taskDigest() != 0;
    OptOut optOut =
        store.hasPersistentOptOut(agent.number(), day.date().toString())
            ? OptOut.PERSISTENT
            : OptOut.NONE;
    // Generated plans are no request, so they keep the number and the opt-out of the latest one.
    VersionTerms request =
        isGenerated
            ? latest.stream()
                .filter(version -> !version.isReserved())
                .map(PlanVersion::getTerms)
                .findFirst()
                .orElse(VersionTerms.NONE.withRequest(0, optOut))
            : VersionTerms.NONE.withPlanRequest(requestMillis, optOut);
    List<PlanVersion> sources =
        latest.stream()
            .filter(version -> !version.isImported())
            .filter(
                version ->
                    version.getTerms().source().digest() == digest
                        || (!version.isRestored()
                            && filled.isSubsetOf(version.getSubmitted(), day.slotSeconds())))
            .toList();
    // Plans that are sent again have not been planned around the latest night.
    Optional<PlanVersion> same =
        sources.stream()
            .filter(version -> version.isRestored() || !isReplacedByPreviousDate(version))
            .reduce((reserved, current) -> isReserved ? reserved : current);
    Optional<PlanVersion> known =
        same.filter(version -> version.isRestored() || keepsMeaning(version, options.overlap()));
    Optional<DayPlan> previous = schedule.findPreviousPlan(agent, day);
    CarryOver carryOver =
        known
            .flatMap(version -> version.getTerms().carryOver())
            .orElseGet(
                () ->
                    keepIncludedNight(
                        createCarryOver(
                            agent,
                            day,
                            isGenerated ? options.includedPlan() : previous,
                            filled,
                            options.overlap()),
                        same,
                        options.overlap()));
    // With a backup's number, generated plans would inherit the index 0 of its only candidate.
    var source =
        new VersionTerms.Source(
            known
                .filter(version -> version.isRestored() && !isGenerated)
                .map(backup -> backup.getTerms().source().submittedMillis())
                .orElse(requestMillis),
            digest,
            day.slotSeconds(),
            options.overlap(),
            false,
            Optional.empty(),
            schedule.findAdjacentDates(agent, day).previousNightSeconds(),
            options.night() == IncludedNight.SERVED,
            options.taskDigest());
    var draft =
        new PlanVersion(
            filled,
            new VersionTerms(
                source,
                VersionTerms.Continuation.NONE,
                request.requestMillis(),
                request.planRequestMillis(),
                0,
                request.optOut(),
                Optional.of(carryOver)));
    Optional<PlanVersion> counted =
        previous
            .filter(unused -> !isGenerated)
            .flatMap(
                plan ->
                    new CountedVersionFinder(schedule, agent, day).findCountedVersion(draft, plan));
    if (counted.isEmpty()
        && known.filter(version -> isReplacedByNextDate(agent, day, version)).isEmpty()
        && known.filter(version -> isRepetition(version, digest, isReserved)).isPresent()) {
      return known
          .orElseThrow()
          .withTerms(
              terms ->
                  terms
                      .withPlanRequest(request.planRequestMillis(), request.optOut())
                      .withRequest(request.requestMillis(), request.optOut())
                      .withSource(
                          terms.source().withTaskDigest(options.taskDigest()),
                          terms.continuation()));
    }
    PlanVersion carried =
        counted
            .or(() -> previous.map(plan -> HomeSchedule.addCarryOver(draft, plan)))
            .orElse(draft);
    Acceptance.Result result =
        createAcceptance(
                agent,
                day,
                -1,
                options.ignoresElapsed() ? Acceptance.IGNORES_ELAPSED : 0,
                !sources.isEmpty())
            .checkSubmission(filled, carried.getTerms());
    // The adjacent dates can change before reserved plans become current.
    Optional<String> refusal = isReserved ? result.elapsedRefusal() : result.findRefusal();
    if (refusal.isPresent()) {
      throw new RefusedException(Reason.CONFLICT, refusal.get());
    }
    return result.version();
  }

  /** Plans that first arrive after their day, as for a study, have never been followed. */
  private boolean isRecord(PlanVersion version, DeliveryDay day) {
    Instant end = schedule.createDay(day.date().plusDays(1)).getStart();
    return schedule.hasEnded(day)
        && !version.isImported()
        && version.getTerms().source().submittedMillis() < end.toEpochMilli();
  }

  /** A disk that has never been connected cannot know which candidate the home has followed. */
  private boolean hasUnknownNight(AgentConfig agent, DeliveryDay day) {
    return !host.hasReadBackups()
        && schedule.rounds().getClock().findPreviousProcessMillis().isEmpty()
        && schedule
            .findPreviousPlan(agent, day)
            .filter(previous -> previous.round().isEmpty() && previous.hasSeveralNights())
            .isPresent();
  }

  /** Runs that the current plans have replaced stay off. */
  private CarryOver createCarryOver(
      AgentConfig agent,
      DeliveryDay day,
      Optional<DayPlan> previous,
      Submission submission,
      Overlap overlap) {
    Optional<String> difference =
        submission
            .findDifferenceBeforeDay()
            .filter(unused -> overlap == Overlap.REPLACE && previous.isPresent());
    Reason.CONFLICT.require(
        difference.isEmpty(),
        "a plan %s. Two dates cannot choose among the same candidates; with overlap=replace, submit only those that agree with the instruction of %s until midnight",
        difference.orElse(""),
        day.date().minusDays(1));
    PlanCurve inherited =
        schedule
            .findPlan(agent, day)
            .flatMap(plan -> plan.getVersion().getTerms().carryOver())
            .map(CarryOver::findReplacedRuns)
            .orElse(PlanCurve.EMPTY);
    return CarryOver.create(
            previous.map(plan -> plan.getNight(Optional.empty())), agent.powerLimitWatts())
        .withReplacedNight(
            overlap == Overlap.REPLACE
                ? inherited.fillGaps(submission.computeCoverage())
                : inherited);
  }

  /** Plans that are sent again with a stated {@code overlap} still have the night of then. */
  private static CarryOver keepIncludedNight(
      CarryOver created, Optional<PlanVersion> same, Overlap overlap) {
    return same.filter(
            version ->
                overlap == Overlap.ADD || version.getTerms().source().overlap() == Overlap.REPLACE)
        .flatMap(
            version ->
                version
                    .getTerms()
                    .carryOver()
                    .map(created::withIncludedNight)
                    .map(
                        kept ->
                            overlap == Overlap.ADD
                                ? kept.omitRunsOf(version.getSubmitted())
                                : kept))
        .orElse(created);
  }

  /** A backup has one candidate, so its submission is no revision and is never reserved. */
  private boolean isBackupOf(
      AgentConfig agent, DeliveryDay day, PlanVersion version, Submission received) {
    return version.isRestored()
        && version.getTerms().source().digest()
            == received
                .fillOmittedTime(schedule.findFollowedPlan(agent, day).curve(), day.slotSeconds())
                .computeDigest(day.slotSeconds());
  }

  /** Returns whether the same plans with {@code overlap} mean what they did for {@code known}. */
  private static boolean keepsMeaning(PlanVersion known, Overlap overlap) {
    Overlap earlier = known.getTerms().source().overlap();
    return overlap == Overlap.UNSTATED || (overlap == earlier && earlier != Overlap.REPLACE);
  }

  private static boolean isReplacedByPreviousDate(PlanVersion version) {
    return version.getTerms().carryOver().filter(CarryOver::isReplaced).isPresent();
  }

  private boolean isReplacedByNextDate(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    return schedule.findAdjacentDates(agent, day).hasReplacedNight(version);
  }

  private boolean isRepetition(PlanVersion known, long digest, boolean isReserved) {
    return !known.isRestored()
        && known.getTerms().source().digest() == digest
        && !known.isReserved()
        && !isReserved
        && known.getTerms().continuation().acceptedMillis() <= schedule.getNow().toEpochMilli();
  }

  /** A version that can no longer continue the instruction stays, so that no load is lost. */
  private PlanVersion repeatAcceptance(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    VersionTerms terms = version.getTerms();
    Acceptance.Result result =
        createAcceptance(agent, day, -1, 0, /* comparesCurrentStep= */ false)
            .checkSubmission(
                version.getSubmitted(),
                terms.withReservation(
                    Math.min(terms.reservedAfterMillis(), estimateOpeningMillis(day))));
    Optional<String> refusal = version.isReserved() ? Optional.empty() : result.findRefusal();
    refusal.ifPresent(
        reason ->
            LOG.warn(
                "The plans for {} were submitted under a fast clock, and it is too late to correct them: {}",
                day.date(),
                reason));
    return refusal.isPresent() ? version : result.version();
  }

  /** {@code frozenSecond} is -1 without a freeze. */
  private Acceptance createAcceptance(
      AgentConfig agent,
      DeliveryDay day,
      int frozenSecond,
      int comparedSecond,
      boolean comparesCurrentStep) {
    FollowedPlan followed = schedule.findFollowedPlan(agent, day);
    Optional<DayPlan> instruction =
        schedule
            .findPlan(agent, day)
            .filter(plan -> plan.hasCalendarSlots() && !schedule.hasEnded(day));
    return new Acceptance(
        schedule.findAdjacentDates(agent, day),
        instruction.map(DayPlan::curve),
        instruction.isEmpty()
            ? followed.curve().shiftDeferrableLoads(0)
            : findServedNight(agent, followed),
        instruction.map(DayPlan::getDefaultCurve).orElse(PlanCurve.EMPTY),
        Math.max(followed.nowSecond(), frozenSecond),
        comparedSecond,
        comparesCurrentStep,
        schedule.getNow().toEpochMilli());
  }

  /** From midnight on, the next date's instruction is what the devices get. */
  private PlanCurve findServedNight(AgentConfig agent, FollowedPlan followed) {
    int midnight = FollowedPlan.getDaySeconds(followed.day());
    return Optional.of(schedule.createDay(followed.day().date().plusDays(1)))
        .filter(unused -> followed.nowSecond() > midnight)
        .flatMap(next -> schedule.findPlan(agent, next))
        .map(next -> next.curve().shiftDeferrableLoads(midnight))
        .orElse(PlanCurve.EMPTY);
  }

  private Optional<PlanVersion> changeOptOut(
      AgentConfig agent, DeliveryDay day, UnaryOperator<OptOut> change) throws IOException {
    return changeVersions(
            agent,
            day,
            latest -> {
              long millis = createRequestMillis(agent, day);
              return latest.stream()
                  .map(
                      version ->
                          version.withTerms(
                              terms -> terms.withRequest(millis, change.apply(terms.optOut()))))
                  .toList();
            })
        .stream()
        .findFirst();
  }

  /**
   * Exceeds the numbers of this and the adjacent dates' requests and plans, whatever the clock
   * says.
   */
  private long createRequestMillis(AgentConfig agent, DeliveryDay day) {
    return LongStream.rangeClosed(-1, 1)
        .mapToObj(
            offset -> store.listLatest(agent.number(), day.date().plusDays(offset).toString()))
        .flatMap(List::stream)
        .map(PlanVersion::getTerms)
        .mapToLong(terms -> Math.max(terms.requestMillis(), terms.source().submittedMillis()) + 1)
        .reduce(schedule.getNow().toEpochMilli(), Math::max);
  }

  /**
   * No member has pinned plans that were submitted again after a loss. A disconnected host cannot
   * tell whether a date's first plans are such plans.
   */
  private void pinCountedVersion(AgentConfig agent, DayPlan plan) {
    String date = plan.getDay().date().toString();
    boolean mayBeCounted =
        !host.isConnected() && store.getVersions(agent.number(), date).size() == 1;
    schedule
        .findVersion(agent, plan.getDay())
        .map(PlanVersion::getPlans)
        .filter(plans -> mayBeCounted || schedule.isCounted(agent, plan.getDay(), plans))
        .ifPresent(plans -> store.pinVersion(agent.number(), date, plans));
  }

  private static boolean isReservedFor(PlanVersion version, long openedAtMillis) {
    return version.isReserved() && version.getTerms().reservedAfterMillis() < openedAtMillis;
  }
}
