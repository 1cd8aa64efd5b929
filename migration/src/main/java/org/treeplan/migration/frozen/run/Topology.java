package org.treeplan.migration.frozen.run;

import org.treeplan.protocol.runtime.RefusedException;

/**
 * One draw of a run's cohorts and role candidates, which every party derives from the placement
 * seed. Agents are named by roster index. Immutable.
 */
public final class Topology {

  /** Throws {@link RefusedException} if a zone of {@code size} agents is too small. */
  public static int computeCohortCount(int size, TreeSettings settings) {
    int cohortCount = Math.max(2, size / settings.cohortSize());
    if (size / cohortCount < settings.minMovers()) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "min_movers is %s, which needs at least %s agents and a cohort_size of at least min_movers; there are %s agents and cohort_size is %s"
              .formatted(
                  settings.minMovers(), 2L * settings.minMovers(), size, settings.cohortSize()));
    }
    return cohortCount;
  }
}
