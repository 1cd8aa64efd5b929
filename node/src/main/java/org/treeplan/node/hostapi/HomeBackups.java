package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.Acceptance;
import org.treeplan.node.plans.AdjacentDates;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.HomeBackup;
import org.treeplan.node.plans.Night;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.ServedFiles;
import org.treeplan.node.plans.ServedPlan;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.protocol.host.KnownRound;

/**
 * Creates and restores the instruction of a {@link HomeBackup}. A disk records the number of each
 * backup that it writes, so a higher number proves that the disk is new or old. Thread-safe.
 */
final class HomeBackups {
  private final PlanEditor editor;
  private final HomeSchedule schedule;
  private final PlanStore store;
  private final ServedFiles served;
  private final long startNanos = System.nanoTime();

  /** The restored terms of each agent and date, until the previous date's backup is restored. */
  private final Map<Map.Entry<Integer, LocalDate>, VersionTerms> restoredTerms =
      new ConcurrentHashMap<>();

  HomeBackups(PlanEditor editor) {
    this.editor = editor;
    schedule = editor.schedule();
    store = editor.store();
    served = schedule.rounds().getServed();
  }

  /** Empty without an instruction. Waits for no write. */
  Optional<HomeBackup> createBackup(
      AgentConfig agent, DeliveryDay day, Optional<KnownRound> round) {
    synchronized (served.getLock(agent.number())) {
      ServedPlan record = schedule.getServedPlan(agent, day);
      long number = Math.max(record.backupMillis() + 1, schedule.getNow().toEpochMilli());
      return schedule
          .derivePlan(agent, day, round)
          .map(
              plan -> {
                served.putPlan(day.date().toString(), record.withBackupMillis(number));
                served.requestSync();
                // Plans that are lost have no request of their own.
                PlanVersion version =
                    schedule.findVersion(agent, day).isPresent()
                        ? plan.getVersion()
                        : plan.getVersion()
                            .withTerms(
                                terms ->
                                    terms.withPlanRequest(record.requestMillis(), terms.optOut()));
                return HomeBackup.create(
                    number, version, plan.planIndex(), plan.curve(), plan.nowSecond());
              });
    }
  }

  /**
   * Makes the backup's instruction the record of the time for which this disk was not in use. The
   * disk's own plans stay if they are the backup's or later, and are checked against that record.
   */
  void restoreInstruction(AgentConfig agent, DeliveryDay day, HomeBackup backup)
      throws IOException {
    String date = day.date().toString();
    ServedPlan record = schedule.getServedPlan(agent, day);
    PlanVersion restored = backup.toVersion();
    PlanCurve instruction = restored.getCurve(0, day.slotSeconds());
    boolean repairsDamage =
        schedule.findVersion(agent, day).isEmpty()
            && record.curve().map(instruction::equals).orElse(true);
    if (backup.numberMillis() <= record.backupMillis() && !repairsDamage) {
      return;
    }
    Optional<PlanVersion> own =
        schedule.findVersion(agent, day).filter(current -> !current.isRestored());
    Optional<Long> laterMillis = own.flatMap(kept -> findLaterMillis(agent, date, kept, backup));
    boolean isOwnLater = laterMillis.isPresent();
    // Submitted plans take precedence over generated ones, however late those are. Plans that
    // this disk has generated lack the backup's devices and record, so they are generated again.
    Optional<PlanVersion> revision =
        own.filter(kept -> !kept.isGenerated())
            .filter(
                kept ->
                    restored.isGenerated()
                        || kept.getTerms().planRequestMillis()
                            >= findFirstLaterMillis(agent, date, backup));
    Optional<Long> generatedMillis =
        own.filter(PlanVersion::isGenerated)
            .map(kept -> kept.getTerms().source().submittedMillis())
            .filter(millis -> millis > backup.numberMillis())
            .map(millis -> Math.min(millis, getStartTime().toEpochMilli()));
    // Another disk was in use until the backup, even if this one has a request that it lacked.
    int second =
        findFirstOwnSecond(
            day,
            generatedMillis
                .or(() -> laterMillis)
                .map(millis -> Math.max(millis, backup.numberMillis())));
    PlanVersion version =
        own.filter(kept -> revision.isPresent() || hasSameSubmission(kept, restored))
            .map(kept -> continueBackup(agent, day, kept, restored, isOwnLater, second))
            .or(
                () ->
                    schedule
                        .findVersion(agent, day)
                        .filter(kept -> findLaterMillis(agent, date, kept, backup).isPresent())
                        .filter(
                            kept -> !kept.isGenerated() || !kept.getTerms().endsWithPlanRequest())
                        .map(kept -> applyOptOut(restored, kept.getTerms())))
            .orElse(restored);
    // A disk that has served less than the rest of a slot keeps nothing of its own record.
    int ownSecond = -Math.floorDiv(-second, day.slotSeconds()) * day.slotSeconds();
    PlanCurve curve =
        own.filter(unused -> ownSecond < HomeSchedule.toSecond(day, schedule.getNow()))
            .flatMap(unused -> record.curve())
            .map(local -> PlanVersion.continueCurve(instruction, ownSecond, local))
            .orElse(instruction);
    long backupMillis = Math.max(record.backupMillis(), backup.numberMillis());
    try {
      includeNight(agent, day, backup, revision);
      restoredTerms.put(Map.entry(agent.number(), day.date()), backup.terms());
      storeVersion(agent, date, version, backup);
    } catch (IOException diskError) {
      // A full disk holds the record in memory. That is all it lacks if it has the backup's plans.
      PlanVersion current =
          own.filter(kept -> hasSameRequests(kept, restored)).orElseThrow(() -> diskError);
      int index = restored.toSubmittedIndex(0);
      putRecord(date, record.withCurve(curve, current, index).withBackupMillis(backupMillis));
      schedule.recordPlans(List.of(agent), day.date());
      schedule.host().notifyPlans(agent.number(), date);
      return;
    }
    boolean keepsIndex =
        isOwnLater
            && !version.isRestored()
            && record.findFollowedIndex(own.orElseThrow()).isPresent();
    putRecord(
        date,
        record
            .withCurve(curve, version, keepsIndex ? record.planIndex() : -1)
            .withBackupMillis(backupMillis));
    editor.changeVersions(agent, day, latest -> latest);
    editor.updateCarryOver(agent, day);
  }

  /** Keeps the reserved plans unless the backup has a later request. */
  private void storeVersion(AgentConfig agent, String date, PlanVersion version, HomeBackup backup)
      throws IOException {
    store.updateVersions(
        agent.number(),
        date,
        latest ->
            Stream.concat(
                    latest.stream()
                        .filter(PlanVersion::isReserved)
                        .filter(
                            reserved ->
                                reserved.getTerms().requestMillis()
                                    >= backup.terms().requestMillis()),
                    Stream.of(version))
                .toList());
  }

  private void putRecord(String date, ServedPlan record) {
    synchronized (served.getLock(record.agent())) {
      served.putPlan(date, record);
    }
  }

  /**
   * Returns the number of a request for {@code own} that has followed {@code backup}. One to this
   * process follows whatever the disk has lost, by any clock.
   */
  private Optional<Long> findLaterMillis(
      AgentConfig agent, String date, PlanVersion own, HomeBackup backup) {
    return store
        .findFirstRequestMillis(agent.number(), date)
        .or(
            () ->
                Optional.of(own.getTerms().requestMillis())
                    .filter(millis -> millis > backup.terms().requestMillis()));
  }

  /** Returns the lowest number of a request that has followed {@code backup}. */
  private long findFirstLaterMillis(AgentConfig agent, String date, HomeBackup backup) {
    return Math.min(
        backup.terms().requestMillis() + 1,
        store.findFirstRequestMillis(agent.number(), date).orElse(Long.MAX_VALUE));
  }

  /**
   * An opt-out on an old disk is the latest request, but does not make that disk's plans current.
   */
  private static PlanVersion applyOptOut(PlanVersion restored, VersionTerms own) {
    return restored.withTerms(
        terms -> terms.withRequest(own.withRequestAfter(terms).requestMillis(), own.optOut()));
  }

  /** Returns the second from which this disk has served its own plans. */
  private int findFirstOwnSecond(DeliveryDay day, Optional<Long> requestMillis) {
    Instant now = schedule.getNow();
    return HomeSchedule.toSecond(
        day,
        requestMillis
            .map(millis -> Instant.ofEpochMilli(Math.min(millis, now.toEpochMilli())))
            .orElseGet(this::getStartTime));
  }

  private Instant getStartTime() {
    return schedule.getNow().minusNanos(System.nanoTime() - startNanos);
  }

  /**
   * Returns {@code own} as an intact disk would have accepted it at {@code second}. The request was
   * confirmed, so a candidate that does not continue the backup is used if no other does.
   */
  private PlanVersion continueBackup(
      AgentConfig agent,
      DeliveryDay day,
      PlanVersion own,
      PlanVersion restored,
      boolean isOwnLater,
      int second) {
    VersionTerms backedUp = restored.getTerms();
    // A number that a fast clock has raised must not fall, or an older disk would seem later.
    VersionTerms terms = isOwnLater ? own.getTerms().withRequestAfter(backedUp) : own.getTerms();
    if (hasSameSubmission(own, restored)) {
      terms =
          backedUp
              .carryOver()
              .map(terms::withCarryOver)
              .orElse(terms)
              .withSource(
                  backedUp
                      .source()
                      .withRestoredIndex(Optional.empty())
                      .withTaskDigest(own.isGenerated() ? backedUp.source().taskDigest() : 0),
                  terms.continuation());
    }
    if (!isOwnLater || isUnrevokedOptOut(own.getTerms(), backedUp)) {
      terms =
          terms.withRequest(
              Math.max(terms.requestMillis(), backedUp.requestMillis()), backedUp.optOut());
    }
    VersionTerms merged = terms;
    AdjacentDates dates = schedule.findAdjacentDates(agent, day);
    Optional<PlanCurve> instruction = Optional.of(restored.getCurve(0, day.slotSeconds()));
    long nowMillis = schedule.getNow().toEpochMilli();
    return IntStream.of(0, backedUp.continuation().fixedSecond(), Acceptance.IGNORES_ELAPSED)
        .mapToObj(
            comparedSecond ->
                new Acceptance(
                        dates,
                        instruction,
                        PlanCurve.EMPTY,
                        PlanCurve.EMPTY,
                        second,
                        comparedSecond,
                        /* comparesCurrentStep= */ false,
                        nowMillis)
                    .checkSubmission(own.getSubmitted(), merged))
        .filter(result -> result.findRefusal().isEmpty())
        .map(Acceptance.Result::version)
        .findFirst()
        .orElseGet(() -> own.withTerms(unused -> merged));
  }

  /** A submission does not end a persistent opt-out, even one that its disk did not know. */
  private static boolean isUnrevokedOptOut(VersionTerms own, VersionTerms backedUp) {
    return backedUp.optOut() == VersionTerms.OptOut.PERSISTENT && own.endsWithPlanRequest();
  }

  /**
   * Returns the carry-over in the next day's backup, if that has the same submission. It undoes
   * what this disk's own night has added: the step from there to the true night would not undo a
   * change of the forecast.
   */
  private static Optional<CarryOver> findBackedUpCarryOver(
      PlanVersion next, Optional<VersionTerms> backedUp) {
    return backedUp
        .filter(
            terms -> terms.source().submittedMillis() == next.getTerms().source().submittedMillis())
        .flatMap(VersionTerms::carryOver);
  }

  /** A fast clock raises the numbers of all later requests, so the time of the check must agree. */
  private static boolean isSubmittedWithin(PlanVersion next, long afterMillis, long endMillis) {
    VersionTerms terms = next.getTerms();
    long millis = terms.source().submittedMillis();
    return Math.min(millis, terms.continuation().acceptedMillis()) > afterMillis
        && millis < endMillis;
  }

  /**
   * Plans for the next day that this disk got before it knew the backup include that night, unless
   * they say otherwise.
   */
  private void includeNight(
      AgentConfig agent, DeliveryDay day, HomeBackup backup, Optional<PlanVersion> revision)
      throws IOException {
    VersionTerms.Source source = backup.terms().source();
    var night =
        new Night(
            schedule
                .findAdjacentDates(agent, day)
                .extractNight(backup.toVersion().getCurve(0, day.slotSeconds())),
            source);
    CarryOver carryOver = CarryOver.create(Optional.of(night), agent.powerLimitWatts());
    long endMillis =
        revision
            .filter(version -> version.getTerms().source().digest() != source.digest())
            .map(version -> version.getTerms().source().submittedMillis())
            .orElse(Long.MAX_VALUE);
    Optional<VersionTerms> nextBackup =
        Optional.ofNullable(
            restoredTerms.remove(Map.entry(agent.number(), day.date().plusDays(1))));
    store.updateVersions(
        agent.number(),
        day.date().plusDays(1).toString(),
        (List<PlanVersion> latest) ->
            latest.stream()
                .map(
                    next ->
                        findBackedUpCarryOver(next, nextBackup)
                            .or(
                                () ->
                                    next.getTerms()
                                        .carryOver()
                                        .filter(
                                            unused ->
                                                !next.getTerms().source().includesServedNight())
                                        .filter(
                                            unused ->
                                                isSubmittedWithin(
                                                    next, backup.numberMillis(), endMillis))
                                        .map(
                                            own ->
                                                carryOver.withReplacedNight(own.replacedNight())))
                            .map(included -> next.withTerms(terms -> terms.withCarryOver(included)))
                            .orElse(next))
                .toList());
  }

  private static boolean hasSameRequests(PlanVersion first, PlanVersion second) {
    return hasSameSubmission(first, second)
        && first.getTerms().requestMillis() == second.getTerms().requestMillis();
  }

  private static boolean hasSameSubmission(PlanVersion first, PlanVersion second) {
    return first.getTerms().source().digest() == second.getTerms().source().digest();
  }
}
