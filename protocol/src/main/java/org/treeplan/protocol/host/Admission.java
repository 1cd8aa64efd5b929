package org.treeplan.protocol.host;

/** What the newest run of a date does with a submitted plan set. */
public enum Admission {
  /**
   * The run has not started or not opened. It takes the latest plans of each connected agent when
   * it starts.
   */
  AT_START,
  /** The run already counts the agent at these plans. */
  COUNTED,
  /**
   * The run has started. The home shifts among the plans at once, and their default plan is counted
   * with the next batch.
   */
  IF_COST_ALLOWS,
  /** The run will not count these plans. A repeat run would. */
  NEXT_RUN,
  /** The ledger is unreachable. */
  UNKNOWN
}
