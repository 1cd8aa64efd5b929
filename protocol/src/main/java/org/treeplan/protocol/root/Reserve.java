package org.treeplan.protocol.root;

import java.util.Optional;

/**
 * Lets the committed round lag behind the search. No round may be worse than the last, so an
 * optimal one would exclude every later plan that raises the optimum (journal/0154-reserve.md).
 */
final class Reserve<T> {
  private Optional<T> deferredRound = Optional.empty();
  private double deferredSaving;

  /**
   * Returns an earlier round, once {@code round} has undercut it by {@code share} of the saving.
   */
  Optional<T> deferRound(T round, double saving, double share) {
    Optional<T> earlier = deferredRound;
    if (earlier.isPresent() && saving - deferredSaving <= share * saving) {
      return Optional.empty();
    }
    deferredRound = Optional.of(round);
    deferredSaving = saving;
    return earlier;
  }

  /** Returns the round that may be returned next. */
  Optional<T> findDeferredRound() {
    return deferredRound;
  }

  void discardRound() {
    deferredRound = Optional.empty();
  }
}
