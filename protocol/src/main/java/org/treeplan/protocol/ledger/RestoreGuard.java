package org.treeplan.protocol.ledger;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import org.treeplan.protocol.run.RunRequest;

/**
 * Decides whether a run may repeat sums of a run that a restore has lost. See
 * journal/0667-every-date-after-a-restore.md.
 *
 * @param restoredRunCount the number of runs at the latest restore
 */
record RestoreGuard(int restoredRunCount) {
  /** Returns whether the first batch of {@code request} must leave homes out. */
  boolean protectsRun(RunCatalog runs, RunRequest request, long nowMillis) {
    return runs.findNewest(request.date(), phase -> true)
        .filter(this::followsRestore)
        .map(RunRecord::mayRepeatLostBatch)
        .orElseGet(() -> mayHaveLostRun(runs, request, nowMillis));
  }

  /**
   * A lost run is assumed to have opened no further ahead than this one or any retained one with
   * plans.
   */
  private boolean mayHaveLostRun(RunCatalog runs, RunRequest request, long nowMillis) {
    long restoredByMillis =
        runs.getAll().stream()
            .filter(this::followsRestore)
            .mapToLong(run -> run.getSpec().getWindowStartMillis())
            .findFirst()
            .orElse(nowMillis);
    long maxLeadDays =
        runs.getAll().stream()
            .filter(run -> run.countsPlans() && run.hasSelections())
            .mapToLong(run -> countLeadDays(run.getRequest(), run.getSpec().getWindowStartMillis()))
            .reduce(Math.max(1, countLeadDays(request, nowMillis)), Math::max);
    return countLeadDays(request, restoredByMillis) <= maxLeadDays;
  }

  private boolean followsRestore(RunRecord run) {
    return run.getSpec().number() > restoredRunCount;
  }

  private static long countLeadDays(RunRequest request, long millis) {
    return ChronoUnit.DAYS.between(
        LocalDate.ofInstant(Instant.ofEpochMilli(millis), ZoneId.of(request.timeZone())),
        LocalDate.parse(request.date()));
  }
}
