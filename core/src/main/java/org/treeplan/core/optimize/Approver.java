package org.treeplan.core.optimize;

import java.util.List;

/** The decisions of a collector. Stateless and thread-safe. */
public final class Approver {
  private final SearchStrategy strategy;

  public Approver(SearchSettings settings) {
    strategy = SearchStrategy.create(settings);
  }

  /** Returns {@code signal} without what only collectors need, so that members can be sent it. */
  public Signal createPublicSignal(Signal signal) {
    return strategy.createPublicSignal(signal);
  }

  /**
   * Returns the signal for one cohort's members. Cohorts get different prices, so that the root has
   * different proposals to combine.
   *
   * @param subtreeDelta the approved change of the cohort's subtree; zeros if it is not awaited
   * @param randomSeed differs between iterations
   */
  public MemberSignal createMemberSignal(
      Signal signal, long[] subtreeDelta, int cohort, long randomSeed) {
    return strategy.createMemberSignal(signal, subtreeDelta, cohort, randomSeed);
  }

  /**
   * Returns disjoint groups of indexes into {@code deltas}. Each group is summed and goes up as one
   * proposal; the root applies all of them. Only the root rejects deltas, because only it sees
   * which of them compensate each other, and it returns one group per approved delta. Other
   * collectors merge adjacent deltas, which answer the same prices, if there are too many. In a
   * classic run, every collector returns its best subset as one group.
   *
   * @param deltas in ascending order of cohort
   * @param rosterShare the share of the roster in this collector's subtree; 1 at the root
   */
  public List<int[]> approve(Signal signal, List<long[]> deltas, double rosterShare) {
    return strategy.approve(signal, deltas, rosterShare);
  }
}
