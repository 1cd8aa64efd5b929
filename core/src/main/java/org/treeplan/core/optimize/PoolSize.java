package org.treeplan.core.optimize;

/**
 * The movers that an opened sum of a population should have. Step matching recovers far fewer
 * changes from larger sums (journal/0263-pool-size-per-population.md).
 */
public record PoolSize(int minMovers, int agentCount, int cohortCount) {
  private static final int MAX_FACTOR = 12;
  private static final int AGENTS_PER_FACTOR = 500;

  /**
   * The first iterations need more proposals to descend quickly, and are too few to expose much.
   */
  private static final int MAX_INITIAL_FACTOR = 9;

  private static final int INITIAL_OPENING_COUNT = 12;

  /**
   * Returns the size after {@code openingCount} iterations have opened sums of the same cohorts.
   */
  public long computeMoverCount(int openingCount) {
    int maxFactor = openingCount < INITIAL_OPENING_COUNT ? MAX_INITIAL_FACTOR : MAX_FACTOR;
    return Math.min(computeFinalMoverCount(), (long) minMovers * maxFactor);
  }

  /** A pool that exceeds the search's mover target would leave the root a single proposal. */
  long computeFinalMoverCount() {
    int suppliedFactor =
        Math.max(CyclePolicy.MIN_POOLED_COHORTS, (int) (CyclePolicy.MOVER_SHARE * cohortCount));
    int factor = Math.min(agentCount / AGENTS_PER_FACTOR, suppliedFactor);
    return (long) minMovers * Math.max(1, Math.min(MAX_FACTOR, factor));
  }
}
