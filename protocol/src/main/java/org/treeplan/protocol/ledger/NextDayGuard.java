package org.treeplan.protocol.ledger;

import java.time.LocalDate;
import java.util.Optional;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;

/**
 * Decides which amendments must not change load after midnight, on which the next day's result
 * depends. See journal/0351-amendments-and-the-next-day.md.
 */
final class NextDayGuard {
  private NextDayGuard() {}

  static boolean tracksNextDay(RunRequest request) {
    return request.amendment().filter(Amendment::tracksNextDay).isPresent();
  }

  /** Returns whether the next day has a result, or is due to have one before an amendment ends. */
  static boolean freezesNextDay(RunCatalog runs, RunRequest request, boolean hasBase) {
    String nextDate = LocalDate.parse(request.date()).plusDays(1).toString();
    return runs.findResult(nextDate).isPresent()
        || (hasBase
            && tracksNextDay(request)
            && runs.findNewest(nextDate, RunPhase::isActive)
                .filter(next -> next.getRequest().cutoffMillis() <= request.cutoffMillis())
                .isPresent());
  }

  /** Returns the amendment that could still change load on the date of the final {@code run}. */
  static Optional<RunRecord> findUnfrozenAmendment(RunCatalog runs, RunRecord run) {
    String previousDate = LocalDate.parse(run.getRequest().date()).minusDays(1).toString();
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
