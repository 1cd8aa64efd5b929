package org.treeplan.protocol.message;

/** What a member reports about itself in each answer. It states its offset separately. */
public enum MemberStatus {
  /** It has not answered yet. */
  UNKNOWN,
  NO_PLANS,
  /** None of its latest plans has its counted shift, so it offers a move until one is approved. */
  REVISED,
  /** One of its latest plans has its counted shift. */
  ACTIVE,
  /** It is counted by a plan set that it no longer has. */
  UNRESOLVED,
  /** The run is below its privacy floors. */
  REFUSING,
  /** It fails its own checks, or its answer is malformed. */
  FAULTY;

  public boolean canMove() {
    return this == REVISED || this == ACTIVE;
  }
}
