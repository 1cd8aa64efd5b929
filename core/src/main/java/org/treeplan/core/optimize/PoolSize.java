package org.treeplan.core.optimize;

/**
 * The movers that an opened sum should have. Step matching recovers far fewer changes from larger
 * sums, but a small population has few movers (journal/0263-pool-size-per-population.md).
 */
public final class PoolSize {
  private static final int MAX_FACTOR = 12;
  private static final int AGENTS_PER_FACTOR = 500;

  /**
   * The first iterations need more proposals to descend quickly, and are too few to expose much.
   */
  private static final int MAX_INITIAL_FACTOR = 9;

  private static final int INITIAL_OPENING_COUNT = 12;

  private PoolSize() {}

  /** Returns the size for a population of {@code agentCount} agents. */
  public static long computeMoverCount(int minMovers, int agentCount) {
    return (long) minMovers * Math.max(1, Math.min(MAX_FACTOR, agentCount / AGENTS_PER_FACTOR));
  }

  /**
   * Returns the size after {@code openingCount} iterations have opened sums of the same cohorts.
   */
  public static long computeMoverCount(int minMovers, int agentCount, int openingCount) {
    int maxFactor = openingCount < INITIAL_OPENING_COUNT ? MAX_INITIAL_FACTOR : MAX_FACTOR;
    return Math.min(computeMoverCount(minMovers, agentCount), (long) minMovers * maxFactor);
  }
}
