package org.treeplan.protocol.run;

/**
 * The shape and timing of a run's tree.
 *
 * @param fanout children per tree node
 * @param cohortSize agents per tree node; a small roster is still split into two cohorts
 * @param minMovers the fewest nonzero deltas in a sum that may be opened
 * @param seed determines cohorts and role holders
 * @param subtreeFeedback whether members decide after their subtree instead of all in parallel
 * @param relays whether members reach their collector through relays instead of directly
 * @param closeFraction the share of replies at which a step closes before its timeout
 */
public record TreeSettings(
    int fanout,
    int cohortSize,
    int minMovers,
    long seed,
    boolean subtreeFeedback,
    boolean relays,
    double closeFraction) {
  public static final int DEFAULT_FANOUT = 12;
  public static final int DEFAULT_COHORT_SIZE = 512;
  public static final int DEFAULT_MIN_MOVERS = 32;
  public static final double DEFAULT_CLOSE_FRACTION = 0.75;

  public TreeSettings {
    requirePositive("fanout", fanout);
    requirePositive("cohort_size", cohortSize);
    requirePositive("min_movers", minMovers);
    if (!(closeFraction > 0 && closeFraction <= 1)) {
      throw new IllegalArgumentException(
          "close_fraction is " + closeFraction + ", expected more than 0 and at most 1");
    }
  }

  /** Returns the given shape with the default timing. */
  public static TreeSettings create(int fanout, int cohortSize, int minMovers, long seed) {
    return new TreeSettings(
        fanout, cohortSize, minMovers, seed, false, true, DEFAULT_CLOSE_FRACTION);
  }

  /** Returns whether a sum of {@code addendCount} private values may be opened. */
  public boolean canOpen(int addendCount) {
    return addendCount >= minMovers;
  }

  private static void requirePositive(String name, int value) {
    if (value < 1) {
      throw new IllegalArgumentException(name + " is " + value + ", expected at least 1");
    }
  }
}
