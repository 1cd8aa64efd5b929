package org.treeplan.core.search;

import java.util.Optional;
import java.util.OptionalDouble;
import org.treeplan.core.cost.Objective;

/**
 * Decides when and why a search ends, and owns the budget of polls. A gap is a share of the cost
 * that the search could save.
 */
record StopPolicy(SearchProblem problem) {
  /** A descent ends at this gap. Above it, the result comes before the budget of polls. */
  static final double GOOD_GAP = 0.012;

  private static final int DAILY_POLL_COUNT = 120;

  /** A search that ends a cycle at a smaller gap is optimal. */
  static final double OPTIMAL_GAP = 0.0015;

  /** Below this gap, another refinement would gain too little for its polls. */
  static final double FINAL_GAP = 0.005;

  private static final double LARGE_FINAL_GAP = 0.01;

  /** An amendment with this share of its peak above its start and its bound is refined again. */
  private static final double MAX_AMENDMENT_EXCESS = 0.02;

  /** That applies below this many times {@code min_movers} homes, where most have moved anyway. */
  private static final int MIN_AMENDMENT_POOL_COUNT = 10;

  /** Nobody notices a smaller change of the gap, nor this excess of the peak over its bound. */
  private static final double NEGLIGIBLE_SHARE = 0.001;

  /** A cycle that closes less of its gap has stalled. */
  private static final double MIN_CLOSED_SHARE = 0.2;

  /** The gaps at the ends of two cycles differ by up to this factor by chance. */
  private static final double GAP_VARIATION = 1.3;

  /**
   * Half of the day's polls are available at once, and the rest accrue with {@code elapsedShare}.
   */
  static boolean isWithinPollBudget(Progress progress, double elapsedShare) {
    return progress.totalIterationCount() < DAILY_POLL_COUNT * (1 + elapsedShare) / 2;
  }

  /** Returns why the search needs no further cycle. */
  Optional<StopReason> selectReason(
      Progress progress, boolean isCycleEnd, boolean provesAllViolations) {
    if (!progress.best().meetsLimits()) {
      return Optional.of(StopReason.LIMIT_INFEASIBLE).filter(unused -> provesAllViolations);
    }
    if (isOptimal(progress)) {
      return Optional.of(StopReason.OPTIMAL);
    }
    if (isAmendmentDone(progress)
        || (isCycleEnd
            && (problem.isAmendment()
                ? progress.cycleCount() > 0 || !hasCostlyAmendment(progress)
                : isStalled(progress)))) {
      return Optional.of(StopReason.STALLED);
    }
    boolean isOverBudget =
        !isWithinPollBudget(progress, 1) && progress.isWithinShare(progress.computeGap(), GOOD_GAP);
    return Optional.of(StopReason.BUDGET).filter(unused -> isOverBudget);
  }

  /** The regrets say nothing about the weighted local terms, unless each home minimizes its own. */
  boolean isOptimal(Progress progress) {
    Objective objective = problem.getObjective();
    if (!objective.weights().isZero() && !problem.isSeparable()) {
      return false;
    }
    OptionalDouble minimum =
        objective.getCostFunction().findNonconvexMinimum(objective.curve().length);
    double gap =
        minimum.isPresent()
            ? progress.best().value() - minimum.getAsDouble()
            : progress.computeGap();
    return progress.isWithinShare(gap, OPTIMAL_GAP)
        || (objective.getCostFunction().isPeak()
            && gap <= NEGLIGIBLE_SHARE * Math.abs(progress.best().value()));
  }

  /** Further moves would only improve on a cost that the operator had accepted. */
  boolean isAmendmentDone(Progress progress) {
    return problem.isAmendment()
        && progress.best().meetsLimits()
        && (isOptimal(progress)
            || (!progress.initial().meetsLimits()
                && progress.best().value() <= progress.initial().value()));
  }

  /** Returns whether an amendment has raised the peak so far that it should move more homes. */
  boolean hasCostlyAmendment(Progress progress) {
    double toleranceWatts = MAX_AMENDMENT_EXCESS * Math.abs(progress.best().value());
    return problem.getCostFunction().isPeak()
        && problem.countAgents() < MIN_AMENDMENT_POOL_COUNT * problem.findHighestMinMovers()
        && progress.best().value() - Math.max(progress.initial().value(), progress.lowerBound())
            > toleranceWatts;
  }

  /** Returns whether the gap is noticeably above that at the end of the last cycle. */
  boolean hasGapGrown(Progress progress) {
    return hasGapGrownBy(progress, NEGLIGIBLE_SHARE);
  }

  boolean hasGapGrownBy(Progress progress, double share) {
    double growth = progress.computeGap() - GAP_VARIATION * progress.cycleEndGap();
    return !progress.isWithinShare(growth, share) && !isAmendmentDone(progress);
  }

  /** The first cycle after a resumption has only to restore the earlier gap. */
  private boolean isStalled(Progress progress) {
    if (progress.isWithinShare(
        progress.computeGap(), problem.hasLargeRoster() ? LARGE_FINAL_GAP : FINAL_GAP)) {
      return true;
    }
    if (progress.cycleCount() == 0) {
      return progress.cycleEndGap() > 0 && !hasGapGrown(progress);
    }
    return progress.cycleEnd().meetsLimits()
        && progress.cycleEnd().value() - progress.best().value()
            < MIN_CLOSED_SHARE * progress.cycleEndGap();
  }
}
