package org.treeplan.protocol.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.validation.Arguments;

/**
 * The shape and timing of a run's tree.
 *
 * @param fanout children per tree node
 * @param cohortSize agents per tree node; a small roster is still split into two cohorts
 * @param minMovers the fewest nonzero deltas in a sum that may be opened
 * @param seed determines cohorts and role holders
 * @param subtreeFeedback whether members decide after their subtree instead of all in parallel,
 *     which lets them react to its change. Off by default because it doubles an iteration's latency
 *     and saves no iterations of the private search; turn it on for classic runs
 *     (journal/0008-trade-offs.md)
 * @param relays whether members reach their collector through relays. Direct collection saves a
 *     tenth of an iteration's latency and up to a fifth of its CPU. It is off by default because a
 *     collector then sends hundreds of KB per iteration; turn it on if every host is a server
 *     (journal/0008-trade-offs.md)
 * @param closeFraction the share of replies at which an early iteration's step closes before its
 *     timeout. 1 includes every reply that meets the timeout, but is not the default because
 *     stragglers then slow every iteration; use it for classic runs (journal/0008-trade-offs.md)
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

  /**
   * Step matching recovers several times fewer homes from sums of this many times {@code minMovers}
   * movers (journal/0071-pool-size.md).
   */
  private static final int PREFERRED_MOVER_FACTOR = 3;

  private static final double COHORTS_PER_FACTOR = 6;

  public TreeSettings {
    Arguments.requirePositive("fanout", fanout);
    Arguments.requirePositive("cohort_size", cohortSize);
    Arguments.requirePositive("min_movers", minMovers);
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

  /**
   * Returns the fewest movers with which a sum is opened instead of pooled upward. A small tree
   * gets a lower threshold, because its root has few proposals to choose from.
   */
  public int computePoolingThreshold(int cohortCount) {
    double factor = Math.min(PREFERRED_MOVER_FACTOR, Math.max(1, cohortCount / COHORTS_PER_FACTOR));
    return minMovers == 1 ? 1 : (int) (factor * minMovers);
  }

  /**
   * Splits masked sums into the groups to open: groups of the preferred size, or else a single one
   * with at least {@code minMoverCount} movers, or else none.
   */
  public <T> List<List<T>> groupPools(
      Collection<T> pools, ToIntFunction<T> moverCounts, int minMoverCount) {
    List<List<T>> groups = new ArrayList<>();
    List<T> remainder = new ArrayList<>();
    int moverCount = 0;
    for (T pool : pools) {
      remainder.add(pool);
      moverCount += moverCounts.applyAsInt(pool);
      if (canOpen(moverCount / PREFERRED_MOVER_FACTOR)) {
        groups.add(remainder);
        remainder = new ArrayList<>();
        moverCount = 0;
      }
    }
    if (!groups.isEmpty()) {
      groups.get(groups.size() - 1).addAll(remainder);
    } else if (moverCount >= minMoverCount) {
      groups.add(remainder);
    }
    return groups;
  }
}
