package org.treeplan.protocol.root;

import java.util.Optional;
import org.treeplan.protocol.message.RoundProposal;

/**
 * Lets the committed round lag behind the search. No round may be worse than the last, so an
 * optimal one would exclude every later plan that raises the optimum (journal/0154-reserve.md).
 */
final class Reserve {
  /** The lag, as a share of the cost that the search has saved. */
  private static final double SHARE = 0.05;

  /** Joins are committed at once if their round lowers the cost by less than this share. */
  private static final double NEGLIGIBLE_SHARE = SHARE / 10;

  private Optional<RoundProposal> deferredRound = Optional.empty();
  private double deferredSaving;

  /** Returns whether a round that saves {@code saving} leaves the reserve nearly as it is. */
  static boolean isNegligible(double saving, double committedSaving) {
    return saving - committedSaving <= NEGLIGIBLE_SHARE * saving;
  }

  /** Returns an earlier round, once {@code round} has undercut it by the reserve. */
  Optional<RoundProposal> deferRound(RoundProposal round, double saving) {
    Optional<RoundProposal> earlier = deferredRound;
    if (earlier.isPresent() && saving - deferredSaving <= SHARE * saving) {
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
