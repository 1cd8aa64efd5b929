package org.treeplan.core.optimize;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The decisions of a collector below the root. Stateless and thread-safe. */
public final class Approver {
  /** The proposals that the root should receive, and the limits for one collector. */
  private static final int ROOT_PROPOSAL_COUNT = 160;

  private static final int MIN_FORWARDED_COUNT = 13;
  private static final int MAX_FORWARDED_COUNT = 48;

  private final SearchSettings settings;

  public Approver(SearchSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns disjoint groups of indexes into {@code deltas}. Each group is summed and goes up as one
   * proposal. Only the root rejects deltas, because only it sees which of them compensate each
   * other. Other collectors merge adjacent deltas, which answer the same prices, if there are too
   * many. In a classic run, every collector returns its best subset as one group.
   *
   * @param deltas in ascending order of cohort
   * @param zones the zone of each delta. No group spans two zones
   * @param rosterShare the share of the roster in this collector's subtree
   */
  public List<int[]> approve(Signal signal, List<long[]> deltas, int[] zones, double rosterShare) {
    if (settings.isClassic()) {
      return splitByZone(
          ExactSubsetSearch.findSubset(settings.objective(), signal.total(), deltas), zones);
    }
    int maxGroupCount =
        Math.max(
            MIN_FORWARDED_COUNT,
            Math.min(MAX_FORWARDED_COUNT, (int) (ROOT_PROPOSAL_COUNT * rosterShare)));
    int groupCount = Math.min(deltas.size(), maxGroupCount);
    return IntStream.range(0, groupCount)
        .mapToObj(
            group ->
                IntStream.range(
                        group * deltas.size() / groupCount,
                        (group + 1) * deltas.size() / groupCount)
                    .toArray())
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
