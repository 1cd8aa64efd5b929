package org.treeplan.core.optimize;

/** How long a search continues once it is nearly optimal. */
public enum Effort {
  /** For a run that is finalized at convergence, so that somebody waits for every iteration. */
  QUICK,
  /** For a run that is finalized at its cutoff. */
  THOROUGH,
  /** For an amendment. It has no cooling cycles, which would move most homes. */
  INCREMENTAL
}
