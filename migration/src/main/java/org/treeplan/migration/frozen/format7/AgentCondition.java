package org.treeplan.migration.frozen.format7;

/** What the coordinator has observed of an agent. The ordinals are stored, so only append. */
public enum AgentCondition {
  /** No coordinator has had an answer from it in this run. */
  UNREPORTED,
  /** It has answered in this run or one that it continues, and is now disconnected or silent. */
  UNREACHABLE,
  HAS_PLANS,
  NO_PLANS,
  /** It is counted at a plan that it no longer has. */
  LOST_PLANS,
  /** The run is below its privacy floors. */
  REFUSING,
  /** It stays out because the enrolled homes are too few to hide each other. */
  TOO_FEW_ENROLLED,
  FAULTY,
  /** Its host dials a gateway with another wire version. */
  WRONG_WIRE_VERSION,
  /** Its latest plans lack the plan at which the latest round counts it. */
  HAS_REVISION,
  /** Both {@link #UNREACHABLE} and {@link #HAS_REVISION}. */
  UNREACHABLE_WITH_REVISION;

  /** Returns the condition of an agent that has lost contact while in this one. */
  public AgentCondition toUnreachable() {
    return this == HAS_REVISION || this == UNREACHABLE_WITH_REVISION
        ? UNREACHABLE_WITH_REVISION
        : UNREACHABLE;
  }

  AgentCondition withoutRevision() {
    return switch (this) {
      case HAS_REVISION -> HAS_PLANS;
      case UNREACHABLE_WITH_REVISION -> UNREACHABLE;
      default -> this;
    };
  }

  public boolean isUnreachable() {
    return this == UNREACHABLE || this == UNREACHABLE_WITH_REVISION;
  }
}
