package org.treeplan.protocol.host;

import org.treeplan.protocol.member.Selection;

/**
 * The plan that an agent should follow.
 *
 * @param plan one of the latest candidates, as stored; without any, the counted plan
 * @param countedAs how the known round counts the agent, which may be at another plan
 */
public record Instruction(Source source, Selection plan, Selection.Kind countedAs) {
  /** Where the plan comes from. */
  public enum Source {
    /** It has the counted power in all slots that are not frozen. */
    SELECTION,
    /** The agent has revised its plans, and follows a cheap one near its counted plan. */
    NEAREST,
    /** The agent has no counted plan. This is its own response to the run's prices. */
    RECOMMENDATION,
    /** The agent knows no prices, has opted out or has only one plan. */
    DEFAULT
  }

  /** Returns whether the round counts the agent at another power. */
  public boolean isWaiting() {
    return source != Source.SELECTION;
  }
}
