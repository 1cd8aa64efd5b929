package org.treeplan.protocol.run;

/** The phases of a run, in the only order in which they occur. */
public enum RunPhase {
  JOINING,
  OPTIMIZING,
  FINAL
}
