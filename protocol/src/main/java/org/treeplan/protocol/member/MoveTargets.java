package org.treeplan.protocol.member;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.token.Token;

/**
 * The plans among which a member moves: some of its candidates under one splice. A rank is an index
 * into these. Not thread-safe.
 */
final class MoveTargets {
  private final Splice splice;
  private final PlanSet spliced;
  private final int[] indexes;
  private final TokenKey key;
  private final PlanChooser chooser;
  private final int inheritedRank;

  /** By rank, once the member has been counted at that plan or has chosen it. */
  private final @Nullable NamedPlan[] namedPlans;

  /**
   * Selects the {@code plans} at the ascending {@code indexes}.
   *
   * @param inheritedIndex the candidate in the result that the run amends, or a negative value
   */
  MoveTargets(
      RunSlots slots,
      Splice splice,
      PlanSet plans,
      int[] indexes,
      int inheritedIndex,
      boolean isResting,
      TokenKey key) {
    this.splice = splice;
    this.indexes = indexes;
    this.key = key;
    spliced = plans.withWatts(index -> splice.computeWatts(slots, plans.getWatts(index)));
    chooser =
        new PlanChooser(
            (isResting ? Burden.createRestingPlans(spliced) : spliced)
                .selectPlans(indexes, slots.getFreeze().firstSlot()),
            slots.getRequest().search(),
            key.deriveDecisionSeed(Token.computeNonce(slots.getRequest().startAtMillis(), 0)));
    inheritedRank = Math.max(PlanChooser.NO_PLAN, getRank(inheritedIndex));
    namedPlans = new NamedPlan[indexes.length];
  }

  /** Returns a negative value if the candidate at {@code index} is no target. */
  int getRank(int index) {
    return Arrays.binarySearch(indexes, index);
  }

  /** Returns the rank of a plan that {@link #getPlan} has returned, or -1. */
  int findRank(long digest) {
    for (int rank = 0; rank < namedPlans.length; rank++) {
      NamedPlan plan = namedPlans[rank];
      if (plan != null && plan.getDigest() == digest) {
        return rank;
      }
    }
    return -1;
  }

  NamedPlan getPlan(int rank) {
    NamedPlan plan = namedPlans[rank];
    if (plan == null) {
      int index = indexes[rank];
      plan = new NamedPlan(splice.createPlan(spliced, index, spliced.getWatts(index)), key);
      namedPlans[rank] = plan;
    }
    return plan;
  }

  int chooseRank(MemberSignal signal, int workingRank, long seed, long[] statistics) {
    return chooser.choosePlan(signal, workingRank, inheritedRank, seed, statistics);
  }
}
