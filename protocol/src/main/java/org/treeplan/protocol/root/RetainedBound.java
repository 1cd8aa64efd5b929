package org.treeplan.protocol.root;

import java.util.Optional;
import org.treeplan.core.optimize.Certificate;

/**
 * The bound of the last round's total. Until there is a newer one, it holds with the homes fixed
 * that have changed their plans since.
 */
record RetainedBound(Optional<Certificate> proven, int changeCount) {
  static final RetainedBound NONE = new RetainedBound(Optional.empty(), 0);

  RetainedBound addChanges(int count) {
    return proven.isEmpty() ? NONE : new RetainedBound(proven, changeCount + count);
  }

  /** Each new coverage takes a round, so {@code changeCount} is rounded up to a power of two. */
  Optional<Certificate> findCertificate() {
    int fixedCount = changeCount == 0 ? 0 : Integer.highestOneBit(2 * changeCount - 1);
    return proven.map(
        bound ->
            new Certificate(
                bound.lowerBoundWatts(),
                Math.max(0, bound.coveredAgentCount() - fixedCount),
                bound.waitingCount()));
  }
}
