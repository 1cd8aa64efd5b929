package org.treeplan.protocol.ledger;

import java.time.LocalDate;
import java.util.Optional;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides which amendments must not change load after midnight, on which the next day's result
 * depends. See journal/0351-amendments-and-the-next-day.md.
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

  /** Returns whether the next day has a result, or may have one before an amendment ends. */
  static boolean freezesNextDay(
      RunCatalog runs, RunRequest request, boolean hasBase, boolean usesFormat6) {
    String nextDate = LocalDate.parse(request.date()).plusDays(1).toString();
    boolean mayEndFirst =
        usesFormat6
            ? runs.streamByDate(nextDate)
                .anyMatch(
                    next -> next.getPhase().isActive() && mayCloseFirst(next.getRequest(), request))
            : runs.findNewest(nextDate, RunPhase::isActive)
                .filter(next -> next.getRequest().cutoffMillis() <= request.cutoffMillis())
                .isPresent();
    return runs.findResult(nextDate).isPresent()
        || (hasBase && tracksNextDay(request) && mayEndFirst);
  }

  /** Returns the amendment that could still change load on the date of {@code next}. */
  static Optional<RunRecord> findUnfrozenAmendment(RunCatalog runs, RunRequest next) {
    String previousDate = LocalDate.parse(next.date()).minusDays(1).toString();
    return runs.listUnfinished().stream()
        .filter(other -> canChangeNextDay(other.getRequest(), previousDate))
        .findFirst();
  }

  private static boolean canChangeNextDay(RunRequest request, String date) {
    return request.date().equals(date)
        && request.findBase().isPresent()
        && request.includesLookahead()
        && tracksNextDay(request)
        && !request.amendment().orElseThrow().freezesNextDay();
  }
}
