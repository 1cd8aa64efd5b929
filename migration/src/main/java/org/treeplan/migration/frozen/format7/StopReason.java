package org.treeplan.migration.frozen.format7;

/** Why a search has ended. */
public enum StopReason {
  /** The limits are met, and the cost is so near its lower bound that polls buy nothing more. */
  OPTIMAL,
  /** The limits are met, and further polls have stopped lowering the cost. */
  STALLED,
  /** A rolling amendment has met the limits, and does not search for a lower cost. */
  LIMITS_MET,
  /** A violated limit has a {@link LimitProof}. If another has none, time or budget has run out. */
  LIMIT_INFEASIBLE,
  /** The search has had {@code max_iterations}, or the polls of a day. */
  BUDGET,
  /** The run has closed. */
  DEADLINE
}
