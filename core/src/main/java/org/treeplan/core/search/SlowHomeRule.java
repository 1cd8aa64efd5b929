package org.treeplan.core.search;

/** How a move treats the homes that do not reply promptly. */
public enum SlowHomeRule {
  /** It awaits every connected home. */
  AWAIT,
  /** It sums the late replies to earlier moves. */
  ACCEPT_LATE,
  /** It sums only prompt replies to its own signal. */
  IGNORE
}
