package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.treeplan.core.optimize.LogitRule;
import org.treeplan.core.optimize.Vectors;

/**
 * Levels the peak of a large roster by Newton steps on the prices of a {@link LogitRule}. Under
 * that rule a sample of cohorts predicts the answer of all others.
 *
 * <pre>
 * COOLING -> SETTLING -> SWEEPING -> CORRECTING;  CORRECTING -> SWEEPING, after an update or a return
 * </pre>
 *
 * <p>The constants were fitted (journal/1500-sampled-annealing.md). Published scalars are rounded,
 * because they follow the working total. Not thread-safe.
 */
final class Annealer {
  enum Stage {
    /** Lowers the temperature on a sample, whose change is extrapolated to the whole roster. */
    COOLING,
    /** Keeps a small sample at the final temperature, which saves polls of all cohorts. */
    SETTLING,
    /** Polls every cohort at the final temperature. */
    SWEEPING,
    /** Levels the total with the fewest cohorts for which a short step suffices. */
    CORRECTING
  }

  /** The cohorts that learn the prices: at the default plans, and after a descent. */
  private static final double COLD_SAMPLE_COHORT_COUNT = 48;

  private static final double LEVEL_SAMPLE_COHORT_COUNT = 36;

  /** The iterations of settling per factor e by which the roster exceeds the sample. */
  private static final double SETTLING_RATE = 1.3;

  /** A correction needs no fewer, because the root opens this many pools without a collector. */
  private static final int MIN_COHORT_COUNT = 12;

  /** A correction polls at least this share of the last one's cohorts. */
  private static final double MIN_SHRINK_SHARE = 0.52;

  /** The first temperature in mean prices: at the default plans, and after a descent. */
  private static final double COLD_START_TEMPERATURE = 0.5;

  private static final double LEVEL_START_TEMPERATURE = 0.2;

  /** The first Hessian, relative to the covariance of the moves from those plans. */
  private static final double COLD_START_RESPONSE = 0.012;

  private static final double LEVEL_START_RESPONSE = 0.3;

  /** A later annealing starts at this multiple of the last temperature. */
  private static final double REHEATING_FACTOR = 1.5;

  /** It is repeated for a lower peak, to which the noise and the comfort yield by this factor. */
  private static final double REPEATED_SCALE = 0.5;

  /** The largest factor by which one step lowers the temperature. */
  private static final double COOLING_FACTOR = 1.7;

  /** The final temperature times the homes' summed sizes, as a share of the peak saved. */
  private static final double FINAL_NOISE_SHARE = 0.0011;

  /** The summed local cost is worth this share of the peak saved. */
  private static final double COMFORT_SHARE = 0.015;

  /** The cooling ends when the temperature and the comfort price are within these factors. */
  private static final double TEMPERATURE_TOLERANCE = 1.1;

  private static final double COMFORT_TOLERANCE = 1.25;

  /** The longest step, the longest Newton step that ends the cooling, and that of a correction. */
  private static final double MAX_STEP = 0.7;

  private static final double MAX_FINAL_STEP = 2;
  private static final double CORRECTION_STEP = 0.42;

  /** A sweep's step can be longer, because it has the proposals of all cohorts. */
  private static final double MAX_SWEEP_STEP = 1.3;

  /** With a smaller share of the expected replies, a sweep has missed whole cohorts. */
  private static final double MIN_SWEEP_ATTENDANCE = 0.99;

  /** A first sweep that misses a larger share of the cohorts polls only those again. */
  private static final double MAX_UNSWEPT_SHARE = 0.01;

  private static final int MAX_RETRY_COUNT = 2;

  /** The covariance from a step of length 1, relative to that of all homes' choices. */
  private static final double COVARIANCE_PER_STEP = 1.3;

  /** The scale of the Hessian is the observed one, within this factor of the expected one. */
  private static final double MAX_SCALE_ERROR = 8;

  /** No change below this share of a typical one is frozen. */
  private static final double MIN_FREEZE_SHARE = 0.15;

  /** The bound's prices are extrapolated to this share of the temperature and the comfort price. */
  private static final double BOUND_TEMPERATURE_SHARE = 0.35;

  /** The final saving is taken to be at least these shares of the first peak and of the present. */
  private static final double MIN_SAVING_SHARE = 0.01;

  private static final double MIN_REALIZED_SHARE = 0.3;

  /**
   * The sweeps end when the homes that have missed them or abstained can gain no more than this, in
   * units of their noise and as a mean over all homes.
   */
  private static final double MAX_MISSED_GAIN = 0.3;

  /** The answer of missing homes is extrapolated from no smaller share of the polled ones. */
  private static final double MIN_ATTENDANCE = 0.5;

  /**
   * The first sweep ignores up to this share of slow homes, since an awaited poll lasts as long as
   * several others. If they matter, the last bound shows it, and a later sweep awaits them.
   */
  private static final double MAX_IGNORED_SHARE = 0.025;

  private final PeakTerm term;
  private final LocalCostPricer localCostPricer;
  private final HessianEstimator hessian;
  private final int slotCount;

  /** Estimates the sum of the homes' sizes in each zone. */
  private final double[] zoneSizes;

  private Stage stage = Stage.COOLING;
  private CohortSample sample;
  private LogitPoint point;
  private double[] boundPrices;
  private double clock;
  private double redrawnShare;
  private double inverseFreezeWatts;
  private double typicalMoveWatts;
  private double firstResponse;

  /** What the moves of the last poll of all cohorts have gained; infinite before the first. */
  private double sweepGain;

  private boolean hasMissedGain;
  private int settlingCount;

  /** The prices of the last sweep, and then their mean over all cohorts. */
  private LogitPoint sweptPoint;

  private double[] sweptBoundPrices;

  /** Whether the next poll awaits the slow homes. They take no part in any other. */
  private boolean isAwaited;

  /** The share of the homes that do not wait for an update. */
  private double activeShare = 1;

  /** The share of the homes that are active and not slow. */
  private double punctualShare = 1;

  /** The highest attendance in the answering cohorts of a poll that has not awaited them. */
  private double maxAttendance = MIN_ATTENDANCE;

  private double slowShare;

  private double finalScale;

  /** The {@link Features} from which the sample's change is measured, and the latest ones. */
  private double[][] baseFeatures = {};

  private double[][] features = {};

  /** What the rejected proposals and the homes that have missed a poll will add to the next. */
  private double[][] pendingFeatures = {};

  /** The step that the next poll answers, unless some homes have not answered the last prices. */
  private Optional<LogitModel.Step> lastStep = Optional.empty();

  /** The outcome so far of a first sweep whose missed cohorts the next poll retries. */
  private Optional<IterationOutcome> partialSweep = Optional.empty();

  private int retryCount;

  /** The cohorts that have missed the last poll, and so answer more than one step in the next. */
  private BitSet laggingCohorts = new BitSet();

  /** The temperature of {@code saved} is that of an earlier annealing, or 0. */
  Annealer(
      int[] zoneCohortCounts, PeakTerm term, LocalCostPricer localCostPricer, LogitPoint saved) {
    this.term = term;
    this.localCostPricer = localCostPricer;
    slotCount = saved.prices().length;
    hessian = new HessianEstimator(slotCount);
    zoneSizes = new double[zoneCohortCounts.length];
    sample = new CohortSample(zoneCohortCounts, 1);
    point = saved;
    sweptPoint = saved;
    boundPrices = saved.prices();
    sweptBoundPrices = boundPrices;
  }

  /** Starts to cool from {@code prices}. {@code isCold} says that no search has found them. */
  void startCooling(double[] prices, List<long[]> zoneTotals, boolean isCold, Progress progress) {
    boolean isRepeated = point.temperature() > 0;
    stage = Stage.COOLING;
    isAwaited = false;
    baseFeatures = Features.convertTotals(zoneTotals);
    features = baseFeatures;
    sample =
        isRepeated
            ? sample.selectAll()
            : sample.resize(isCold ? COLD_SAMPLE_COHORT_COUNT : LEVEL_SAMPLE_COHORT_COUNT);
    finalScale = isRepeated && progress.cycleCount() > 0 ? REPEATED_SCALE : 1;
    firstResponse = isCold ? COLD_START_RESPONSE : LEVEL_START_RESPONSE;
    point =
        new LogitPoint(
            prices,
            computeComfortPrice(Features.sumRows(features), progress.computeSaving()),
            isRepeated
                ? REHEATING_FACTOR * point.temperature()
                : (isCold ? COLD_START_TEMPERATURE : LEVEL_START_TEMPERATURE) / slotCount);
    boundPrices = prices;
    // A new root lacks the last clock, which has advanced by at most 1 per iteration.
    clock = progress.totalIterationCount() + 1;
    redrawnShare = 1;
    hessian.clearSecants();
    forgetStep();
  }

  /** Returns whether this object has completed a cooling, whose prices {@link #startSweep} uses. */
  boolean hasCooled() {
    return stage == Stage.SWEEPING || stage == Stage.CORRECTING;
  }

  /**
   * Polls all cohorts at the mean of their last prices, so that homes which have returned or have
   * new plans follow them too. The others hardly move, because they keep their noise.
   */
  void startSweep(boolean awaitsSlowHomes) {
    if (stage == Stage.CORRECTING) {
      point = sweptPoint;
      boundPrices = sweptBoundPrices;
    }
    stage = Stage.SWEEPING;
    sample = sample.selectAll();
    isAwaited = awaitsSlowHomes;
    forgetStep();
  }

  /** Forgets the temperature, because a descent has found other prices. */
  void reset() {
    stage = Stage.COOLING;
    point = new LogitPoint(point.prices(), 0, 0);
    Arrays.fill(zoneSizes, 0);
    hessian.clear();
  }

  /** Continues from {@code zoneTotals}, which differ from the last ones after an update. */
  void continueAt(List<long[]> zoneTotals) {
    double[][] next = Features.convertTotals(zoneTotals);
    double[][] last =
        partialSweep.map(sweep -> Features.convertTotals(sweep.zoneTotals())).orElse(features);
    if (!Arrays.deepEquals(next, last)) {
      baseFeatures = Features.addRows(baseFeatures, 1, Features.addRows(next, -1, last));
      features = next;
      if (hasCooled()) {
        startSweep(isAwaited);
      }
      forgetStep();
    }
  }

  private void forgetStep() {
    cancelRetry();
    lastStep = Optional.empty();
    sweepGain = Double.POSITIVE_INFINITY;
    hasMissedGain = true;
    inverseFreezeWatts = 0;
    pendingFeatures = new double[zoneSizes.length][slotCount + 1];
  }

  /** Repeats a whole sweep instead of its missed cohorts, of which none has answered a retry. */
  void cancelRetry() {
    partialSweep = Optional.empty();
    retryCount = 0;
  }

  BitSet findSkippedCohorts() {
    return partialSweep
        .map(sweep -> sample.findOtherCohorts(sample.findMissedCohorts(sweep.proposals())))
        .orElseGet(sample::findSkippedCohorts);
  }

  /** Takes the share of the homes that have not answered their last poll promptly. */
  void setSlowShare(double share) {
    slowShare = share;
  }

  Stage getStage() {
    return stage;
  }

  boolean isAwaited() {
    return isAwaited;
  }

  CohortSample getSample() {
    return sample;
  }

  LogitPoint getPoint() {
    return point;
  }

  double[] getBoundPrices() {
    return boundPrices;
  }

  LogitRule getRule() {
    return new LogitRule((float) point.temperature(), (float) clock, (float) inverseFreezeWatts);
  }

  /** Returns whether the proposals have been too few for any step. */
  boolean lacksProposals() {
    return hessian.isEmpty();
  }

  /** Returns whether all homes follow the final temperature and comfort price. */
  boolean isCold() {
    return hasCooled() && !hasMissedGain;
  }

  boolean hasSmallestSample() {
    return stage == Stage.CORRECTING && sample.getNominalSize() < MIN_COHORT_COUNT + 1;
  }

  /**
   * Learns from the answer to the last prices, and takes a step, unless they must be sent again.
   *
   * @param addDither returns given watts plus secret noise
   */
  void recordOutcome(
      IterationOutcome outcome, double initialCost, UnaryOperator<double[]> addDither) {
    IterationOutcome merged = partialSweep.map(sweep -> sweep.addRetry(outcome)).orElse(outcome);
    if (stage == Stage.SWEEPING
        && sweepGain == Double.POSITIVE_INFINITY
        && sample.computeShare(sample.findMissedCohorts(merged.proposals())) > MAX_UNSWEPT_SHARE
        && retryCount < MAX_RETRY_COUNT) {
      partialSweep = Optional.of(merged);
      retryCount++;
    } else {
      cancelRetry();
      updatePrices(merged, initialCost, addDither);
    }
  }

  private void updatePrices(
      IterationOutcome outcome, double initialCost, UnaryOperator<double[]> addDither) {
    activeShare = outcome.computeActiveShare();
    double attendance =
        activeShare
            * Math.max(MIN_ATTENDANCE, outcome.computeAttendance(sample.computePolledShare()));
    BitSet missedCohorts = sample.findMissedCohorts(outcome.proposals());
    if (!isAwaited) {
      // A zone without a proposal may have replied with too few movers.
      double missedShare =
          IterationOutcome.groupByZone(outcome.proposals()).size() == zoneSizes.length
              ? sample.computeShare(missedCohorts)
              : 0;
      maxAttendance =
          Math.max(
              maxAttendance,
              activeShare * outcome.computeAttendance(sample.computePolledShare() - missedShare));
      punctualShare = Math.min(activeShare, Math.max(maxAttendance, activeShare * (1 - slowShare)));
    }
    double expectedAttendance = isAwaited ? activeShare : punctualShare;
    isAwaited = false;
    boolean leavesCohortsBehind =
        stage == Stage.SWEEPING
            && sweepGain == Double.POSITIVE_INFINITY
            && attendance < MIN_SWEEP_ATTENDANCE * expectedAttendance;
    double[][] offered = new double[features.length][slotCount + 1];
    for (IterationOutcome.Proposal proposal : outcome.proposals()) {
      Vectors.addScaled(
          offered[proposal.zone()],
          expectedAttendance / attendance,
          Features.convertAggregate(proposal.delta()));
    }
    if (!outcome.proposals().isEmpty()) {
      updateHessian(
          ProposalSpread.measure(
              outcome.proposals(),
              laggingCohorts,
              Vectors.createVector(offered.length, zone -> sample.getZoneShare(zone) * attendance)),
          Features.addRows(pendingFeatures, -1, offered));
    }
    laggingCohorts = missedCohorts;
    double[][] expected = Features.addRows(features, 1, offered);
    features = Features.convertTotals(outcome.zoneTotals());
    pendingFeatures = Features.addRows(expected, -1, features);
    if (hessian.isEmpty()) {
      return;
    }
    double[] weights = point.computeWeights();
    if (stage != Stage.CORRECTING && sample.isComplete()) {
      recordSweep(weights, offered);
    }
    for (int zone = 0; zone < expected.length && !hasCooled(); zone++) {
      expected[zone] =
          Vectors.interpolate(baseFeatures[zone], expected[zone], 1 / getSampledShare(zone));
    }
    double[] total = Features.sumRows(expected);
    double[] watts = addDither.apply(Features.copyWatts(total));
    LogitModel model =
        new LogitModel(
            term,
            point,
            hessian.computeMatrix(weights, AnnealingGains.select(stage).stepGain()),
            Arrays.stream(zoneSizes).sum());
    switch (stage) {
      case COOLING -> coolModel(model, watts, total, initialCost);
      case SETTLING -> settleModel(model, watts);
      case SWEEPING, CORRECTING -> correctModel(model, watts);
    }
    // Their whole change would dominate the next answer, and spoil the Hessian.
    lastStep = lastStep.filter(unused -> !leavesCohortsBehind);
  }

  /**
   * Takes the gains of successive sweeps as a geometric series. Once that is small, a larger gain
   * is the response to a long step, whose proposals must not all be approved.
   */
  private void recordSweep(double[] weights, double[][] offered) {
    double gain =
        -Vectors.computeDot(weights, Features.sumRows(offered)) / Arrays.stream(zoneSizes).sum();
    double ratio = sweepGain > gain && sweepGain < Double.POSITIVE_INFINITY ? gain / sweepGain : 1;
    hasMissedGain &= gain > 0 && ratio * gain > MAX_MISSED_GAIN;
    sweepGain = gain;
  }

  /** {@code falls} has each zone's fall that the last step has caused in the sample. */
  private void updateHessian(ProposalSpread spread, double[][] falls) {
    double[] fall =
        Features.combineRows(
            falls, Vectors.createVector(falls.length, zone -> 1 / getMovingShare(zone)));
    lastStep.ifPresent(step -> hessian.addSecant(step.rises(), fall));
    if (spread.moveWatts() == 0 || (lastStep.isEmpty() && !hessian.isEmpty())) {
      return;
    }
    typicalMoveWatts = hessian.isEmpty() ? spread.moveWatts() : typicalMoveWatts;
    Arrays.setAll(
        zoneSizes,
        zone ->
            zoneSizes[zone] > 0 ? zoneSizes[zone] : spread.moverCounts()[zone] * typicalMoveWatts);
    hessian.addSamples(
        spread,
        lastStep
            .map(step -> estimateScale(step, spread, fall))
            .orElse(firstResponse / spread.moveWatts()),
        AnnealingGains.select(stage).keptShare());
  }

  /** Returns the factor with which the covariance predicts the response along {@code step}. */
  private double estimateScale(LogitModel.Step step, ProposalSpread spread, double[] fall) {
    double observed = Vectors.computeDot(step.rises(), fall);
    double variance = spread.computeVariance(step.rises());
    double covarianceShare = 2 * redrawnShare + COVARIANCE_PER_STEP * step.length();
    if (variance == 0 || covarianceShare == 0) {
      return firstResponse / spread.moveWatts();
    }
    double expected = 1 / (spread.moveWatts() * covarianceShare);
    return Math.max(
        expected / MAX_SCALE_ERROR, Math.min(expected * MAX_SCALE_ERROR, observed / variance));
  }

  private void coolModel(LogitModel model, double[] watts, double[] total, double initialCost) {
    double saving =
        Math.max(
            Math.max(
                initialCost - Vectors.computeDot(point.prices(), watts),
                MIN_REALIZED_SHARE * (initialCost - Vectors.findMax(watts))),
            MIN_SAVING_SHARE * Math.abs(initialCost) + 1);
    double finalTemperature =
        Vectors.roundCoarsely(finalScale * FINAL_NOISE_SHARE * saving / model.sizeWatts());
    double comfortPrice = computeComfortPrice(total, saving);
    double temperature =
        Math.min(
            point.temperature(), Math.max(finalTemperature, point.temperature() / COOLING_FACTOR));
    LogitModel.Step step = model.solveStep(watts, 1, comfortPrice, temperature);
    boolean hasFinalComfort = COMFORT_TOLERANCE * point.comfortPrice() >= comfortPrice;
    takeStep(model, step, 1);
    if (hasFinalComfort
        && point.temperature() <= TEMPERATURE_TOLERANCE * finalTemperature
        && step.length() < MAX_FINAL_STEP) {
      stage = Stage.SETTLING;
      settlingCount = (int) (-SETTLING_RATE * StrictMath.log(sample.computePolledShare()));
      sweepIfSettled(model, watts);
    }
  }

  private void settleModel(LogitModel model, double[] watts) {
    takeStep(model, model.solveStep(watts, 1, point.comfortPrice(), point.temperature()), 1);
    settlingCount--;
    sweepIfSettled(model, watts);
  }

  private void sweepIfSettled(LogitModel model, double[] watts) {
    if (settlingCount > 0) {
      return;
    }
    extrapolateBoundPrices(model, watts);
    stage = Stage.SWEEPING;
    if (!sample.isComplete() || punctualShare < 1) {
      clock -= redrawnShare;
      redrawnShare = 0;
      startSweep(/* awaitsSlowHomes= */ 1 - punctualShare / activeShare > MAX_IGNORED_SHARE);
    }
  }

  private void correctModel(LogitModel model, double[] watts) {
    LogitModel.Step step =
        model.solveStep(watts, computeMovingShare(), point.comfortPrice(), point.temperature());
    double share =
        Math.max(MIN_SHRINK_SHARE, Vectors.roundCoarsely(step.length()) / CORRECTION_STEP);
    CohortSample smaller =
        sample.resize(Math.max(MIN_COHORT_COUNT, share * sample.getNominalSize()));
    if (smaller.share() < sample.share() && !hasMissedGain) {
      for (int zone = 0; zone < pendingFeatures.length; zone++) {
        double droppedShare = 1 - smaller.getZoneShare(zone) / sample.getZoneShare(zone);
        Vectors.addScaled(watts, -droppedShare, pendingFeatures[zone]);
        Vectors.addScaled(pendingFeatures[zone], -droppedShare, pendingFeatures[zone]);
      }
      if (stage == Stage.SWEEPING) {
        sweptPoint = point;
        sweptBoundPrices = boundPrices;
      }
      stage = Stage.CORRECTING;
      sample = smaller;
      step =
          model.solveStep(watts, computeMovingShare(), point.comfortPrice(), point.temperature());
    }
    takeStep(model, step, punctualShare * sample.computePolledShare());
    if (stage == Stage.CORRECTING) {
      averagePrices(model, watts);
    }
    if (sample.isComplete()) {
      extrapolateBoundPrices(model, watts);
    }
  }

  /**
   * Each cohort stays at the prices of its last poll. Responses are linear, so the mean of those
   * prices is the one at which all cohorts would give the corrected total.
   */
  private void averagePrices(LogitModel model, double[] watts) {
    double share = punctualShare * sample.computePolledShare();
    LogitModel atMean = model.withOrigin(sweptPoint);
    double[] prices = sweptPoint.prices().clone();
    Vectors.addScaled(prices, share, point.prices());
    Vectors.addScaled(prices, -share, model.origin().prices());
    sweptPoint = new LogitPoint(prices, point.comfortPrice(), point.temperature());
    extrapolateBoundPrices(atMean, watts);
    sweptBoundPrices = boundPrices;
  }

  /** {@code movingShare} of the homes count toward the change that the step causes. */
  private void takeStep(LogitModel model, LogitModel.Step newtonStep, double movingShare) {
    AnnealingGains gains = AnnealingGains.select(stage);
    LogitModel.Step step =
        model.shortenStep(newtonStep, stage == Stage.SWEEPING ? MAX_SWEEP_STEP : MAX_STEP);
    double freezeWatts = gains.freezeFactor() * movingShare * model.predictChangeWatts(step);
    inverseFreezeWatts =
        Vectors.roundCoarsely(1 / Math.max(freezeWatts, MIN_FREEZE_SHARE * typicalMoveWatts));
    redrawnShare = Vectors.roundCoarsely(Math.min(1, gains.redrawRate() * step.length()));
    clock += redrawnShare;
    point = step.end();
    boundPrices = point.prices();
    lastStep = Optional.of(step);
  }

  private void extrapolateBoundPrices(LogitModel model, double[] watts) {
    boundPrices =
        model
            .solveStep(
                watts,
                1,
                BOUND_TEMPERATURE_SHARE * point.comfortPrice(),
                BOUND_TEMPERATURE_SHARE * point.temperature())
            .end()
            .prices();
  }

  private double computeComfortPrice(double[] total, double saving) {
    return localCostPricer.computeComfortPrice(
        Features.getLocalCost(total), finalScale * COMFORT_SHARE * saving);
  }

  /** Returns the sample's share of the homes of {@code zone} that sweeps and updates will move. */
  private double getSampledShare(int zone) {
    return 1 - punctualShare > MAX_IGNORED_SHARE ? getMovingShare(zone) : sample.getZoneShare(zone);
  }

  /** Returns the share of the homes of {@code zone} that answer a poll that is not awaited. */
  private double getMovingShare(int zone) {
    return punctualShare * sample.getZoneShare(zone);
  }

  /** Returns the mean of {@link #getMovingShare}, weighted by the sizes of the homes. */
  private double computeMovingShare() {
    return Vectors.computeDot(
            zoneSizes, Vectors.createVector(zoneSizes.length, this::getMovingShare))
        / Arrays.stream(zoneSizes).sum();
  }
}
