package org.treeplan.protocol.message;

/** How the members of one zone treat their load after midnight. */
public enum LookaheadMode {
  FREE,

  /** No move in answer to this poll may change it. */
  FIXED,

  /**
   * Too few of the zone's plans went past midnight at round 0, so each counts as if it ended there.
   */
  DAY_ONLY
}
