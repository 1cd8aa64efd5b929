package org.treeplan.core.search;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;

/**
 * What the root knows at the end of an iteration.
 *
 * @param zoneTotals the working total of each zone after approval
 * @param proposals all that were offered at the root
 * @param moverCount the movers of all replies, opened or not
 * @param statistics summed over {@code replyCount} members, approved or not
 * @param activeAgentCount the connected agents that can move
 * @param optOutCount those of them that offer only their default plans, and so count as fixed
 * @param waitingCount the connected agents that do not follow their counted plans
 * @param hasLateReplies whether a reply has answered an earlier signal
 */
public record IterationOutcome(
    List<long[]> zoneTotals,
    List<Proposal> proposals,
    int replyCount,
    int moverCount,
    long[] statistics,
    int activeAgentCount,
    int optOutCount,
    int waitingCount,
    boolean hasLateReplies) {
  /**
   * The summed change of {@code moverCount} homes of one zone, as an {@link Aggregate}.
   *
   * @param cohorts whose replies it sums
   */
  public record Proposal(int zone, long[] delta, int moverCount, BitSet cohorts) {}

  /** Returns whether every active agent has answered this iteration's signal. */
  boolean isComplete() {
    return !hasLateReplies && replyCount >= activeAgentCount;
  }

  /** Returns the members whose regrets cover all their plans. */
  int countCoveredAgents() {
    return Math.max(0, replyCount - optOutCount);
  }

  /** Returns the share of the polled agents that have replied. */
  double computeAttendance(double polledShare) {
    return Math.min(1, replyCount / Math.max(polledShare * activeAgentCount, 1));
  }

  /** Returns the active agents' share of those that can move now or after an update. */
  double computeActiveShare() {
    return (activeAgentCount + 1.0) / (activeAgentCount + 1.0 + waitingCount - optOutCount);
  }

  /**
   * Returns the outcome of this poll and of {@code retry}, which has sent the same signal to the
   * missed cohorts. The statistics stay those of this poll.
   */
  IterationOutcome addRetry(IterationOutcome retry) {
    return new IterationOutcome(
        retry.zoneTotals,
        Stream.concat(proposals.stream(), retry.proposals.stream()).toList(),
        replyCount + retry.replyCount,
        moverCount + retry.moverCount,
        statistics,
        retry.activeAgentCount,
        retry.optOutCount,
        retry.waitingCount,
        hasLateReplies || retry.hasLateReplies);
  }

  /** Returns the {@code proposals} of each zone that has any, in ascending order of zone. */
  static Collection<List<Proposal>> groupByZone(List<Proposal> proposals) {
    return proposals.stream()
        .collect(Collectors.groupingBy(Proposal::zone, TreeMap::new, Collectors.toList()))
        .values();
  }
}
