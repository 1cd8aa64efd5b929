package org.treeplan.protocol.run;

import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.validation.Arguments;
import org.treeplan.protocol.privacy.OpeningPolicy;

/**
 * The shape and timing of a run's tree.
 *
 * @param fanout children per tree node
 * @param cohortSize agents per tree node; a small roster is still split into two cohorts, and those
 *     of a large private run are larger
 * @param minMovers the fewest nonzero deltas in a sum that may be opened
 * @param seed determines cohorts and role holders in a roster of stand-ins, and the noise of the
 *     search
 * @param subtreeFeedback whether members decide after their subtree instead of all in parallel. A
 *     classic run requires it. The private search ignores it, because it doubles an iteration's
 *     latency and saves no iterations (journal/0008-trade-offs.md)
 * @param holderCount mask holders per cohort; 0 for three, or two on up to four stand-in hosts
 * @param closeFraction the share of answers after which a step waits only for a grace period. 1
 *     includes every answer that meets the timeout, but is not the default because stragglers then
 *     slow every iteration; use it for classic runs (journal/0008-trade-offs.md)
 */
public record TreeSettings(
    int fanout,
    int cohortSize,
    int minMovers,
    long seed,
    boolean subtreeFeedback,
    int holderCount,
    double closeFraction) {
  public static final int DEFAULT_FANOUT = 12;
  public static final int DEFAULT_CLASSIC_FANOUT = 4;
  public static final int DEFAULT_COHORT_SIZE = 512;
  public static final int DEFAULT_MIN_MOVERS = 32;
  public static final double DEFAULT_CLOSE_FRACTION = 0.75;

  /** The lowest floor that a home can enroll with, so that it refuses every classic run. */
  public static final int MIN_ENROLLED_FLOOR = 2;

  private static final int MAX_HOLDER_COUNT = 8;

  public TreeSettings {
    Arguments.requirePositive("fanout", fanout);
    Arguments.requirePositive("cohort_size", cohortSize);
    Arguments.requirePositive("min_movers", minMovers);
    if (holderCount != 0) {
      Arguments.requireRange("holder_count", holderCount, 2, MAX_HOLDER_COUNT);
    }
    if (!(closeFraction > 0 && closeFraction <= 1)) {
      throw new IllegalArgumentException(
          "close_fraction is " + closeFraction + ", expected more than 0 and at most 1");
    }
  }

  /** Returns the given shape with the default timing. */
  public static TreeSettings create(int fanout, int cohortSize, int minMovers, long seed) {
    return new TreeSettings(fanout, cohortSize, minMovers, seed, false, 0, DEFAULT_CLOSE_FRACTION);
  }

  /** Returns the tree of plain I-EPOS: one agent per node, which decides after its subtree. */
  public static TreeSettings createClassic(int fanout, long seed) {
    return new TreeSettings(fanout, 1, 1, seed, true, 0, 1);
  }

  /** Throws {@link IllegalArgumentException} unless {@code search} can run on this tree. */
  public void requireSupport(SearchSettings search) {
    if (search.isClassic() && (cohortSize != 1 || minMovers != 1 || !subtreeFeedback)) {
      throw new IllegalArgumentException(
          "cohort_size is %s, min_movers is %s and subtree_feedback is %s; classic requires 1, 1 and true"
              .formatted(cohortSize, minMovers, subtreeFeedback));
    }
  }

  public OpeningPolicy toOpeningPolicy() {
    return new OpeningPolicy(minMovers);
  }
}
