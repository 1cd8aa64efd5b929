package org.treeplan.migration.frozen.format7;

import org.treeplan.core.validation.Arguments;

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

  public static final int DEFAULT_MIN_MOVERS = 32;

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
