package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The cohorts that one iteration of a refinement polls, and the movers that they should supply. A
 * term that needs few movers polls few cohorts. Each zone's cohorts take turns, and a sole cohort
 * is polled in its share of the iterations. Not thread-safe.
 */
final class PollPlan {
  /** The mover target is this many deviations above the most movers that cannot be opened. */
  private static final double MOVER_MARGIN = 2.1;

  /** No more of the polled homes are meant to move. */
  private static final double MAX_MOVER_SHARE = 0.5;

  /** A zone is polled whole if its sample would have too few flexible homes for this many pools. */
  private static final double MIN_POOL_COUNT = 2;

  /** The mover share of a zone refers to at most this multiple of its flexible homes. */
  private static final double HOMES_PER_FLEXIBLE_HOME = 2.5;

  /** Spreads the first turns of the zones evenly. */
  private static final double GOLDEN_RATIO = 0.618034;

  private final SearchProblem problem;

  /** The integer part is the zone's cohort with the next turn. */
  private final double[] positions;

  private final double[] polledShares;
  private final int[] poolSizes;
  private final double[] moverTargets;

  PollPlan(SearchProblem problem) {
    this.problem = problem;
    positions = new double[problem.zoneSizes().length];
    Arrays.setAll(positions, zone -> zone * GOLDEN_RATIO % 1);
    polledShares = new double[positions.length];
    poolSizes = new int[positions.length];
    moverTargets = new double[positions.length];
  }

  /** Plans {@code zone}. Both shares are of all its homes, and means over the iterations. */
  void planZone(int zone, double polledShare, double moverShare, int poolSize, int flexibleCount) {
    int minMovers = problem.zoneMinMovers()[zone];
    int cohortCount = problem.zoneCohortCounts()[zone];
    boolean lacksMovers =
        Math.max(polledShare, 1.0 / cohortCount) * flexibleCount < MIN_POOL_COUNT * minMovers;
    polledShares[zone] = polledShare > 0 && cohortCount > 1 && lacksMovers ? 1 : polledShare;
    poolSizes[zone] = poolSize;
    if (!isPolled(zone)) {
      moverTargets[zone] = 0;
      return;
    }
    double flexibleShare =
        Math.min(1, HOMES_PER_FLEXIBLE_HOME * flexibleCount / problem.zoneSizes()[zone]);
    double share = Math.min(MAX_MOVER_SHARE, flexibleShare * moverShare / polledShares[zone]);
    moverTargets[zone] =
        Math.max(
            Math.max(poolSize, minMovers - 1 + MOVER_MARGIN * Math.sqrt(minMovers)),
            share * countPolledHomes(zone));
  }

  boolean isPolled(int zone) {
    return countPolledCohorts(zone) > 0;
  }

  double getMoverTarget(int zone) {
    return moverTargets[zone];
  }

  int getPoolSize(int zone) {
    return poolSizes[zone];
  }

  double estimatePoolCount(int zone) {
    return Math.min(countPolledCohorts(zone), moverTargets[zone] / poolSizes[zone]);
  }

  double countPolledHomes(int zone) {
    return (double) problem.zoneSizes()[zone]
        * countPolledCohorts(zone)
        / problem.zoneCohortCounts()[zone];
  }

  /** Returns exactly 1 if no cohort is skipped. */
  double computePolledShare() {
    double skippedCount = 0;
    for (int zone = 0; zone < positions.length; zone++) {
      skippedCount += problem.zoneSizes()[zone] - countPolledHomes(zone);
    }
    return 1 - skippedCount / problem.countAgents();
  }

  BitSet findSkippedCohorts() {
    BitSet skipped = new BitSet();
    int first = 0;
    for (int zone = 0; zone < positions.length; zone++) {
      int cohortCount = problem.zoneCohortCounts()[zone];
      for (int turn = countPolledCohorts(zone); turn < cohortCount; turn++) {
        skipped.set(first + ((int) positions[zone] + turn) % cohortCount);
      }
      first += cohortCount;
    }
    return skipped;
  }

  void advanceTurns() {
    for (int zone = 0; zone < positions.length; zone++) {
      int cohortCount = problem.zoneCohortCounts()[zone];
      positions[zone] = (positions[zone] + polledShares[zone] * cohortCount) % cohortCount;
    }
  }

  private int countPolledCohorts(int zone) {
    int cohortCount = problem.zoneCohortCounts()[zone];
    return Math.min(cohortCount, (int) (positions[zone] % 1 + polledShares[zone] * cohortCount));
  }
}
