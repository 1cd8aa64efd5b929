package org.treeplan.protocol.message;

/** What a member reports about itself in each answer, for the working token of the poll. */
public enum MemberStatus {
  /** It has not answered yet. */
  UNKNOWN,
  NO_PLANS,

  /** Its latest plans lack its counted plan. It replies only to an update. */
  WAITING,

  /** It waits only because it has opted out, so it also proposes its default plan as a move. */
  OPTED_OUT,

  /** One of its latest plans is its counted plan. */
  ACTIVE,

  /** It is counted at a plan that it no longer has. */
  UNRESOLVED,

  /** The run is below its privacy floors. */
  REFUSING,

  /** It fails its own checks, or its answer is malformed. */
  FAULTY;

  public boolean canMove() {
    return this == ACTIVE || this == OPTED_OUT;
  }

  public boolean canUpdate() {
    return this == WAITING || this == OPTED_OUT;
  }
}
