package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.Optional;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Controller.Checkpoint;
import org.treeplan.core.plan.Aggregate;

/**
 * The price search for the plain peak of a large roster. A descent levels the total within a few
 * iterations, but freezes large loads before the prices are accurate. So each following cycle first
 * lets every member follow the prices, and then freezes the loads from the largest to the smallest
 * (journal/0140-cooling-cycles.md).
 */
final class CyclePolicy implements SignalPolicy {
  /** Smaller rosters converge faster with an {@link AnnealingPolicy}. */
  private static final int MIN_AGENT_COUNT = 4000;

  private static final double INITIAL_FORECAST_SHARE = 0.19;
  private static final double INITIAL_NOISE = 1.3;

  /**
   * Limits the gains of a descent in which a single slot has a price, so that the deviation is 0.
   */
  private static final double MIN_ERROR_SHARE = 0.001;

  private static final double APPROVAL_SMOOTHING_PER_GAIN = 5;

  /** In a cycle, the prices respond to the total plus this share of the rejected proposals. */
  private static final double REJECTED_SHARE = 0.04;

  /** Limits the response of the log prices to a residual of the size of one proposal. */
  private static final double MAX_LOG_PRICE_CHANGE = 1.4;

  /** The damping falls at DAMPING_GAIN when the root approves more than this share of proposals. */
  private static final double APPROVAL_SHARE = 0.25;

  private static final double DAMPING_GAIN = 0.7;

  /** The rate at which the damping returns to that of the gains. */
  private static final double DAMPING_RELAXATION = 0.15;

  /** The damping is lowered until a cohort has this share of {@code minMovers} movers. */
  static final double MOVER_SHARE = 0.625;

  /** That target counts at least this many cohorts, so that their pool can be opened. */
  static final int MIN_POOLED_COHORTS = 4;

  /** The smallest factor by which one iteration with too few movers multiplies the damping. */
  private static final double MIN_DAMPING_RATIO = 0.6;

  private static final double MIN_DAMPING_FACTOR = 1e-5;

  /** Lets a descent meet the limits of grid nodes, in case no time is left for a cycle. */
  private static final double DESCENT_RIGIDITY_GROWTH = 1.3;

  private static final double AMPLITUDE_GAIN_PER_RIGIDITY = 300;

  /**
   * @param errorShare twice the deviation of the total, relative to the spread
   * @param dampingFactor multiplies the damping of the gains
   * @param bestWeights the bound weights of {@code bestBoundWatts}, the best bound of this phase
   */
  record State(
      CycleSchedule.State schedule,
      double errorShare,
      double dampingFactor,
      int[] bestWeights,
      long bestBoundWatts,
      long initialLocalCost) {}

  private final SearchContext context;
  private final Progress progress;
  private final PriceEstimator estimator;
  private final CycleSchedule schedule;
  private final long initialLocalCost;
  private double errorShare;
  private double dampingFactor;
  private int[] bestWeights;
  private long bestBoundWatts;
  private long[] lastTotal;

  CyclePolicy(
      SearchContext context, Progress progress, long[] total, Optional<Checkpoint> checkpoint) {
    this.context = context;
    this.progress = progress;
    lastTotal = total.clone();
    CostFunction function = context.settings().objective().getCostFunction();
    estimator =
        new PriceEstimator(
            function,
            PriceEstimator.createInitialState(
                function, total, INITIAL_FORECAST_SHARE, INITIAL_NOISE),
            checkpoint);
    Optional<State> saved = checkpoint.flatMap(Checkpoint::cycles);
    schedule = new CycleSchedule(context, progress, saved.map(State::schedule));
    errorShare = saved.map(State::errorShare).orElse(1.0);
    dampingFactor = saved.map(State::dampingFactor).orElse(1.0);
    bestWeights = saved.map(State::bestWeights).orElse(new int[0]);
    bestBoundWatts = saved.map(State::bestBoundWatts).orElse(Long.MIN_VALUE);
    initialLocalCost = saved.map(State::initialLocalCost).orElse(Aggregate.getLocalCost(total));
  }

  static boolean supportsObjective(Objective objective) {
    return objective.isPlainPeak() && objective.weights().agentCount() >= MIN_AGENT_COUNT;
  }

  @Override
  public Signal createSignal(long[] total) {
    if (!Arrays.equals(total, lastTotal)) {
      // Agents have joined, so the earlier costs are those of another roster.
      progress.discardBestCost();
    }
    CycleGains gains = computeGains();
    PriceEstimator.State prices = estimator.getState();
    return new Signal(
        total,
        estimator.computeApprovalOffset(gains.approvalSmoothingShare()),
        gains.approvalSmoothingShare() * prices.smoothing(),
        Vectors.toFloats(prices.forecast()),
        Math.min(prices.forecastNoise(), prices.smoothing()),
        PriceStrategy.computeCohortsPerForecast(context.cohortCount()),
        prices.smoothing(),
        gains.damping() * dampingFactor,
        gains.amplitudeGain() / prices.smoothing(),
        context.settings().comfortPhase() ? computeLocalCostPrice(gains, total) : 0,
        // The prices at the end of a cycle level single slots, and give a weaker bound.
        repeatsBestBound() ? bestWeights : estimator.computeBoundWeights(),
        Optional.empty(),
        gains.choiceNoise(),
        APPROVAL_SMOOTHING_PER_GAIN);
  }

  @Override
  public boolean update(Signal sent, IterationOutcome outcome, Optional<Certificate> certificate) {
    lastTotal = outcome.total();
    if (outcome.replyCount() == 0) {
      return progress.isConverged();
    }
    long boundWatts = certificate.orElseThrow().lowerBoundWatts();
    if (schedule.isAtPhaseStart() || boundWatts > bestBoundWatts) {
      bestBoundWatts = boundWatts;
      bestWeights = sent.boundWeights();
    }
    // Price steps are relative to the spread, so this also ends an oscillation after a flat start.
    estimator.raiseSpread(outcome.total());
    estimator.setSmoothing(estimator.getMaxSmoothing());
    double spread = estimator.getState().spread();
    double regretShare = Certifier.computeRegretWatts(outcome) / spread;
    PriceEstimator.Residual residual = estimator.computeResidual(outcome);
    boolean isFinished =
        schedule.recordIteration(outcome.computeAttendance(), regretShare, (double) boundWatts);
    // Returning members find a level total, which would freeze their large loads before they move.
    double returnShare = schedule.hasJumped() ? regretShare : 0;
    errorShare = Math.min(1, MIN_ERROR_SHARE + 2 * residual.deviation() / spread + returnShare);
    if (schedule.isDescending()) {
      estimator.update(computeGains().prices(), residual, outcome);
    } else {
      updateCyclePrices(sent, outcome);
    }
    dampingFactor = schedule.isAtPhaseStart() ? 1 : computeDampingFactor(outcome);
    return isFinished;
  }

  @Override
  public Checkpoint getCheckpoint() {
    return new Checkpoint(
        estimator.getState(),
        progress.getState(0, 0),
        estimator.getAveragePrices(),
        0,
        0,
        Optional.empty(),
        Optional.of(
            new State(
                schedule.getState(),
                errorShare,
                dampingFactor,
                bestWeights,
                bestBoundWatts,
                initialLocalCost)));
  }

  @Override
  public double computeRigidity() {
    double position = schedule.isDescending() ? schedule.getState().position() : 0;
    return StrictMath.pow(DESCENT_RIGIDITY_GROWTH, position)
        + computeGains().amplitudeGain() / AMPLITUDE_GAIN_PER_RIGIDITY;
  }

  @Override
  public boolean repeatsBestBound() {
    return schedule.isAtCycleEnd();
  }

  @Override
  public boolean hasBestBound(Signal sent) {
    return Arrays.equals(sent.boundWeights(), bestWeights);
  }

  @Override
  public void resume() {
    schedule.resume();
    progress.restartKeepingBestCost();
  }

  /**
   * Identical homes move together, so their proposals can exceed the residual, and the root rejects
   * them. The residual then persists whatever the prices are. Feedback from the rejected proposals
   * and a gain limit prevent integral windup (journal/0270-coarse-proposals.md).
   */
  private void updateCyclePrices(Signal sent, IterationOutcome outcome) {
    double[] watts = Vectors.convertWatts(outcome.total());
    Vectors.addScaled(watts, REJECTED_SHARE, outcome.sumRejectedWatts(sent.total()));
    PriceEstimator.Residual residual = estimator.computeResidual(watts, outcome.proposals());
    PriceGains gains = computeGains().prices();
    double logPriceChange =
        gains.forecastGain() * residual.proposalWatts() / estimator.getState().smoothing();
    estimator.update(
        gains.scaleStep(1 / (1 + logPriceChange / MAX_LOG_PRICE_CHANGE)), residual, outcome);
  }

  private CycleGains computeGains() {
    return schedule.isDescending()
        ? CycleGains.createDescent(errorShare, context.cohortCount())
        : CycleGains.createCycle(schedule.computeCycleShare(), context.cohortCount());
  }

  /** The change of the local cost limits the price where costs of both signs add up to about 0. */
  private double computeLocalCostPrice(CycleGains gains, long[] total) {
    double localCost = (double) Aggregate.getLocalCost(total);
    double scale = Math.max(Math.abs(localCost), Math.abs(localCost - initialLocalCost));
    return scale == 0 ? 0 : gains.comfortShare() * progress.computeSaving() / scale;
  }

  /** Raises the damping when proposals overshoot, unless too few movers would be left to open. */
  private double computeDampingFactor(IterationOutcome outcome) {
    double moverTarget =
        MOVER_SHARE
            * context.minMovers()
            * Math.max(MIN_POOLED_COHORTS, outcome.computeAttendance() * context.cohortCount());
    int zoneCount = context.grid().getZoneCount();
    double fullPoolTarget =
        outcome.computeAttendance()
            * zoneCount
            * new PoolSize(
                    context.minMovers(),
                    context.settings().objective().weights().agentCount() / zoneCount,
                    context.cohortCount() / zoneCount)
                .computeFinalMoverCount();
    double ratio =
        Math.min(
            StrictMath.exp(-DAMPING_GAIN * outcome.computeApprovalExcess(APPROVAL_SHARE))
                * StrictMath.pow(dampingFactor, -DAMPING_RELAXATION),
            outcome.moverCount() / Math.max(moverTarget, fullPoolTarget));
    return Math.max(MIN_DAMPING_FACTOR, dampingFactor * Math.max(ratio, MIN_DAMPING_RATIO));
  }
}
