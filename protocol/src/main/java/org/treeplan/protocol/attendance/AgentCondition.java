package org.treeplan.protocol.attendance;

/** What the coordinator has observed of an agent. The ordinals are stored, so only append. */
public enum AgentCondition {
  /** No coordinator has had an answer from it in this run. */
  UNREPORTED,
  /** It has answered, and is now disconnected or silent. */
  UNREACHABLE,
  HAS_PLANS,
  NO_PLANS,
  /** It no longer has the plan set with which it joined. */
  LOST_PLANS,
  /** The run is below its privacy floors. */
  REFUSING,
  /** It stays out because the enrolled homes are too few to hide each other. */
  TOO_FEW_ENROLLED,
  FAULTY,
  /** Its host dials a gateway with another wire version. */
  WRONG_WIRE_VERSION,
  /** The latest round counts its latest plans only by an estimate. */
  HAS_REVISION;

  public boolean isInContact() {
    return this != UNREPORTED && this != UNREACHABLE;
  }
}
