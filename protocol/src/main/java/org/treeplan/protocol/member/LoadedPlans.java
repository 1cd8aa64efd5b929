package org.treeplan.protocol.member;

import java.util.Arrays;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.LinearChecksum;

/**
 * A plan set with what its member derives from it once.
 *
 * @param plans the candidates of {@code source}
 * @param checksums per plan. Tokens take them from here and not from the delta, so a delta that is
 *     computed wrongly does not match its token
 */
record LoadedPlans(
    HorizonPlans source, PlanSet plans, long digest, long[] checksums, Candidates candidates) {
  /**
   * Loads {@code stored} for a home that follows its default plan. {@code isResting} affects only
   * the choice: sums, checksums and the digest keep the submitted local costs.
   */
  static LoadedPlans load(
      PlanSet stored,
      SelectionKey key,
      RunRequest request,
      int[] inheritedWatts,
      boolean isResting) {
    HorizonPlans source = new HorizonPlans(stored, request);
    PlanSet plans = source.createCandidates();
    long[] checksums = new long[plans.getPlanCount()];
    long[] aggregate = new long[Aggregate.getWidth(plans.getSlotCount())];
    for (int index = 0; index < checksums.length; index++) {
      Arrays.fill(aggregate, 0);
      plans.addTo(aggregate, index, 1);
      checksums[index] = LinearChecksum.compute(aggregate);
    }
    return new LoadedPlans(
        source,
        plans,
        key.computeDigest(stored),
        checksums,
        new Candidates(
            isResting ? Burden.createRestingPlans(plans) : plans,
            source.findAgreeingPlans(stored.getWatts(stored.getDefaultIndex())),
            request.search(),
            inheritedWatts));
  }

  /** Returns these plans with the candidates at {@code indexes}. */
  LoadedPlans withCandidates(int[] indexes) {
    return candidates.hasIndexes(indexes)
        ? this
        : new LoadedPlans(source, plans, digest, checksums, candidates.withIndexes(indexes));
  }
}
