package org.treeplan.core.optimize;

import java.util.ArrayList;
import java.util.Arrays;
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
      Signal signal, ZoneSignal zone, long[] subtreeDelta, int cohort, long randomSeed) {
    return strategy.createMemberSignal(signal, zone, subtreeDelta, cohort, randomSeed);
  }

  /**
   * Returns disjoint groups of indexes into {@code deltas}. Each group is summed and goes up as one
   * proposal; the root applies all of them. Only the root rejects deltas, because only it sees
   * which of them compensate each other, and it returns one group per approved delta. Other
   * collectors merge adjacent deltas, which answer the same prices, if there are too many. In a
   * classic run, every collector returns its best subset as one group.
   *
   * @param deltas in ascending order of cohort
   * @param zones the zone of each delta. No group spans two zones
   * @param rosterShare the share of the roster in this collector's subtree; 1 at the root
   */
  public List<int[]> approve(
      Signal signal, GridPenalty penalty, List<long[]> deltas, int[] zones, double rosterShare) {
    return strategy.approve(signal, penalty, deltas, zones, rosterShare).stream()
        .flatMap(group -> splitByZone(group, zones).stream())
        .toList();
  }

  /** Splits ascending {@code indexes} into {@code zones} into one group per zone. */
  public static List<int[]> splitByZone(int[] indexes, int[] zones) {
    List<int[]> groups = new ArrayList<>();
    for (int start = 0, end = 1; end <= indexes.length; end++) {
      if (end == indexes.length || zones[indexes[end]] != zones[indexes[start]]) {
        groups.add(Arrays.copyOfRange(indexes, start, end));
        start = end;
      }
    }
    return groups;
  }
}
