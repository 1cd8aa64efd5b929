package org.treeplan.migration.frozen.format7;

/** The phases of a run. The first three occur in this order. */
public enum RunPhase {
  JOINING,
  OPTIMIZING,
  FINAL,
  /**
   * Was unfinished in a restored backup, or is a cancelled fresh or conditional run. It has no
   * rounds and never resumes.
   */
  ABANDONED;

  public boolean isActive() {
    return this == JOINING || this == OPTIMIZING;
  }
}
