package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.StopReport;

/**
 * Announces a round. The root withholds its totals until the ledger has recorded its tokens, so
 * every home learns of each total that the operator has seen, committed or not.
 *
 * @param number names the round in {@link RoleTask.Reveal}
 * @param certificate a copy of the round's, which no checksum covers
 * @param stopReport likewise
 * @param isWithheld whether the round fails the run's condition. It replaces the coordinator's last
 *     round, but is neither recorded nor revealed
 */
public record RoundNotice(
    int number,
    Source source,
    Optional<Certificate> certificate,
    Optional<StopReport> stopReport,
    boolean isWithheld) {
  /** Returns whether {@code round} has the bound and the stop report of this notice. */
  public boolean matchesClaims(RoundProposal round) {
    return certificate.equals(round.certificate()) && stopReport.equals(round.stopReport());
  }

  /** The tokens that a round has. */
  public enum Source {
    WORKING,

    /**
     * Those of the last decision with {@link RoleResult.Decision#keepsTokens}. They also replace
     * the working tokens, whose later moves were chosen without knowledge of this total.
     */
    KEPT,

    /**
     * Those of the last round. Only the bound or the stop report is new, so nothing is recorded.
     */
    LAST_ROUND
  }
}
