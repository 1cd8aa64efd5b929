package org.treeplan.migration.frozen.ledger;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.JoinPeriod;
import org.treeplan.migration.frozen.run.RunPhase;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.RunSpec;

/**
 * Decides which runs must not change load after midnight, on which the next day's result depends.
 * See journal/0351-amendments-and-the-next-day.md.
 */
final class NextDayGuard {
  /** Leaves the homes a join period between an amendment's cutoff and the next day's last round. */
  private static final long MIN_CUTOFF_DISTANCE_MILLIS =
      RunSpec.MAX_CLOSING_MILLIS + JoinPeriod.MAX_JOIN_WAIT_MILLIS;

  private NextDayGuard() {}

  /**
   * Returns whether the run of {@code next} may close before the homes follow {@code amendment}.
   */
  static boolean mayCloseFirst(RunRequest next, RunRequest amendment) {
    return next.finalizeWhenConverged()
        || next.cutoffMillis() - amendment.cutoffMillis() < MIN_CUTOFF_DISTANCE_MILLIS;
  }

  static boolean tracksNextDay(RunRequest request) {
    return request.amendment().filter(Amendment::tracksNextDay).isPresent();
  }

  /**
   * Returns whether the next day has a result, or with {@code includesOpenRuns}, may have one
   * before the run of {@code request} ends.
   */
  static boolean freezesNextDay(
      RunCatalog runs, RunRequest request, boolean includesOpenRuns, boolean usesFormat6) {
    String nextDate = LocalDate.parse(request.date()).plusDays(1).toString();
    boolean mayEndFirst =
        usesFormat6
            ? runs.streamByDate(nextDate)
                .anyMatch(
                    next -> next.getPhase().isActive() && mayCloseFirst(next.getRequest(), request))
            : runs.findNewest(nextDate, RunPhase::isActive)
                .filter(next -> next.getRequest().cutoffMillis() <= request.cutoffMillis())
                .isPresent();
    return runs.findResult(nextDate).isPresent() || (includesOpenRuns && mayEndFirst);
  }

  /** Like {@link #freezesNextDay}, but ignores the runs that can wait for the run {@code first}. */
  static boolean freezesFirstRun(RunCatalog runs, RunRequest first, long nowMillis) {
    return freezesNextDay(runs, first, false, true)
        || streamNextRuns(runs, first)
            .anyMatch(
                next ->
                    mayCloseFirst(next.getRequest(), first) && !canWait(next, first, nowMillis));
  }

  /**
   * Returns whether {@code next} can open again with a start that is a join period after the cutoff
   * of {@code first}, and keep its own start or half of its window.
   */
  private static boolean canWait(RunRecord next, RunRequest first, long nowMillis) {
    RunRequest request = next.getRequest();
    return next.getPhase() == RunPhase.JOINING
        && next.getSpec().wasOpenedInFormat6()
        && !next.hasReleasedBatches()
        && request.cutoffMillis() - first.cutoffMillis() >= MIN_CUTOFF_DISTANCE_MILLIS
        && first.cutoffMillis() + computeJoinMillis(request, nowMillis)
            <= Math.max(request.startAtMillis(), (nowMillis + request.cutoffMillis()) / 2);
  }

  /**
   * Returns whether {@code next} may get a round and close before the homes follow {@code first}.
   */
  static boolean needsDelay(RunRequest next, RunRequest first, long nowMillis) {
    return mayCloseFirst(next, first)
        && (!next.waitsForStart()
            || next.startAtMillis() < first.cutoffMillis() + computeJoinMillis(next, nowMillis));
  }

  /** Returns the amendment that could still change load on the date of {@code next}. */
  static Optional<RunRecord> findUnfrozenAmendment(RunCatalog runs, RunRequest next) {
    String previousDate = getPreviousDate(next);
    return runs.listUnfinished().stream()
        .filter(other -> canChangeNextDay(other.getRequest(), previousDate))
        .findFirst();
  }

  /** Returns the fresh run that could still drop shifts on the date of {@code next}. */
  static Optional<RunRecord> findFreshRun(RunCatalog runs, RunRequest next, long nowMillis) {
    return runs.findNewest(getPreviousDate(next), RunPhase::isActive)
        .filter(
            run ->
                run.getRequest().dropsShifts()
                    && run.getRequest().includesLookahead()
                    && nowMillis < run.getEndMillis());
  }

  /** Returns the first run that could still move load into the date of {@code next}. */
  static Optional<RunRecord> findUnfrozenFirstRun(RunCatalog runs, RunRequest next) {
    return runs.listUnfinished().stream()
        .filter(run -> run.getRequest().date().equals(getPreviousDate(next)))
        .filter(NextDayGuard::isUnfrozenFirstRun)
        .findFirst();
  }

  static boolean isUnfrozenFirstRun(RunRecord run) {
    RunRequest request = run.getRequest();
    return request.findParent().isEmpty() && isUnfrozen(request) && request.includesLookahead();
  }

  /**
   * Returns whether a first or fresh {@code run} must end, a join period before the next day
   * starts.
   */
  static boolean isOvertaken(RunCatalog runs, RunRecord run, long nowMillis) {
    return run.getPhase() == RunPhase.OPTIMIZING
        && startsFromDefaultPlans(run)
        && nowMillis < run.getEndMillis()
        && runs.listUnfinished().stream()
            .map(RunRecord::getSpec)
            .filter(
                next ->
                    next.wasOpenedInFormat6()
                        && getPreviousDate(next.request()).equals(run.getRequest().date())
                        && mayCloseFirst(next.request(), run.getRequest()))
            .anyMatch(
                next ->
                    nowMillis
                        >= next.request().startAtMillis()
                            - computeJoinMillis(next.request(), next.getWindowStartMillis()));
  }

  /**
   * Returns {@code next} with a start that leaves the homes a join period to carry over the load of
   * {@code previous}. A first or fresh run may search for up to half of the window of {@code next}.
   * Another run ends at once.
   */
  static RunRequest delayStart(RunRequest next, RunRecord previous, long nowMillis) {
    long joinMillis = computeJoinMillis(next, nowMillis);
    long startMillis =
        startsFromDefaultPlans(previous)
            ? Math.min(
                previous.getRequest().cutoffMillis() + joinMillis,
                (nowMillis + next.cutoffMillis()) / 2)
            : 0;
    RunRequest delayed = JoinPeriod.prepareReopening(next, Instant.ofEpochMilli(nowMillis));
    return delayed
        .withSearch(delayed.search(), Math.max(delayed.startAtMillis(), startMillis))
        .withFixedStart();
  }

  /** Returns whether {@code run} can change its lookahead, and its early rounds are unoptimized. */
  static boolean startsFromDefaultPlans(RunRecord run) {
    return isUnfrozenFirstRun(run)
        || (run.getRequest().dropsShifts() && run.getRequest().includesLookahead());
  }

  private static long computeJoinMillis(RunRequest request, long openedAtMillis) {
    return JoinPeriod.computeJoinDeadline(
                Instant.ofEpochMilli(openedAtMillis), Instant.ofEpochMilli(request.cutoffMillis()))
            .toEpochMilli()
        - openedAtMillis;
  }

  private static boolean isUnfrozen(RunRequest request) {
    return tracksNextDay(request) && !request.amendment().orElseThrow().freezesNextDay();
  }

  /** Returns the unfinished run of the day after {@code request}, if it takes no more rounds. */
  static Optional<RunRecord> findClosedNextRun(
      RunCatalog runs, RunRequest request, long nowMillis) {
    return streamNextRuns(runs, request)
        .filter(next -> next.isClosed() || nowMillis >= next.getSpec().getCloseAtMillis())
        .findFirst();
  }

  static List<RunRecord> listJoiningNextRuns(RunCatalog runs, RunRequest request) {
    return streamNextRuns(runs, request)
        .filter(next -> next.getPhase() == RunPhase.JOINING)
        .toList();
  }

  private static Stream<RunRecord> streamNextRuns(RunCatalog runs, RunRequest request) {
    return runs.listUnfinished().stream()
        .filter(next -> getPreviousDate(next.getRequest()).equals(request.date()));
  }

  private static String getPreviousDate(RunRequest request) {
    return LocalDate.parse(request.date()).minusDays(1).toString();
  }

  private static boolean canChangeNextDay(RunRequest request, String date) {
    return request.date().equals(date)
        && request.findBase().isPresent()
        && request.includesLookahead()
        && isUnfrozen(request);
  }
}
