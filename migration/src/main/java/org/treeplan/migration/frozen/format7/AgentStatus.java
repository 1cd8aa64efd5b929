package org.treeplan.migration.frozen.format7;

/** An agent's part in a run, as the operator sees it. */
public enum AgentStatus {
  SELECTED,
  OFFLINE,
  WAITING,
  NO_PLANS,
  FAULTY,
  INCOMPATIBLE;
}
