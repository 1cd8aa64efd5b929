package org.treeplan.core.optimize;

import java.util.Optional;
import org.treeplan.core.plan.Aggregate;

/**
 * The price of local costs in an {@link AnnealingPolicy}. The ledger never accepts a higher peak,
 * so comfort cannot be restored after the peak has converged. Instead the price starts when the
 * peak is nearly optimal, and then decays (journal/0011-certificate-and-comfort.md).
 */
final class ComfortPhase {
  private static final double START_GAP = 0.009;
  private static final int START_STALL_COUNT = 8;
  private static final int MIN_ITERATIONS = 20;

  /** At first, a standard deviation of every local cost is worth this share of the peak saved. */
  private static final double INITIAL_SHARE = 0.03;

  private static final double DECAY = 0.88;

  private int iteration;
  private double localCostPrice;

  ComfortPhase(Optional<Progress.State> saved) {
    iteration = saved.map(Progress.State::comfortIteration).orElse(0);
    localCostPrice = saved.map(Progress.State::localCostPrice).orElse(0.0);
  }

  int getIteration() {
    return iteration;
  }

  double getLocalCostPrice() {
    return localCostPrice;
  }

  boolean isComplete() {
    return iteration > MIN_ITERATIONS;
  }

  void update(IterationOutcome outcome, Progress progress) {
    if (iteration > 0) {
      iteration++;
      localCostPrice *= DECAY;
    } else if (progress.isGapProven(START_GAP) || progress.getStallCount() >= START_STALL_COUNT) {
      iteration = 1;
      progress.resetStallCount();
      localCostPrice = INITIAL_SHARE * progress.computeSaving() / computeLocalCostScale(outcome);
    }
  }

  /** Returns the agent count times the standard deviation of the working local costs. */
  private static double computeLocalCostScale(IterationOutcome outcome) {
    double count = Math.max(outcome.activeAgentCount(), 1);
    double sum = (double) Aggregate.getLocalCost(outcome.total());
    double variance =
        count * Aggregate.getSquaredLocalCost(outcome.total()) * Aggregate.LOCAL_COST_SCALE
            - sum * sum;
    return variance > 0 ? Math.sqrt(variance) : Math.max(Math.abs(sum), count);
  }
}
