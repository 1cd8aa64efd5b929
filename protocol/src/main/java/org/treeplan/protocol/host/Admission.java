package org.treeplan.protocol.host;

/** What the newest run of a date does with a submitted plan set. */
public enum Admission {
  /**
   * The run has not started or not opened. It takes the latest plans of each connected agent when
   * it starts.
   */
  AT_START,
  /** The run has started, and its gate is open. The update at gate closure takes these plans. */
  BEFORE_GATE,
  /** The run already counts the agent at one of these plans. */
  COUNTED,
  /**
   * The gate has closed. If these plans lack the counted plan, the home waits for an update, which
   * needs enough other homes and must not raise the cost.
   */
  IF_COST_ALLOWS,
  /** The run will not count these plans. A repeat run would. */
  NEXT_RUN,
  /** The ledger is unreachable. */
  UNKNOWN
}
