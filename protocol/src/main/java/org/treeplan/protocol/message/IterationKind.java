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
  MOVE,

  /**
   * A roll call in which waiting members send their replies to the next {@link #UPDATE}. Relays
   * keep them, so that update need not await slow members.
   */
  UPDATE_ROLL_CALL;

  /** Returns whether no sum is formed. */
  public boolean isRollCall() {
    return this == ROLL_CALL || this == UPDATE_ROLL_CALL;
  }

  /** Returns whether a member's reply is its update. */
  public boolean asksForUpdate() {
    return this == UPDATE || this == UPDATE_ROLL_CALL;
  }
}
