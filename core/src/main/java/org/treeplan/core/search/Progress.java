package org.treeplan.core.search;

import org.treeplan.core.optimize.ApproximateCost;

/**
 * What the search has reached. Costs are in the unit of the exact global cost. Immutable.
 *
 * @param iterationCount since the start or the last resumption
 * @param totalIterationCount since the start
 * @param best the lowest cost that could be committed since the homes last changed
 * @param lowerBound an estimate, because it counts late replies and takes absent homes as fixed
 * @param regret of the last iteration
 * @param cycleEnd the value of {@code best} when the last refinement ended
 * @param cycleEndGap the gap at that time
 * @param cycleCount the refinements that have met the limits since the homes last changed
 */
record Progress(
    int iterationCount,
    int totalIterationCount,
    ApproximateCost initial,
    ApproximateCost best,
    double lowerBound,
    double regret,
    ApproximateCost cycleEnd,
    double cycleEndGap,
    int cycleCount) {
  private static final ApproximateCost WORST =
      new ApproximateCost(Long.MAX_VALUE, Long.MAX_VALUE, Double.MAX_VALUE);

  static Progress create(ApproximateCost initial) {
    return new Progress(0, 0, initial, initial, -Double.MAX_VALUE, 0, WORST, 0, 0);
  }

  double computeGap() {
    return Math.max(0, best.value() - lowerBound);
  }

  double computeSaving() {
    return Math.max(0, initial.value() - best.value());
  }

  /** Returns whether {@code cost} is at most {@code share} of what the search could save. */
  boolean isWithinShare(double cost, double share) {
    return lowerBound > -Double.MAX_VALUE && cost <= share * (computeSaving() + computeGap());
  }

  Progress addIteration(ApproximateCost newBest, double newLowerBound, double newRegret) {
    return new Progress(
        iterationCount + 1,
        totalIterationCount + 1,
        initial,
        newBest,
        newLowerBound,
        newRegret,
        cycleEnd,
        cycleEndGap,
        cycleCount);
  }

  Progress withIterationCount(int newIterationCount) {
    return new Progress(
        newIterationCount,
        totalIterationCount,
        initial,
        best,
        lowerBound,
        regret,
        cycleEnd,
        cycleEndGap,
        cycleCount);
  }

  Progress endCycle() {
    return new Progress(
        iterationCount,
        totalIterationCount,
        initial,
        best,
        lowerBound,
        regret,
        best,
        computeGap(),
        cycleCount + (best.meetsLimits() ? 1 : 0));
  }

  /** Forgets what held only for the earlier homes. */
  Progress restartAt(int newIterationCount, ApproximateCost newBest) {
    return new Progress(
        newIterationCount,
        totalIterationCount,
        initial,
        newBest,
        -Double.MAX_VALUE,
        regret,
        WORST,
        cycleEndGap,
        0);
  }
}
