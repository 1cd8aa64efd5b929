package org.treeplan.protocol.ledger;

import java.time.LocalDate;
import java.util.Optional;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides which amendments and fresh runs must not change load after midnight, on which the next
 * day's result depends. See journal/0351-amendments-and-the-next-day.md.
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

  private static String getPreviousDate(RunRequest request) {
    return LocalDate.parse(request.date()).minusDays(1).toString();
  }

  private static boolean canChangeNextDay(RunRequest request, String date) {
    return request.date().equals(date)
        && request.findBase().isPresent()
        && request.includesLookahead()
        && tracksNextDay(request)
        && !request.amendment().orElseThrow().freezesNextDay();
  }
}
