package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;

/**
 * The root's part of a round. The coordinator adds the tokens.
 *
 * @param blinding the sum of the blinding values in all tokens
 * @param checkpoint the state of the search, which only a root decodes
 * @param stopReport present if the search has ended at this round
 * @param zoneBlindings each zone's part of {@code blinding}; empty without enforced nodes, like
 *     {@code zoneTotals}
 */
public record RoundProposal(
    long[] total,
    long blinding,
    int iterationCount,
    Optional<Certificate> certificate,
    byte[] checkpoint,
    ZoneTotals zoneTotals,
    long[] zoneBlindings,
    Optional<StopReport> stopReport) {

  /** Returns whether each zone's checksum of its total, plus its blinding value, is as expected. */
  public boolean matchesChecksums(long[] expected) {
    long[] blindings = zoneBlindings.length == 0 ? new long[] {blinding} : zoneBlindings;
    if (blindings.length != expected.length
        || zoneTotals.words().length != zoneBlindings.length * total.length) {
      return false;
    }
    List<long[]> totals = listZoneTotals();
    long[] actual = new long[expected.length];
    Arrays.setAll(actual, zone -> LinearChecksum.compute(totals.get(zone)) + blindings[zone]);
    return Arrays.equals(actual, expected)
        && LinearChecksum.compute(total) + blinding == Arrays.stream(actual).sum();
  }

  /** Returns this round without its bound and its stop report. */
  public RoundProposal withoutClaims() {
    return new RoundProposal(
        total,
        blinding,
        iterationCount,
        Optional.empty(),
        checkpoint,
        zoneTotals,
        zoneBlindings,
        Optional.empty());
  }

  /** Returns this round with the totals of {@code other} added, whose tokens must be blank. */
  public RoundProposal addTotals(RoundProposal other) {
    return new RoundProposal(
        Aggregate.sum(List.of(total, other.total)),
        blinding,
        iterationCount,
        certificate,
        checkpoint,
        new ZoneTotals(Aggregate.sum(List.of(zoneTotals.words(), other.zoneTotals.words()))),
        zoneBlindings,
        stopReport);
  }

  /** Returns a copy of each zone's total. */
  public List<long[]> listZoneTotals() {
    return zoneTotals.splitTotal(total);
  }
}
