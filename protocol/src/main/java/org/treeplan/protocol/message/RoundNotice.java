package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Certificate;

/**
 * Announces a round. The root withholds its totals until the ledger has recorded its tokens, so
 * every home learns of each total that the operator has seen, committed or not.
 *
 * @param number names the round in {@link RoleTask.Reveal}
 * @param certificate a copy of the round's, which no checksum covers
 */
public record RoundNotice(
    int number, Source source, Optional<Certificate> certificate, Disclosure disclosure) {
  /** What the operator gets of a round. Each replaces the coordinator's last round. */
  public enum Disclosure {
    REVEALED,
    /** The round fails the run's condition, but the search has begun to follow its exact total. */
    RECORDED,
    /** The round is neither recorded nor revealed. */
    WITHHELD
  }

  public boolean isWithheld() {
    return disclosure != Disclosure.REVEALED;
  }

  /** Returns the notice of a round that is not revealed, and so shows no bound. */
  public RoundNotice withDisclosure(Disclosure other) {
    return new RoundNotice(number, source, Optional.empty(), other);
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
