package org.treeplan.protocol.message;

/** What an iteration asks of the members, and which of their replies it opens. */
public enum IterationKind {
  /** Polls only the members whose status is unknown, and opens nothing. Relays keep the replies. */
  ROLL_CALL,

  /** Members send zero deltas, which sets up keys and finds faulty devices and slow roles. */
  DRY_RUN,

  /**
   * Waiting members go to the candidate that they follow, in one sum per zone. Round 0 is the first
   * update.
   */
  UPDATE,

  /** Members choose a plan. */
  MOVE
}
