package org.treeplan.core.optimize;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;

/** Tracks the iteration count, best cost and best certificate since the last resumption. */
final class Progress {
  /** A search may stop at this proven gap. */
  static final double FINAL_GAP = 0.004;

  /** The share of the joined agents that a certificate must cover to stop the search. */
  private static final double MIN_COVERAGE = 0.95;

  /** A certificate is discarded if it covers less than this share of the best coverage so far. */
  private static final double MIN_RELATIVE_COVERAGE = 0.98;

  private static final double MIN_RELATIVE_IMPROVEMENT = 1e-9;

  /**
   * @param comfortIteration of an {@link AnnealingPolicy}; 0 before its comfort phase
   * @param localCostPrice of an {@link AnnealingPolicy}
   */
  record State(
      int iteration,
      int stallCount,
      double bestCost,
      int comfortIteration,
      Optional<Certificate> certificate,
      int maxCoveredCount,
      double localCostPrice,
      double initialCost,
      boolean converged,
      long bestViolationWatts) {}

  private final ApproximateCost objective;
  private final Grid grid;
  private final double initialCost;
  private double committedCost;
  private int iteration;
  private int stallCount;
  private double bestCost;
  private Optional<Certificate> certificate;
  private int maxCoveredCount;
  private double boundWatts = Double.NaN;
  private boolean converged;
  private Deadline deadline = Deadline.NONE;

  /** The violation of the grid's limits, which ranks before {@link #bestCost}. */
  private long bestViolationWatts;

  private long committedViolationWatts;

  Progress(Objective objective, Grid grid, List<long[]> zoneTotals, Optional<State> saved) {
    this.objective = ApproximateCost.of(objective);
    this.grid = grid;
    setCommittedTotals(zoneTotals);
    initialCost = saved.map(State::initialCost).orElse(committedCost);
    iteration = saved.map(State::iteration).orElse(0);
    stallCount = saved.map(State::stallCount).orElse(0);
    bestCost = saved.map(State::bestCost).orElse(Double.MAX_VALUE);
    bestViolationWatts = saved.map(State::bestViolationWatts).orElse(Long.MAX_VALUE);
    certificate = saved.flatMap(State::certificate);
    maxCoveredCount = saved.map(State::maxCoveredCount).orElse(0);
    converged = saved.map(State::converged).orElse(false);
  }

  State getState(int comfortIteration, double localCostPrice) {
    return new State(
        iteration,
        stallCount,
        bestCost,
        comfortIteration,
        certificate,
        maxCoveredCount,
        localCostPrice,
        initialCost,
        // A search that only pauses for joins must not look finished to the next root.
        converged && !deadline.expectsJoins(),
        bestViolationWatts);
  }

  int getIteration() {
    return iteration;
  }

  /** Returns the number of iterations since the best cost last fell. */
  int getStallCount() {
    return stallCount;
  }

  void resetStallCount() {
    stallCount = 0;
  }

  Optional<Certificate> getCertificate() {
    return certificate;
  }

  boolean isConverged() {
    return converged;
  }

  void setConverged(boolean converged) {
    this.converged = converged;
  }

  Deadline getDeadline() {
    return deadline;
  }

  void setDeadline(Deadline deadline) {
    this.deadline = deadline;
  }

  void setCommittedTotals(List<long[]> zoneTotals) {
    committedCost = objective.computeCost(Aggregate.sum(zoneTotals));
    committedViolationWatts = grid.computeViolationWatts(zoneTotals, 0);
  }

  /** Like {@code restartAt(0)}, but the best cost stays valid until {@link #discardBestCost}. */
  void restartKeepingBestCost() {
    double savedCost = bestCost;
    long savedViolationWatts = bestViolationWatts;
    restartAt(0);
    bestCost = savedCost;
    bestViolationWatts = savedViolationWatts;
  }

  void discardBestCost() {
    bestViolationWatts = Long.MAX_VALUE;
    bestCost = Double.MAX_VALUE;
  }

  void restartAt(int firstIteration) {
    iteration = firstIteration;
    stallCount = 0;
    discardBestCost();
    certificate = Optional.empty();
    maxCoveredCount = 0;
    converged = false;
  }

  void recordIteration(IterationOutcome outcome, Optional<Certificate> latest) {
    double cost = objective.computeCost(outcome.total());
    long violationWatts = grid.computeViolationWatts(outcome.zoneTotals(), 0);
    if (violationWatts < bestViolationWatts) {
      bestViolationWatts = violationWatts;
      bestCost = Double.MAX_VALUE;
    } else if (violationWatts > bestViolationWatts) {
      cost = Double.MAX_VALUE;
    }
    iteration++;
    stallCount = bestCost - cost > MIN_RELATIVE_IMPROVEMENT * Math.abs(cost) ? 0 : stallCount + 1;
    bestCost = Math.min(bestCost, cost);
    maxCoveredCount =
        Math.max(maxCoveredCount, latest.map(Certificate::coveredAgentCount).orElse(0));
    // A bound above a reached peak had fixed agents that have moved since.
    certificate =
        Stream.concat(certificate.stream(), latest.stream())
            .filter(candidate -> candidate.lowerBoundWatts() <= bestCost)
            .filter(
                candidate ->
                    candidate.coveredAgentCount() >= MIN_RELATIVE_COVERAGE * maxCoveredCount)
            .max(
                Comparator.comparingLong(Certificate::lowerBoundWatts)
                    .thenComparingInt(Certificate::coveredAgentCount));
    boundWatts =
        certificate
            .filter(proof -> proof.coveredAgentCount() >= MIN_COVERAGE * outcome.activeAgentCount())
            .map(proof -> (double) proof.lowerBoundWatts())
            .orElse(Double.NaN);
  }

  boolean isBest(List<long[]> zoneTotals) {
    return grid.computeViolationWatts(zoneTotals, 0) <= bestViolationWatts
        && objective.computeCost(Aggregate.sum(zoneTotals)) <= bestCost;
  }

  double computeSaving(long[] total) {
    return initialCost - objective.computeCost(total);
  }

  /** Returns by how much the search has lowered the cost, and at least 1. */
  double computeSaving() {
    return Math.max(initialCost - Math.min(bestCost, committedCost), 1);
  }

  /** A gap is a share of the reducible peak, which is the initial peak minus the bound. */
  boolean isWithinGap(double gap, double lowerBoundWatts) {
    return bestViolationWatts == 0
        && bestCost - lowerBoundWatts <= gap * Math.max(initialCost - lowerBoundWatts, 0);
  }

  boolean isGapProven(double gap) {
    return !mayAdmitJoiners() && isWithinGap(gap, boundWatts);
  }

  /** Returns whether the best peak is proven within {@code excess} of the bound, and FINAL_GAP. */
  boolean isExcessProven(double excess) {
    return isGapProven(FINAL_GAP) && bestCost - boundWatts <= excess * Math.abs(boundWatts);
  }

  boolean isAboveCommittedCost() {
    return bestViolationWatts == committedViolationWatts
        ? bestCost > committedCost
        : bestViolationWatts > committedViolationWatts;
  }

  /** Late joiners are committed only once the search is back at the committed cost. */
  boolean mayAdmitJoiners() {
    return committedViolationWatts == 0 && isAboveCommittedCost() && boundWatts <= committedCost;
  }

  /** Returns whether late joiners have raised the bound above the committed cost. */
  boolean isCommitInfeasible() {
    return committedViolationWatts == 0 && boundWatts > committedCost;
  }
}
