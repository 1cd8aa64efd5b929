package org.treeplan.core.search;

import java.util.List;

/**
 * Why a search has ended.
 *
 * @param proofs of the limits that cannot be met
 */
public record StopReport(StopReason reason, List<LimitProof> proofs) {
  /** Returns what remains true if homes have returned too late for another iteration. */
  public StopReport withoutClaims() {
    return new StopReport(
        switch (reason) {
          case OPTIMAL -> StopReason.STALLED;
          case LIMIT_INFEASIBLE -> StopReason.DEADLINE;
          case STALLED, LIMITS_MET, BUDGET, DEADLINE -> reason;
        },
        List.of());
  }
}
