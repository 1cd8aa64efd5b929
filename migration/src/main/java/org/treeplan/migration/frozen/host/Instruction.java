package org.treeplan.migration.frozen.host;

/**
 * The plan that an agent should follow.
 *
 * @param countedAs how the known round counts the agent, which may be at another plan
 * @param versionMillis the earliest opening time of a run that may use the plan's version; 0 if the
 *     plan is of no current version
 */
public record Instruction(
    Source source, Selection plan, Selection.Kind countedAs, long versionMillis) {
  /** Where the plan comes from. */
  public enum Source {
    /** The committed token names it. */
    SELECTION,
    /** The agent can no longer follow the plan that its token names. This one shifts most alike. */
    NEAREST,
    /** The agent has no committed plan. This is its own response to the run's prices. */
    RECOMMENDATION,
    /** The agent knows no prices, or has only one plan. */
    DEFAULT
  }
}
