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

  /** Returns whether no run can count the agent until its host or its settings change. */
  public boolean needsRepair() {
    return this == FAULTY || this == INCOMPATIBLE;
  }

  /** Returns the name in the HTTP API. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
