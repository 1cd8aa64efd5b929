package org.treeplan.protocol.host;

import org.treeplan.protocol.member.Selection;

/**
 * The plan that an agent should follow.
 *
 * @param isJoined whether the known round counts the agent at a plan, which may be another one
 */
public record Instruction(Source source, Selection plan, boolean isJoined) {
  /** Where the plan comes from. */
  public enum Source {
    /** The run counts the agent at it. */
    SELECTION,
    /** The agent's own response to the run's prices. It is not part of the run's total. */
    RECOMMENDATION,
    /** The agent knows no prices, or has only one plan. */
    DEFAULT
  }
}
