package org.treeplan.protocol.member;

/**
 * A counted plan with the candidate that it came from.
 *
 * @param uncountedWatts the candidate's values from {@link CountedPlan#ownSlotCount} on
 */
public record ResolvedPlan(CountedPlan counted, int planIndex, int[] uncountedWatts) {}
