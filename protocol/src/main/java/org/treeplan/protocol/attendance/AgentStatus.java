package org.treeplan.protocol.attendance;

import java.util.Locale;

/** An agent's part in a run, as the operator sees it. */
public enum AgentStatus {
  SELECTED,
  OFFLINE,
  WAITING,
  NO_PLANS,
  FAULTY,
  INCOMPATIBLE;

  static AgentStatus of(AgentCondition condition, boolean isJoined) {
    return switch (condition) {
      case UNREPORTED -> isJoined ? SELECTED : OFFLINE;
      case UNREACHABLE -> OFFLINE;
      case HAS_PLANS -> isJoined ? SELECTED : WAITING;
      // A committed join is newer than a report that the agent has no plans.
      case NO_PLANS -> isJoined ? SELECTED : NO_PLANS;
      case LOST_PLANS -> NO_PLANS;
      case TOO_FEW_ENROLLED, HAS_REVISION -> WAITING;
      case FAULTY -> FAULTY;
      case REFUSING, WRONG_WIRE_VERSION -> INCOMPATIBLE;
    };
  }

  /** Returns the name in the HTTP API. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
