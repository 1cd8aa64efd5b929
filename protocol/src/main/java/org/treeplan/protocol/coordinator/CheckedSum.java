package org.treeplan.protocol.coordinator;

import java.util.List;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.privacy.SumSize;

/**
 * A cohort's masked sum whose every reply has been verified.
 *
 * @param countMasks per holder, the evidence for {@code size}
 * @param longPlanCount the replies that may change the lookahead
 */
record CheckedSum(
    CohortSum sum, List<Party> holders, long[] countMasks, SumSize size, int longPlanCount) {
  static SumSize sumSizes(List<CheckedSum> cohorts) {
    return cohorts.stream().map(CheckedSum::size).reduce(SumSize.EMPTY, SumSize::add);
  }
}
