package org.treeplan.protocol.run;

import org.treeplan.core.optimize.SearchSettings;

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
  public static final int DEFAULT_CLASSIC_FANOUT = 4;
  public static final int DEFAULT_COHORT_SIZE = 512;
  public static final int DEFAULT_MIN_MOVERS = 32;
  public static final double DEFAULT_CLOSE_FRACTION = 0.75;

  /** The lowest floor that a home can enroll with, so that it refuses every classic run. */
  public static final int MIN_ENROLLED_FLOOR = 2;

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

  /** Returns the tree of plain I-EPOS: one agent per node, which decides after its subtree. */
  public static TreeSettings createClassic(int fanout, long seed) {
    return new TreeSettings(fanout, 1, 1, seed, true, false, 1);
  }

  /** Throws {@link IllegalArgumentException} unless {@code search} can run on this tree. */
  public void requireSupport(SearchSettings search) {
    if (search.isClassic() && (cohortSize != 1 || minMovers != 1 || !subtreeFeedback)) {
      throw new IllegalArgumentException(
          "cohort_size is %s, min_movers is %s and subtree_feedback is %s; classic requires 1, 1 and true"
              .formatted(cohortSize, minMovers, subtreeFeedback));
    }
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
