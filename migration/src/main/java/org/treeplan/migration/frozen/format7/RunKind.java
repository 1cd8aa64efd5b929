package org.treeplan.migration.frozen.format7;

/** What a run computes. The root, the ledger and the hosts ask it for the rules that differ. */
public enum RunKind {
  /** Selects a plan for each home. Amendments, dry runs and conditional runs are of this kind. */
  PLANNING,

  /** Sums the homes' metered loads after a delivery day. */
  DELIVERY;

  /**
   * Returns whether members move to lower the cost. Without a search, the updates are all that a
   * run does, and each updated total is a round at any cost.
   */
  public boolean hasSearch() {
    return this == PLANNING;
  }

  /**
   * Returns whether the tokens name plans. Only then can a run become a date's result, and do hosts
   * store its selections and back them up.
   */
  public boolean selectsPlans() {
    return this == PLANNING;
  }
}
