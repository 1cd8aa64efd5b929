package org.treeplan.core.search;

import java.util.Arrays;
import java.util.List;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.ApproximateCost;
import org.treeplan.core.plan.Aggregate;

/**
 * Keeps an amendment of the peak from moving many homes for little. It applies while neither a
 * violated limit nor new plans require moves. Not thread-safe.
 */
final class MinimumGain {
  /** This share of the peak justifies any number of moves. */
  private static final double MAX_GAIN_SHARE = 0.01;

  /** Moves of fewer than this share of the homes need proportionally less. */
  private static final double MAX_MOVER_SHARE = 0.1;

  private final SearchProblem problem;
  private ApproximateCost startCost;
  private double startDayPeakWatts;
  private long moveCount;
  private boolean hasNewPlans;

  MinimumGain(SearchProblem problem, List<long[]> committedTotals) {
    this.problem = problem;
    startCost = problem.computeCost(committedTotals);
    startDayPeakWatts = computeDayPeakWatts(committedTotals);
  }

  void recordMoves(int count) {
    moveCount += count;
  }

  void recordNewPlans() {
    hasNewPlans = true;
  }

  /** Forgets the uncommitted moves and plans. */
  void revertTo(List<long[]> committedTotals) {
    startCost = problem.computeCost(committedTotals);
    startDayPeakWatts = computeDayPeakWatts(committedTotals);
    moveCount = 0;
    hasNewPlans = false;
  }

  /** The day's own peak counts too, since the cost has little of it if the lookahead is higher. */
  boolean permitsRound(List<long[]> totals) {
    Objective objective = problem.getObjective();
    if (!problem.isAmendment()
        || hasNewPlans
        || !objective.getCostFunction().isPeak()
        || !objective.weights().isZero()
        || !startCost.meetsLimits()) {
      return true;
    }
    return hasGained(startCost.value(), problem.computeCost(totals).value())
        || hasGained(startDayPeakWatts, computeDayPeakWatts(totals));
  }

  private boolean hasGained(double startWatts, double watts) {
    double moverShare = (double) moveCount / problem.getObjective().weights().agentCount();
    return startWatts - watts
        >= Math.abs(startWatts) * MAX_GAIN_SHARE * Math.min(1, moverShare / MAX_MOVER_SHARE);
  }

  private double computeDayPeakWatts(List<long[]> totals) {
    long[] watts = Aggregate.getWatts(Aggregate.sum(totals));
    int daySlotCount = Math.max(1, watts.length - problem.getObjective().lookaheadSlotCount());
    return (double) Arrays.stream(watts, 0, daySlotCount).max().orElseThrow();
  }
}
