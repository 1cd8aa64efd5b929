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
record NextDayGuard(RunCatalog runs) {
  static boolean tracksNextDay(RunRequest request) {
    return request.amendment().filter(Amendment::tracksNextDay).isPresent();
  }

  /** Returns whether the next day has a result, or is due to have one before an amendment ends. */
  boolean freezesNextDay(RunRequest request, boolean hasBase) {
    String nextDate = LocalDate.parse(request.date()).plusDays(1).toString();
    return runs.getResultsByDate().containsKey(nextDate)
        || (hasBase
            && tracksNextDay(request)
            && runs.findNewest(nextDate, RunPhase::isActive)
                .filter(next -> next.getSpec().request().cutoffMillis() <= request.cutoffMillis())
                .isPresent());
  }

  /** Returns the amendment that could still change load on the date of the final {@code run}. */
  Optional<RunRecord> findUnfrozenAmendment(RunRecord run) {
    String previousDate = LocalDate.parse(run.getSpec().request().date()).minusDays(1).toString();
    return runs.getAll().stream()
        .filter(other -> other.getPhase().isActive())
        .filter(other -> canChangeNextDay(other.getSpec().request(), previousDate))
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
