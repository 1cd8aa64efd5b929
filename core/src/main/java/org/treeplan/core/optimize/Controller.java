package org.treeplan.core.optimize;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;

/**
 * The root's part of the search: it sets each iteration's signal and decides when to stop. Every
 * {@link #update} refers to the preceding {@link #createSignal}. Not thread-safe.
 */
public final class Controller {
  private static final double INITIAL_SMOOTH_DAMPING = 1;
  private static final double MIN_DAMPING = 1e-7;
  private static final int MAX_FORECAST_COUNT = 128;

  /** With fewer cohorts, the root has too few proposals for the startup schedule's large steps. */
  private static final int MIN_STARTUP_COHORT_COUNT = 36;

  /** The startup schedule ends below this share of the initial smoothing. */
  private static final double MIN_STARTUP_SMOOTHING_SHARE = 0.2;

  /** Ends the startup schedule if a floor keeps the smoothing above that share. */
  private static final int MAX_STARTUP_ITERATIONS = 16;

  /** The damping is lowered until a cohort has this many times {@code minMovers} movers. */
  private static final double MOVER_MARGIN = 1.2;

  /** The limit of that target, as a share of the most movers that one iteration has had. */
  private static final double MAX_MOVER_SHARE = 0.15;

  /** A resumption raises the smoothing in proportion to the peak minus the new bound. */
  private static final double SMOOTHING_PER_GAP_WATT = 2;

  /** A smoothing far below the regret freezes members at inefficient plans. */
  private static final double SMOOTHING_PER_REGRET_WATT = 20;

  private static final double AVERAGE_RATE = 0.4;

  private static final int ITERATIONS_WITHOUT_UNFAIRNESS = 5;

  /** The state from which a new root resumes. */
  public record Checkpoint(
      PriceEstimator.State prices,
      Progress.State progress,
      double[] averagePrices,
      double damping,
      int maxMoverCount,
      Optional<LimitPenalty> limitPenalty) {}

  private final SearchSettings settings;
  private final CostFunction function;
  private final Reshuffler reshuffler;
  private final int cohortCount;
  private final int minMovers;
  private final PriceEstimator estimator;
  private final Progress progress;
  private final double[] averagePrices;
  private Optional<LimitPenalty> limitPenalty;
  private double damping;
  private int maxMoverCount;
  private boolean resumed;
  private long[] committedTotal;
  private @Nullable Signal signal;

  public Controller(
      SearchSettings settings,
      int cohortCount,
      int minMovers,
      long[] total,
      Optional<Checkpoint> checkpoint) {
    this.cohortCount = cohortCount;
    this.minMovers = minMovers;
    this.settings = settings;
    Objective objective = settings.objective();
    int slotCount = Aggregate.getSlotCount(total);
    limitPenalty =
        objective.limits().isEmpty()
            ? Optional.empty()
            : Optional.of(
                checkpoint
                    .flatMap(Checkpoint::limitPenalty)
                    .orElse(LimitPenalty.create(slotCount)));
    function =
        limitPenalty
            .map(penalty -> penalty.addTo(objective.getCostFunction(), objective.limits()))
            .orElse(objective.getCostFunction());
    reshuffler = new Reshuffler(function, slotCount);
    committedTotal = total.clone();
    Gains initialGains = selectGains(1, 0);
    estimator =
        new PriceEstimator(function, initialGains, total, checkpoint.map(Checkpoint::prices));
    progress = new Progress(settings, total, checkpoint.map(Checkpoint::progress));
    averagePrices =
        checkpoint.map(saved -> saved.averagePrices().clone()).orElse(new double[slotCount]);
    damping =
        checkpoint
            .map(Checkpoint::damping)
            // A separable cost cannot overshoot; damping would leave fewer than minMovers unmoved.
            .or(
                () ->
                    settings.objective().isSeparable()
                        ? Optional.of(MIN_DAMPING)
                        : Optional.empty())
            .orElse(function.isPeak() ? initialGains.initialDamping() : INITIAL_SMOOTH_DAMPING);
    maxMoverCount = checkpoint.map(Checkpoint::maxMoverCount).orElse(0);
  }

  /**
   * Returns, for a classic run, the signal of its join: the first iteration, from an empty total.
   */
  public static Optional<Signal> createJoinSignal(SearchSettings settings, int slotCount) {
    long[] empty = new long[Aggregate.getWidth(slotCount)];
    return settings.isClassic()
        ? Optional.of(
            new Controller(settings, 1, 1, empty, Optional.empty()).createSignal(empty, empty))
        : Optional.empty();
  }

  public Signal createSignal(long[] total, long[] committedTotal) {
    this.committedTotal = committedTotal.clone();
    Gains gains = computeGains();
    PriceEstimator.State prices = estimator.getState();
    limitPenalty =
        limitPenalty.map(
            penalty ->
                penalty.computeNext(
                    ApproximateCost.of(settings.objective()), total, prices.smoothing()));
    signal =
        new Signal(
            computeAnnouncedTotal(total),
            estimator.computeApprovalOffset(gains),
            gains.approvalSmoothingShare() * prices.smoothing(),
            Vectors.toFloats(prices.forecast()),
            prices.forecastNoise() + gains.noisePerDamping() * damping * prices.smoothing(),
            1 + cohortCount / MAX_FORECAST_COUNT,
            prices.smoothing(),
            damping,
            estimator.computeAmplitudeGain(gains),
            progress.getLocalCostPrice(),
            isPrivatePlainPeak() && (resumed || progress.needsCertificate())
                ? Certifier.createWeights(computeAveragePrices())
                : new int[0],
            limitPenalty);
    return signal;
  }

  /** Returns the bound of one iteration. It holds if every regret answers the latest signal. */
  public Optional<Certificate> computeCertificate(IterationOutcome outcome) {
    return Optional.ofNullable(signal)
        .filter(sent -> sent.boundWeights().length > 0 && outcome.replyCount() > 0)
        .map(sent -> Certifier.computeCertificate(sent, outcome));
  }

  public void update(IterationOutcome outcome) {
    Signal sent = Objects.requireNonNull(signal, "update was called before createSignal");
    Gains gains = computeGains();
    Optional<Certificate> certificate = computeCertificate(outcome);
    if (resumed) {
      long gapWatts =
          certificate
              .map(proof -> Aggregate.getPeakWatts(sent.total()) - proof.lowerBoundWatts())
              .orElse(0L);
      estimator.raiseSmoothing(sent.total(), SMOOTHING_PER_GAP_WATT * gapWatts);
      resumed = false;
    }
    int proposalCount = outcome.proposals().size();
    double approvalExcess =
        (outcome.approvedCount() - gains.approvalShare() * proposalCount) / (proposalCount + 1);
    System.arraycopy(computeAveragePrices(), 0, averagePrices, 0, averagePrices.length);
    updateDamping(gains, outcome, approvalExcess);
    estimator.update(
        gains,
        outcome,
        gains.decayGain() * Math.max(approvalExcess, 0),
        SMOOTHING_PER_REGRET_WATT * Certifier.computeRegretWatts(outcome));
    progress.update(outcome, certificate, committedTotal);
    if (settings.method() == SearchSettings.Method.CLASSIC_RESHUFFLED) {
      reshuffler.updateOffset(outcome, sent.smoothing());
    }
  }

  /** Returns whether the next iteration should run on a newly drawn tree. */
  public boolean needsReshuffle() {
    return reshuffler.isStalled() && !isConverged();
  }

  public Checkpoint getCheckpoint() {
    return new Checkpoint(
        estimator.getState(),
        progress.getState(),
        averagePrices.clone(),
        damping,
        maxMoverCount,
        limitPenalty);
  }

  public boolean isConverged() {
    return progress.isConverged();
  }

  /** Continues the search because agents have joined or returned, which voids the certificate. */
  public void resume() {
    resumed = true;
    progress.resume();
  }

  /** Returns the best lower bound since the last {@link #resume}. Only the peak has one. */
  public Optional<Certificate> getCertificate() {
    return progress.getState().certificate();
  }

  private boolean isPrivatePlainPeak() {
    return settings.objective().isPlainPeak() && !settings.isClassic();
  }

  /** Reads only checkpointed state, so a new root continues the startup schedule. */
  private Gains computeGains() {
    return selectGains(estimator.computeRemainingShare(), progress.getState().iteration());
  }

  private Gains selectGains(double remainingShare, int iteration) {
    return isPrivatePlainPeak()
            && cohortCount >= MIN_STARTUP_COHORT_COUNT
            && remainingShare >= MIN_STARTUP_SMOOTHING_SHARE
            && iteration < MAX_STARTUP_ITERATIONS
        ? Gains.createStartup(remainingShare)
        : Gains.createSteady(cohortCount);
  }

  /**
   * The slope of the unfairness is infinite where all local costs are equal, as at most default
   * plans, so nobody would move. The first iterations announce a large variance, where it is flat.
   */
  private long[] computeAnnouncedTotal(long[] total) {
    long[] announced = reshuffler.addOffset(total);
    if (!settings.isClassic()
        && settings.objective().weights().alpha() > 0
        && progress.getState().iteration() < ITERATIONS_WITHOUT_UNFAIRNESS) {
      Aggregate.addSquaredLocalCost(announced, Long.MAX_VALUE / 8, 1);
    }
    return announced;
  }

  /** Returns the moving average of the estimated prices, including the current estimate. */
  private double[] computeAveragePrices() {
    PriceEstimator.State state = estimator.getState();
    double[] prices = Approver.computePrices(function, state.multiplier(), state.smoothing());
    return Vectors.createVector(
        prices.length,
        slot ->
            prices[slot] == 0
                ? 0
                : averagePrices[slot] + AVERAGE_RATE * (prices[slot] - averagePrices[slot]));
  }

  /** Raises the damping when proposals overshoot, unless too few movers would be left to open. */
  private void updateDamping(Gains gains, IterationOutcome outcome, double approvalExcess) {
    maxMoverCount = Math.max(maxMoverCount, outcome.moverCount());
    double cohortTarget = MOVER_MARGIN * minMovers;
    double moverTarget =
        Math.max(
            1.5 * cohortTarget,
            outcome.computeAttendance()
                * Math.min(cohortCount * cohortTarget, MAX_MOVER_SHARE * maxMoverCount));
    double ratio =
        Math.min(
            StrictMath.exp(-gains.dampingGain() * approvalExcess),
            outcome.moverCount() / moverTarget);
    damping = Math.max(MIN_DAMPING, damping * Math.max(ratio, gains.minDampingRatio()));
  }
}
