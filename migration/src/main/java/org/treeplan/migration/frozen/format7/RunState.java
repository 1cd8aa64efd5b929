package org.treeplan.migration.frozen.format7;

/**
 * The states of a run at the ledger. Users see only their {@link RunPhase}.
 *
 * <pre>
 * JOINING or INHERITING -> OPTIMIZING -> CLOSED -> FINAL
 * any of the first four -> ABANDONED
 * </pre>
 */
public enum RunState {
  /** Counts every agent at its standard profile, and has no round. */
  JOINING,
  /** Continues the result of an earlier run, and has no round of its own. */
  INHERITING,
  OPTIMIZING,
  /** The latest round is the last one, and the hosts back it up. */
  CLOSED,
  FINAL,
  ABANDONED;

  /** Each round repeats OPTIMIZING, and a repeated command may repeat CLOSED. */
  public boolean canTransitionTo(RunState next) {
    return switch (next) {
      case JOINING, INHERITING -> false;
      case OPTIMIZING -> this == JOINING || this == INHERITING || this == OPTIMIZING;
      case CLOSED -> this == OPTIMIZING || this == CLOSED;
      case FINAL -> this == CLOSED;
      case ABANDONED -> getPhase().isActive();
    };
  }

  public RunPhase getPhase() {
    return switch (this) {
      case JOINING, INHERITING -> RunPhase.JOINING;
      case OPTIMIZING, CLOSED -> RunPhase.OPTIMIZING;
      case FINAL -> RunPhase.FINAL;
      case ABANDONED -> RunPhase.ABANDONED;
    };
  }
}
