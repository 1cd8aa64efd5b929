package org.treeplan.protocol.run;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;

/**
 * The public part of a committed round.
 *
 * @param iteration the number of iterations that led to it
 * @param elapsedMillis time since the commit of round 0
 * @param total an {@link Aggregate} over the whole roster
 * @param stopReport present if the search has ended at this round
 */
public record Round(
    String runId,
    int number,
    int iteration,
    boolean isFinal,
    long elapsedMillis,
    long[] total,
    Optional<Certificate> certificate,
    int agentCount,
    int standardProfileCount,
    ZoneTotals zoneTotals,
    Optional<StopReport> stopReport) {
  /** Returns one total per zone of the run's grid. */
  public List<long[]> listZoneTotals() {
    return zoneTotals.splitTotal(total);
  }

  public Round withZoneTotals(ZoneTotals other) {
    return new Round(
        runId,
        number,
        iteration,
        isFinal,
        elapsedMillis,
        total,
        certificate,
        agentCount,
        standardProfileCount,
        other,
        stopReport);
  }

  public Round toFinal() {
    return new Round(
        runId,
        number,
        iteration,
        true,
        elapsedMillis,
        total,
        certificate,
        agentCount,
        standardProfileCount,
        zoneTotals,
        stopReport);
  }
}
