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
  /** The run has started. It admits the plans if that does not raise its cost before it ends. */
  IF_COST_ALLOWS,
  /** The run will not count these plans. A repeat run would. */
  NEXT_RUN,
  /** The ledger is unreachable. */
  UNKNOWN
}
