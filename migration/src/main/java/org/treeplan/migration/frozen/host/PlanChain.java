package org.treeplan.migration.frozen.host;

import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * A plan set and its <em>reference</em>: the load that is its anchor, and from which its shifts are
 * measured. Without a {@code parent}, that is the default plan. Otherwise the default plan already
 * includes a shift of that earlier set, and the reference excludes it.
 *
 * @param parentIndex the parent's candidate whose shift the default plan includes, or {@link
 *     #SAME_REFERENCE}. If the parent is the set itself, the candidate that is the reference
 */
record PlanChain(PlanSet plans, Optional<PlanChain> parent, int parentIndex) {
  static final int SAME_REFERENCE = -1;

  /** The plan sets that one digest can identify; see {@link PlanDigests}. */
  static final int MAX_LENGTH = 4;

  static PlanChain of(PlanSet plans) {
    return new PlanChain(plans, Optional.empty(), SAME_REFERENCE);
  }

  boolean hasOwnReference() {
    return parentIndex != SAME_REFERENCE
        && getLength() == 2
        && parent.orElseThrow().plans.hasSameContent(plans);
  }

  int getLength() {
    return 1 + parent.map(PlanChain::getLength).orElse(0);
  }

  /** Returns the reference in the slots of the stored plans. The caller must not modify it. */
  int[] computeReferenceWatts() {
    int[] defaultWatts = plans.getWatts(plans.getDefaultIndex());
    if (parent.isEmpty()) {
      return defaultWatts;
    } else if (hasOwnReference()) {
      return plans.getWatts(parentIndex);
    }
    int[] parentWatts = parent.get().computeReferenceWatts();
    int[] includedWatts =
        parentIndex == SAME_REFERENCE ? defaultWatts : parent.get().plans.getWatts(parentIndex);
    int[] watts = defaultWatts.clone();
    for (int slot = 0; slot < Math.min(watts.length, parentWatts.length); slot++) {
      watts[slot] += parentWatts[slot] - includedWatts[slot];
    }
    return watts;
  }
}
