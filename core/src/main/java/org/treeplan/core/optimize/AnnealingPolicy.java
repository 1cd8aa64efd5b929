package org.treeplan.core.optimize;

import java.util.Optional;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Controller.Checkpoint;
import org.treeplan.core.plan.Aggregate;

/**
 * The price search for any objective and roster: the surrogate's smoothing falls until it stalls.
 */
final class AnnealingPolicy implements SignalPolicy {
  private static final double INITIAL_PEAK_DAMPING = 0.19;
  private static final double INITIAL_PEAK_FORECAST_SHARE = 0.08;
  private static final double MIN_DAMPING = 1e-7;

  /** How fast the damping falls when the root approves more than its target. */
  private static final double DAMPING_GAIN = 1.4;

  /** The initial decay rate of the smoothing, divided by the annealing exponent. */
  private static final double DECAY_RATE = 1.0 / 7;

  /** The damping is lowered until a cohort has this many times {@code minMovers} movers. */
  private static final double MOVER_MARGIN = 1.2;

  /** The limit of that target, as a share of the most movers that one iteration has had. */
  private static final double MAX_MOVER_SHARE = 0.15;

  /** A resumption raises the smoothing in proportion to the peak minus the new bound. */
  private static final double SMOOTHING_PER_GAP_WATT = 2;

  /** A smoothing far below the regret freezes members at inefficient plans. */
  private static final double SMOOTHING_PER_REGRET_WATT = 20;

  private static final double SMOOTHING_PER_PROPOSAL_WATT = 5;
  private static final int ITERATIONS_WITHOUT_UNFAIRNESS = 5;

  /** Earlier bounds are too weak to be worth their bytes and CPU time. */
  private static final int FIRST_CERTIFIED_ITERATION = 6;

  private static final double FINAL_EXCESS = 0.0025;
  private static final int MAX_STALL_COUNT = 40;

  /** The smoothing has floors, so the rigidity also grows over this many iterations. */
  private static final int FREEZING_ITERATION_COUNT = 100;

  private static final double FREEZING_BUDGET_SHARE = 0.75;

  private final SearchContext context;
  private final Objective objective;
  private final boolean isPeak;
  private final AnnealingGains gains;
  private final PriceEstimator estimator;
  private final Progress progress;
  private ComfortPhase comfort;
  private Optional<LimitPenalty> limitPenalty;
  private double damping;
  private int maxMoverCount;
  private boolean resumed;

  AnnealingPolicy(
      SearchContext context, Progress progress, long[] total, Optional<Checkpoint> checkpoint) {
    this.context = context;
    this.progress = progress;
    objective = context.settings().objective();
    gains = AnnealingGains.create(context.cohortCount());
    limitPenalty =
        objective.limits().isEmpty()
            ? Optional.empty()
            : Optional.of(
                checkpoint
                    .flatMap(Checkpoint::limitPenalty)
                    .orElse(LimitPenalty.create(Aggregate.getSlotCount(total))));
    CostFunction function =
        limitPenalty
            .map(penalty -> penalty.addTo(objective.getCostFunction(), objective.limits()))
            .orElse(objective.getCostFunction());
    isPeak = function.isPeak();
    estimator =
        new PriceEstimator(
            function,
            PriceEstimator.createInitialState(
                function, total, isPeak ? INITIAL_PEAK_FORECAST_SHARE : 1, gains.prices().noise()),
            checkpoint);
    comfort = new ComfortPhase(checkpoint.map(Checkpoint::progress));
    // A separable cost cannot overshoot; damping would leave fewer than minMovers unmoved.
    double smoothCostDamping =
        objective.isSeparable() && context.grid().isEmpty() ? MIN_DAMPING : 1;
    damping =
        checkpoint
            .map(Checkpoint::damping)
            .orElse(isPeak ? INITIAL_PEAK_DAMPING : smoothCostDamping);
    maxMoverCount = checkpoint.map(Checkpoint::maxMoverCount).orElse(0);
  }

  @Override
  public Signal createSignal(long[] total) {
    PriceEstimator.State prices = estimator.getState();
    limitPenalty =
        limitPenalty.map(
            penalty ->
                penalty.computeNext(ApproximateCost.of(objective), total, prices.smoothing()));
    boolean needsCertificate =
        resumed
            || progress.getIteration() + 1
                >= Math.min(FIRST_CERTIFIED_ITERATION, context.settings().maxIterations());
    return new Signal(
        computeAnnouncedTotal(total),
        estimator.computeApprovalOffset(gains.approvalSmoothingShare()),
        gains.approvalSmoothingShare() * prices.smoothing(),
        Vectors.toFloats(prices.forecast()),
        prices.forecastNoise(),
        PriceStrategy.computeCohortsPerForecast(context.cohortCount()),
        prices.smoothing(),
        damping,
        computeAmplitudeGain(prices),
        comfort.getLocalCostPrice(),
        objective.isPlainPeak() && needsCertificate ? estimator.computeBoundWeights() : new int[0],
        limitPenalty,
        /* choiceNoise= */ 0,
        /* approvalSmoothingPerGain= */ 0);
  }

  @Override
  public boolean update(Signal sent, IterationOutcome outcome, Optional<Certificate> certificate) {
    if (resumed) {
      raiseSmoothing(sent.total(), certificate);
      resumed = false;
    }
    double approvalExcess = outcome.computeApprovalExcess(gains.approvalShare());
    updateDamping(outcome, approvalExcess);
    PriceEstimator.Residual residual = estimator.computeResidual(outcome);
    estimator.update(gains.prices(), residual, outcome);
    lowerSmoothing(outcome, residual, Math.max(approvalExcess, 0));

    boolean hasComfort = context.settings().comfortPhase() && objective.isPlainPeak();
    if (hasComfort) {
      comfort.update(outcome, progress);
    }
    return (progress.getStallCount() >= MAX_STALL_COUNT && !progress.mayAdmitJoiners())
        || (progress.isExcessProven(FINAL_EXCESS)
            && (!hasComfort || (comfort.isComplete() && progress.isBest(outcome.zoneTotals()))));
  }

  @Override
  public Checkpoint getCheckpoint() {
    return new Checkpoint(
        estimator.getState(),
        progress.getState(comfort.getIteration(), comfort.getLocalCostPrice()),
        estimator.getAveragePrices(),
        damping,
        maxMoverCount,
        limitPenalty,
        Optional.empty());
  }

  @Override
  public double computeRigidity() {
    double iterationCount =
        Math.min(
            FREEZING_ITERATION_COUNT, FREEZING_BUDGET_SHARE * context.settings().maxIterations());
    return Math.max(
        1 / computeRemainingShare(),
        StrictMath.pow(NodeGains.MAX_RIGIDITY, progress.getIteration() / iterationCount));
  }

  @Override
  public void resume() {
    resumed = true;
    comfort = new ComfortPhase(Optional.empty());
    progress.restartAt(0);
  }

  /** Starts at 0: a large site's move is approved only while the residual is as large as it. */
  private double computeAmplitudeGain(PriceEstimator.State prices) {
    return StrictMath.pow(1 - computeRemainingShare(), gains.amplitudeRampExponent())
        * gains.amplitudeGain()
        / (isPeak ? prices.smoothing() : prices.spread());
  }

  /** Returns the smoothing as a share of its initial value. */
  private double computeRemainingShare() {
    return estimator.getState().smoothing() / estimator.getMaxSmoothing();
  }

  private void raiseSmoothing(long[] total, Optional<Certificate> certificate) {
    long gapWatts =
        certificate
            .map(proof -> Aggregate.getPeakWatts(total) - proof.lowerBoundWatts())
            .orElse(0L);
    estimator.raiseSpread(total);
    estimator.setSmoothing(
        Math.max(
            estimator.getState().smoothing(),
            Math.min(SMOOTHING_PER_GAP_WATT * gapWatts, estimator.getMaxSmoothing())));
  }

  /** Follows a power law in the iteration count, slowed in proportion to the attendance. */
  private void lowerSmoothing(
      IterationOutcome outcome, PriceEstimator.Residual residual, double extraDecayRate) {
    double exponent = gains.annealingExponent();
    double decayRate =
        DECAY_RATE * exponent * StrictMath.pow(computeRemainingShare(), 1 / exponent)
            + extraDecayRate;
    double smoothing = estimator.getState().smoothing();
    double floor =
        Math.max(
            SMOOTHING_PER_REGRET_WATT * Certifier.computeRegretWatts(outcome),
            1 + SMOOTHING_PER_PROPOSAL_WATT * residual.proposalWatts());
    estimator.setSmoothing(
        Math.max(
            smoothing * StrictMath.exp(-outcome.computeAttendance() * decayRate),
            Math.min(smoothing, floor)));
  }

  /**
   * The slope of the unfairness is infinite where all local costs are equal, as at most default
   * plans, so nobody would move. The first iterations announce a large variance, where it is flat.
   */
  private long[] computeAnnouncedTotal(long[] total) {
    long[] announced = total.clone();
    if (objective.weights().alpha() > 0
        && progress.getIteration() < ITERATIONS_WITHOUT_UNFAIRNESS) {
      Aggregate.addSquaredLocalCost(announced, Long.MAX_VALUE / 8, 1);
    }
    return announced;
  }

  /** Raises the damping when proposals overshoot, unless too few movers would be left to open. */
  private void updateDamping(IterationOutcome outcome, double approvalExcess) {
    maxMoverCount = Math.max(maxMoverCount, outcome.moverCount());
    double cohortTarget = MOVER_MARGIN * context.minMovers();
    double moverTarget =
        Math.max(
            1.5 * cohortTarget,
            outcome.computeAttendance()
                * Math.min(context.cohortCount() * cohortTarget, MAX_MOVER_SHARE * maxMoverCount));
    double ratio =
        Math.min(
            StrictMath.exp(-DAMPING_GAIN * approvalExcess), outcome.moverCount() / moverTarget);
    damping = Math.max(MIN_DAMPING, damping * Math.max(ratio, gains.minDampingRatio()));
  }
}
