package org.treeplan.protocol.admission;

import org.treeplan.protocol.run.RunSpec;

/**
 * Decides how far the committed round lags behind the search. No round may be worse than the last,
 * so an optimal one would exclude every batch that raises the optimum (journal/0154-reserve.md).
 */
public final class ReservePolicy {
  /** The lag for the arrivals of a whole window, as a share of the cost that the search saves. */
  private static final double MAX_SHARE = 0.05;

  private final BatchPolicy batches;
  private final double windowMillis;
  private boolean isHeld;

  public ReservePolicy(RunSpec spec, BatchPolicy batches) {
    this.batches = batches;
    windowMillis = Math.max(1, spec.getCloseAtMillis() - spec.getStartAtMillis());
  }

  /**
   * Returns the share for the next round. It covers the arrivals since the last batch, so it
   * shrinks with each batch, and is 0 once the last arrivals are opened.
   */
  public double updateShare() {
    isHeld = batches.expectsBatch() || (isHeld && batches.isPending());
    return isHeld ? MAX_SHARE * batches.getLastBatchMillis() / windowMillis : 0;
  }
}
