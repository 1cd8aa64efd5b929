package org.treeplan.core.optimize;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;

/**
 * Tracks the best cost and certificate, and derives the phase of the search from them.
 *
 * <pre>
 * descent -> [comfort] -> converged -> (resume) -> descent
 * </pre>
 *
 * <p>The ledger never accepts a higher peak, so comfort cannot be restored after the peak has
 * converged. Instead local costs get a price when the peak is nearly optimal. That price then
 * decays, and the peak converges along solutions with a low local cost.
 */
final class Progress {
  /** Earlier bounds are too weak to be worth their bytes and CPU time. */
  private static final int FIRST_CERTIFIED_ITERATION = 6;

  /** The search stops once the peak is proven within this share of the bound, and FINAL_GAP. */
  private static final double FINAL_EXCESS = 0.0025;

  /** A gap is a share of the reducible peak, which is the initial peak minus the bound. */
  private static final double FINAL_GAP = 0.004;

  /** The share of the joined agents that a certificate must cover to change the phase. */
  private static final double MIN_COVERAGE = 0.95;

  /** A certificate is discarded if it covers less than this share of the best coverage so far. */
  private static final double MIN_RELATIVE_COVERAGE = 0.98;

  private static final double MIN_RELATIVE_IMPROVEMENT = 1e-9;
  private static final int MAX_STALL_COUNT = 40;
  private static final double COMFORT_START_GAP = 0.009;
  private static final int COMFORT_START_STALL_COUNT = 8;
  private static final int MIN_COMFORT_ITERATIONS = 20;

  /** At first, a standard deviation of every local cost is worth this share of the peak saved. */
  private static final double COMFORT_SHARE = 0.03;

  private static final double COMFORT_DECAY = 0.88;

  /**
   * All components but {@code initialCost} restart at a resumption.
   *
   * @param comfortIteration 0 before the comfort phase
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
      boolean converged) {}

  private final SearchSettings settings;
  private final ApproximateCost objective;
  private State state;

  Progress(SearchSettings settings, long[] total, Optional<State> saved) {
    this.settings = settings;
    objective = ApproximateCost.of(settings.objective());
    state = saved.orElseGet(() -> createState(objective.computeCost(total), 0));
  }

  State getState() {
    return state;
  }

  double getLocalCostPrice() {
    return state.localCostPrice();
  }

  boolean needsCertificate() {
    return state.iteration() + 1 >= Math.min(FIRST_CERTIFIED_ITERATION, settings.maxIterations());
  }

  boolean isConverged() {
    return state.converged();
  }

  /** The iteration limit starts again, except in a classic run, which is compared by it. */
  void resume() {
    state = createState(state.initialCost(), settings.isClassic() ? state.iteration() : 0);
  }

  void update(IterationOutcome outcome, Optional<Certificate> latest, long[] committedTotal) {
    double cost = objective.computeCost(outcome.total());
    double bestCost = Math.min(state.bestCost(), cost);
    int stallCount =
        state.bestCost() - cost > MIN_RELATIVE_IMPROVEMENT * Math.abs(cost)
            ? 0
            : state.stallCount() + 1;
    int maxCoveredCount =
        Math.max(state.maxCoveredCount(), latest.map(Certificate::coveredAgentCount).orElse(0));
    // A bound above a reached peak had fixed agents that have moved since.
    Optional<Certificate> certificate =
        Stream.concat(state.certificate().stream(), latest.stream())
            .filter(candidate -> candidate.lowerBoundWatts() <= bestCost)
            .filter(
                candidate ->
                    candidate.coveredAgentCount() >= MIN_RELATIVE_COVERAGE * maxCoveredCount)
            .max(
                Comparator.comparingLong(Certificate::lowerBoundWatts)
                    .thenComparingInt(Certificate::coveredAgentCount));
    double bound =
        certificate
            .filter(proof -> proof.coveredAgentCount() >= MIN_COVERAGE * outcome.activeAgentCount())
            .map(proof -> (double) proof.lowerBoundWatts())
            .orElse(Double.NaN);
    double reducible = Math.max(state.initialCost() - bound, 0);
    // Late joiners are committed only once the search is back at the committed cost.
    double committedCost = objective.computeCost(committedTotal);
    boolean mayAdmitJoiners = bestCost > committedCost && bound <= committedCost;
    boolean isCertified =
        !mayAdmitJoiners
            && bestCost - bound <= Math.min(FINAL_EXCESS * Math.abs(bound), FINAL_GAP * reducible);
    int comfortIteration = state.comfortIteration();
    double localCostPrice = state.localCostPrice() * COMFORT_DECAY;
    boolean hasComfort =
        settings.comfortPhase() && settings.objective().isPlainPeak() && !settings.isClassic();
    if (comfortIteration > 0) {
      comfortIteration++;
    } else if (hasComfort
        && ((!mayAdmitJoiners && bestCost - bound <= COMFORT_START_GAP * reducible)
            || stallCount >= COMFORT_START_STALL_COUNT)) {
      comfortIteration = 1;
      stallCount = 0;
      localCostPrice =
          COMFORT_SHARE
              * Math.max(state.initialCost() - bestCost, 1)
              / computeLocalCostScale(outcome);
    }
    boolean converged =
        state.iteration() + 1 >= settings.maxIterations()
            || (isExhausted(stallCount, outcome) && !mayAdmitJoiners)
            || (isCertified
                && (!hasComfort
                    || (comfortIteration > MIN_COMFORT_ITERATIONS && cost <= bestCost)));
    state =
        new State(
            state.iteration() + 1,
            stallCount,
            bestCost,
            comfortIteration,
            certificate,
            maxCoveredCount,
            localCostPrice,
            state.initialCost(),
            converged);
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

  /** A classic iteration is deterministic, so its first stall is final unless the tree changes. */
  private boolean isExhausted(int stallCount, IterationOutcome outcome) {
    return switch (settings.method()) {
      case PRIVATE -> stallCount >= MAX_STALL_COUNT;
      case CLASSIC -> outcome.approvedCount() == 0;
      case CLASSIC_RESHUFFLED -> false;
    };
  }

  private static State createState(double initialCost, int iteration) {
    return new State(iteration, 0, Double.MAX_VALUE, 0, Optional.empty(), 0, 0, initialCost, false);
  }
}
