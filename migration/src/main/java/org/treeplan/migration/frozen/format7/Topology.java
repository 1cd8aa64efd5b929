package org.treeplan.migration.frozen.format7;

import org.treeplan.protocol.runtime.RefusedException;

/**
 * One draw of a run's cohorts and role candidates, which every party derives from the placement
 * seed. Agents are named by roster index. Immutable.
 */
public final class Topology {

  /**
   * The cohorts of a private run grow rather than exceed this number, because the leader reads one
   * partial sum per cohort and gateway (journal/1540-leader-per-home-work.md).
   */
  private static final int TARGET_COHORT_COUNT = 512;

  /** Throws {@link RefusedException} if a zone of {@code size} agents is too small. */
  public static int computeCohortCount(int size, TreeSettings settings) {
    return computeCohortCount(size, 2, settings.minMovers(), size, settings);
  }

  static int computeCohortCount(
      int size, int minCohortCount, int minMovers, int rosterSize, TreeSettings settings) {
    int minCohortSize =
        settings.toOpeningPolicy().isPrivate() ? rosterSize / TARGET_COHORT_COUNT : 0;
    // A small zone can have a higher min_movers than the tree.
    int cohortSize =
        Math.max(settings.cohortSize(), minMovers > settings.minMovers() ? minMovers : 0);
    int cohortCount = Math.max(minCohortCount, size / Math.max(minCohortSize, cohortSize));
    if (size / cohortCount < minMovers) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "min_movers is %s, which needs at least %s agents and a cohort_size of at least min_movers; there are %s agents and cohort_size is %s"
              .formatted(minMovers, 2L * minMovers, size, settings.cohortSize()));
    }
    return cohortCount;
  }
}
