package org.treeplan.protocol.attendance;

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
  /** Ledger format 7 stored this for {@link #HAS_PLANS} with {@link Deviation#COUNTABLE}. */
  HAS_REVISION,
  /** Ledger format 7 stored this for {@link #UNREACHABLE} with {@link Deviation#COUNTABLE}. */
  UNREACHABLE_WITH_REVISION;

  /** Returns the condition without the deviation that ledger format 7 stored in it. */
  public AgentCondition withoutRevision() {
    return switch (this) {
      case HAS_REVISION -> HAS_PLANS;
      case UNREACHABLE_WITH_REVISION -> UNREACHABLE;
      default -> this;
    };
  }

  /** Returns whether the agent stays out of the run for its privacy. */
  public boolean isRefusing() {
    return this == REFUSING || this == TOO_FEW_ENROLLED;
  }

  public boolean isUnreachable() {
    return this == UNREACHABLE || this == UNREACHABLE_WITH_REVISION;
  }

  public boolean isInContact() {
    return this != UNREPORTED && !isUnreachable();
  }
}
