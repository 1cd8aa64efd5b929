package org.treeplan.protocol.member;

import java.util.Arrays;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.token.LinearChecksum;

/**
 * A plan set with what its member derives from it once.
 *
 * @param checksums per plan. Tokens take them from here and not from the delta, so a delta that is
 *     computed wrongly does not match its token
 */
record LoadedPlans(PlanSet plans, long digest, long[] checksums, PlanChooser chooser) {
  static LoadedPlans load(PlanSet plans, SelectionKey key, SearchSettings search) {
    long[] checksums = new long[plans.getPlanCount()];
    long[] aggregate = new long[Aggregate.getWidth(plans.getSlotCount())];
    for (int index = 0; index < checksums.length; index++) {
      Arrays.fill(aggregate, 0);
      plans.addTo(aggregate, index, 1);
      checksums[index] = LinearChecksum.compute(aggregate);
    }
    return new LoadedPlans(
        plans, key.computeDigest(plans), checksums, new PlanChooser(plans, search));
  }
}
