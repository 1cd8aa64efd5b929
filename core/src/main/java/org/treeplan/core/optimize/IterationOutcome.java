package org.treeplan.core.optimize;

import java.util.List;
import org.treeplan.core.plan.Aggregate;

/**
 * What the root knows at the end of an iteration.
 *
 * @param zoneTotals the working total of each zone after approval
 * @param proposals the deltas that were offered at the root
 * @param approvedCount the number of proposals that the root applied
 * @param statistics summed over {@code replyCount} members, approved or not
 * @param activeAgentCount the agents that have joined the run
 */
public record IterationOutcome(
    List<long[]> zoneTotals,
    List<long[]> proposals,
    int[] proposalZones,
    int approvedCount,
    int replyCount,
    int moverCount,
    long[] statistics,
    int activeAgentCount) {
  /** Returns the working total of all zones. */
  public long[] total() {
    return Aggregate.sum(zoneTotals);
  }

  /**
   * Returns about the share of approved proposals minus {@code targetShare}; 0 without proposals.
   */
  double computeApprovalExcess(double targetShare) {
    return (approvedCount - targetShare * proposals.size()) / (proposals.size() + 1);
  }

  /** Returns the sum of the rejected proposals, given the total before approval. */
  double[] sumRejectedWatts(long[] previousTotal) {
    double[] watts = Vectors.convertWatts(previousTotal);
    proposals.forEach(proposal -> Vectors.addScaled(watts, 1, Vectors.convertWatts(proposal)));
    Vectors.addScaled(watts, -1, Vectors.convertWatts(total()));
    return watts;
  }

  double computeAttendance() {
    return (double) replyCount / Math.max(activeAgentCount, 1);
  }
}
