package org.treeplan.protocol.member;

import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;

/**
 * The values at which a total counts a home, and which its token names.
 *
 * @param watts one per slot of the horizon
 * @param localCost in millionths
 * @param isMoved whether the plan was not the default plan of its submission
 * @param ownSlotCount the slots from this index on are not submitted values, but extend them
 * @param joinFreeze the slots that were frozen when the home left its standard profile. They still
 *     count that profile, and are 0 in {@code watts}
 */
public record CountedPlan(
    int[] watts, long localCost, boolean isMoved, int ownSlotCount, Freeze joinFreeze) {
  /** Adds {@code sign} (1 or -1) times this plan to the aggregate at the start of {@code words}. */
  public void addTo(long[] words, int sign) {
    Aggregate.addPlan(words, watts, localCost, isMoved, sign);
  }

  /** Returns the {@link Aggregate} of this plan alone. */
  public long[] toAggregate() {
    long[] aggregate = new long[Aggregate.getWidth(watts.length)];
    addTo(aggregate, 1);
    return aggregate;
  }
}
