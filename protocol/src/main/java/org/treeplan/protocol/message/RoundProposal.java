package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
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
    return findChecksums().filter(actual -> Arrays.equals(actual, expected)).isPresent();
  }

  /** Returns each zone's checksum, or empty if the zones do not add up to the total. */
  public Optional<long[]> findChecksums() {
    if (total.length == 0 || zoneTotals.words().length != zoneBlindings.length * total.length) {
      return Optional.empty();
    }
    long[] blindings = zoneBlindings.length == 0 ? new long[] {blinding} : zoneBlindings;
    List<long[]> totals = listZoneTotals();
    long[] checksums = new long[blindings.length];
    Arrays.setAll(checksums, zone -> LinearChecksum.compute(totals.get(zone)) + blindings[zone]);
    return Optional.of(checksums)
        .filter(
            unused -> LinearChecksum.compute(total) + blinding == Arrays.stream(checksums).sum());
  }

  /** Returns a copy of each zone's total. */
  public List<long[]> listZoneTotals() {
    return zoneTotals.splitTotal(total);
  }
}
