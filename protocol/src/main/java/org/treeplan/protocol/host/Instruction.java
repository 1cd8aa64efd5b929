package org.treeplan.protocol.host;

import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.member.Selection;

/**
 * The plan that an agent should follow.
 *
 * @param plan one of the latest candidates, as stored; without any, the counted plan
 * @param countedAs how the known round counts the agent, which may be at another plan
 * @param deviationEndSlot the slot after the day's last frozen one in which the round counts
 *     another power than {@code plan} has; 0 if there is none
 */
public record Instruction(
    Source source, Selection plan, Selection.Kind countedAs, int deviationEndSlot) {
  /** Creates an instruction without a deviation in frozen slots. */
  public Instruction(Source source, Selection plan, Selection.Kind countedAs) {
    this(source, plan, countedAs, 0);
  }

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

  /** Like {@link #isWaiting}, but also compares the frozen slots from {@code firstSlot} on. */
  public boolean differsFromCountedPlan(int firstSlot) {
    return isWaiting() || deviationEndSlot > Math.max(0, firstSlot);
  }

  /** Returns the kind of {@link #differsFromCountedPlan}. */
  Deviation getDeviation(int firstSlot) {
    if (isWaiting() && countedAs != Selection.Kind.UNRESOLVED) {
      return Deviation.COUNTABLE;
    }
    return differsFromCountedPlan(firstSlot) ? Deviation.UNCOUNTABLE : Deviation.NONE;
  }
}
