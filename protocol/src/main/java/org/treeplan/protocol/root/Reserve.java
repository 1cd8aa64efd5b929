package org.treeplan.protocol.root;

import java.util.Optional;
import org.treeplan.protocol.message.RoundProposal;

/**
 * Lets the committed round lag behind the search. No round may be worse than the last, so an
 * optimal one would exclude every later plan that raises the optimum (journal/0154-reserve.md).
 */
final class Reserve {

  private Optional<RoundProposal> deferredRound = Optional.empty();
  private double deferredSaving;

  /**
   * Returns an earlier round, once {@code round} has undercut it by {@code share} of the saving.
   */
  Optional<RoundProposal> deferRound(RoundProposal round, double saving, double share) {
    Optional<RoundProposal> earlier = deferredRound;
    if (earlier.isPresent() && saving - deferredSaving <= share * saving) {
      return Optional.empty();
    }
    deferredRound = Optional.of(round);
    deferredSaving = saving;
    return earlier;
  }

  /** Returns the blinding of the round that may be returned next, or 0. */
  long getDeferredBlinding() {
    return deferredRound.map(RoundProposal::blinding).orElse(0L);
  }

  void discardRound() {
    deferredRound = Optional.empty();
  }
}
