package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.validation.Arguments;

/**
 * The private search. The cost and each limit are {@link PriceTerm}s with prices of their own,
 * which the {@link PriceEstimator} moves together. See journal/0320-one-search-loop.md.
 */
final class PricePolicy implements SignalPolicy {
  /** The first price of the peak rises by this many mean prices per scale of load. */
  private static final double INITIAL_PRICE_SLOPE = 0.8;

  /** The same for an amendment, whose total is level where it has prices. */
  private static final double INITIAL_AMENDMENT_SLOPE = 10;

  /** Approval is centered this share of the way from the average prices to the latest. */
  private static final double APPROVAL_CENTER_SHARE = 0.6;

  /** Approval resists a rise toward a limit this many times as much as a rise of the peak. */
  private static final double LIMIT_STIFFNESS = 5;

  /**
   * A zone's rule is scaled to the mean price plus this many times the variation of its limits'
   * prices.
   */
  private static final double LIMIT_PRICE_WEIGHT = 1.3;

  /** The margins grow by this share with each cycle that has missed a limit. */
  private static final double MARGIN_GROWTH = 0.5;

  /** Above this gap, the result comes before large pools. */
  private static final double MAX_POOLED_GAP = 0.01;

  /** Collectors merge adjacent proposals, which should have answered the same prices. */
  private static final int MAX_DRAW_COUNT = 128;

  /**
   * The weighted local terms fall by this factor in each iteration in which they outweigh a limit.
   * They recover at half that rate while the limits are met.
   */
  private static final double WEIGHT_DECAY = 4;

  /** At this share, even a global cost with a weight of 0 outweighs the local terms. */
  private static final double MIN_WEIGHT_SHARE = 1e-20;

  private final SearchProblem problem;
  private final Certifier certifier;
  private final CostTerms costTerms;
  private final ResponseModel response;
  private final PriceEstimator estimator;
  private final LocalCostPricer localCostPricer;
  private final Annealer annealer;
  private final AnnealingPolicy annealing;
  private final double scaleWatts;
  private Optional<Schedule> lastSchedule = Optional.empty();

  private boolean hasUpdate;

  /**
   * Limits precede the cost, so the local terms yield where no price of a limit moves the homes.
   */
  private double weightShare = 1;

  PricePolicy(
      SearchProblem problem,
      List<NodeLimit> limits,
      Certifier certifier,
      long[] committedTotal,
      PriceState state) {
    int slotCount = Aggregate.getSlotCount(committedTotal);
    int termCount = 1 + limits.size();
    Arguments.requireRange("term count of the state", state.prices().size(), termCount, termCount);
    this.problem = problem;
    this.certifier = certifier;
    costTerms = new CostTerms(problem, limits);
    response =
        new ResponseModel(problem.zoneMinMovers(), slotCount, state.zones(), state.stepFactor());
    estimator = new PriceEstimator(costTerms, response, slotCount, state);
    localCostPricer = new LocalCostPricer(problem, state.initialLocalCost());
    scaleWatts = state.scaleWatts();
    annealer =
        new Annealer(
            problem.zoneCohortCounts(),
            costTerms,
            localCostPricer,
            new LogitPoint(estimator.getPrices(), 0, state.temperature()));
    annealing =
        new AnnealingPolicy(
            problem,
            annealer,
            certifier,
            costTerms,
            response,
            estimator,
            localCostPricer,
            scaleWatts,
            Vectors.convertWatts(committedTotal));
  }

  /** Returns the first prices. They determine {@code total}, so it must be a committed one. */
  static PriceState createState(SearchProblem problem, int limitCount, long[] total) {
    double[] watts = Vectors.convertWatts(total);
    double spreadWatts = Vectors.findMax(watts) - Arrays.stream(watts).average().orElseThrow();
    int agentCount = problem.getObjective().weights().agentCount();
    double scaleWatts =
        Math.max(agentCount, Math.max(spreadWatts, Vectors.computeMeanMagnitude(watts)));
    CostFunction function = problem.getObjective().getCostFunction();
    double[][] prices = new double[1 + limitCount][watts.length];
    double[][] averagePrices = prices.clone();
    if (function.isPeak()) {
      double slope = problem.isAmendment() ? INITIAL_AMENDMENT_SLOPE : INITIAL_PRICE_SLOPE;
      prices[0] =
          function.projectPeakPrices(
              Vectors.createVector(
                  watts.length, slot -> slope * watts[slot] / scaleWatts / watts.length));
      averagePrices[0] =
          problem.isAmendment() ? prices[0] : function.projectPeakPrices(new double[watts.length]);
    } else {
      function.computeSurrogate(watts, scaleWatts, prices[0]);
    }
    ZoneState zone = new ZoneState(0, 0, scaleWatts / agentCount * Math.sqrt(watts.length), 1);
    return new PriceState(
        TermPrices.compactAll(prices),
        TermPrices.compactAll(averagePrices),
        Collections.nCopies(problem.grid().getZoneCount(), zone),
        scaleWatts,
        1,
        Aggregate.getLocalCost(total),
        /* temperature= */ 0);
  }

  @Override
  public Optional<PriceState> getState() {
    return Optional.of(
        new PriceState(
            TermPrices.compactAll(estimator.getPrices()),
            TermPrices.compactAll(estimator.getAveragePrices()),
            response.getZones(),
            scaleWatts,
            response.getStepFactor(),
            localCostPricer.initialLocalCost(),
            annealer.getPoint().temperature()));
  }

  @Override
  public Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    if (lastSchedule.filter(schedule::startsPhaseAfter).isPresent()) {
      response.resetCorrections();
      CostFunction function = problem.getObjective().getCostFunction();
      if (schedule.phase() == Schedule.Phase.DESCENT && function.isPeak()) {
        annealer.reset();
        estimator.resetPrices(
            function.projectPeakPrices(new double[Aggregate.getSlotCount(zoneTotals.get(0))]));
      }
    }
    boolean isAnnealing = schedule.phase() == Schedule.Phase.ANNEALING;
    if (isAnnealing && lastSchedule.map(schedule::startsPhaseAfter).orElse(true)) {
      startAnnealing(zoneTotals, schedule, progress);
    }
    hasUpdate = false;
    lastSchedule = Optional.of(schedule);
    return isAnnealing
        ? annealing.createStep(zoneTotals, schedule, progress)
        : new PriceStep(zoneTotals, schedule, progress);
  }

  @Override
  public void recordReturns() {
    if (annealer.hasCooled()) {
      annealer.startSweep(/* awaitsSlowHomes= */ true);
    }
  }

  @Override
  public void recordUpdate() {
    hasUpdate = true;
  }

  @Override
  public void setSlowShare(double share) {
    annealer.setSlowShare(share);
  }

  private void startAnnealing(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    if (schedule.share() >= PhaseSelector.RESUMED_SHARE && annealer.hasCooled()) {
      // An update has already given its slow homes a plan that follows the prices.
      annealer.startSweep(/* awaitsSlowHomes= */ !hasUpdate);
      return;
    }
    boolean followsSearch = schedule.share() > 0;
    if (!followsSearch) {
      annealer.reset();
    }
    annealing.startCooling(zoneTotals, followsSearch, progress);
  }

  private final class PriceStep implements Step {
    private final List<long[]> zoneTotals;
    private final double[][] zoneWatts;
    private final Schedule schedule;
    private final Gains gains;
    private final double priceUnit;
    private final double marginFactor;
    private final boolean hasMetLimits;
    private final List<ChoiceRule> rules;
    private final Signal signal;
    private final List<ZoneSignal> zoneSignals;

    PriceStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
      this.zoneTotals = zoneTotals;
      this.schedule = schedule;
      hasMetLimits = progress.best().meetsLimits();
      zoneWatts = Vectors.convertAllWatts(zoneTotals);
      int flexibleCount = response.getZones().stream().mapToInt(ZoneState::maxMoverCount).sum();

      gains =
          Gains.create(
              schedule,
              problem.isAmendment(),
              progress.missedCycleCount(),
              (double)
                      (flexibleCount == 0 || problem.isAmendment()
                          ? getAgentCount()
                          : flexibleCount)
                  / problem.findHighestMinMovers());
      priceUnit = costTerms.computePriceUnit(estimator.getAveragePrices()[0]);
      marginFactor = 1 + MARGIN_GROWTH * progress.missedCycleCount();
      rules = IntStream.range(0, zoneWatts.length).mapToObj(this::createRule).toList();
      int[][] weights = certifier.selectWeights(schedule, estimator.getAveragePrices());
      // A cycle is repeated for a lower peak, to which the comfort then yields.
      double comfortValue =
          Math.scalb(gains.comfortShare() * progress.computeSaving(), -progress.cycleCount());
      signal =
          new Signal(
              new long[0],
              Vectors.toFloats(estimator.getPrices()[0]),
              problem.isSeparable() ? 0 : (float) (priceUnit * gains.priceNoise()),
              1 + problem.countCohorts() / MAX_DRAW_COUNT,
              weights[0],
              localCostPricer.createPrices(
                  Aggregate.sum(zoneTotals), comfortValue, weightShare, schedule.phase()));
      boolean hasLargePools =
          progress.best().meetsLimits()
              && (!schedule.isSearching()
                  || progress.isWithinShare(progress.computeGap(), MAX_POOLED_GAP));
      zoneSignals =
          IntStream.range(0, zoneWatts.length)
              .mapToObj(zone -> createZoneSignal(zone, weights, hasLargePools))
              .toList();
    }

    @Override
    public Signal getSignal() {
      return signal;
    }

    @Override
    public List<ZoneSignal> getZoneSignals() {
      return zoneSignals;
    }

    @Override
    public BitSet approveProposals(List<IterationOutcome.Proposal> proposals) {
      List<PriceTerm> terms = createTerms(zoneWatts);
      double[][] centers =
          Vectors.interpolateRows(
              estimator.getAveragePrices(), estimator.getPrices(), APPROVAL_CENTER_SHARE);
      List<SubsetSearch.Envelope> envelopes = new ArrayList<>();
      for (int index = 0; index < terms.size(); index++) {
        // The noise of a node's total grows with the square root of its size.
        double share = (double) terms.get(index).getZones().cardinality() / zoneWatts.length;
        double stiffness = priceUnit / (gains.approvalSmoothing() * scaleWatts * Math.sqrt(share));
        if (index > 0) {
          stiffness *= LIMIT_STIFFNESS;
        } else if (problem.getObjective().weights().alpha() > 0) {
          // By prices alone, the linearized unfairness would draw all homes to one local cost.
          stiffness = priceUnit;
        }
        envelopes.add(new SubsetSearch.Envelope(terms.get(index), centers[index], stiffness));
      }
      return new SubsetSearch(envelopes, zoneWatts, proposals, this::priceLocalCosts).findSubset();
    }

    @Override
    public OptionalDouble recordOutcome(IterationOutcome outcome) {
      if (outcome.replyCount() == 0) {
        return OptionalDouble.empty();
      }
      OptionalDouble lowerBound =
          certifier.findBoundPrices().stream()
              .mapToDouble(
                  prices -> costTerms.computeLowerBound(zoneTotals, prices, response, priceUnit))
              .findFirst();
      if (!problem.isSeparable() && schedule.isSearching()) {
        response.recordProposals(outcome, findRequiredZones(outcome));
        estimator.updatePrices(zoneWatts, outcome, gains, rules, this::createTerms);
        updateWeightShare(outcome.zoneTotals());
      }
      return lowerBound;
    }

    @Override
    public AnnealingStatus getAnnealingStatus() {
      return costTerms.hasBindingLimits(estimator.getPrices())
          ? AnnealingStatus.UNUSABLE
          : AnnealingStatus.COOLING;
    }

    private void updateWeightShare(List<long[]> nextTotals) {
      if (problem.getObjective().weights().isZero() || (hasMetLimits && weightShare == 1)) {
        return;
      }
      if (costTerms.hasSaturatedLimit(nextTotals, estimator.getPrices(), priceUnit)) {
        weightShare = Math.max(MIN_WEIGHT_SHARE, weightShare / WEIGHT_DECAY);
      } else if (costTerms.findViolatedZones(nextTotals).isEmpty()) {
        weightShare = Math.min(1, weightShare * Math.sqrt(WEIGHT_DECAY));
      }
    }

    private double priceLocalCosts(long[] delta) {
      return signal
          .localCostPrices()
          .computePrice(
              problem.getObjective().weights(),
              (double) Aggregate.getLocalCost(delta),
              Aggregate.getSquaredLocalCost(delta));
    }

    /** An amendment needs proposals only under a violated limit, or else from any one zone. */
    private BitSet findRequiredZones(IterationOutcome outcome) {
      BitSet zones = costTerms.findViolatedZones(outcome.zoneTotals());
      boolean lacksProposals = zones.isEmpty() && outcome.proposals().isEmpty();
      if (!problem.isAmendment() || lacksProposals || zoneWatts.length == 1) {
        zones.set(0, zoneWatts.length);
      }
      return zones;
    }

    private List<PriceTerm> createTerms(double[][] watts) {
      return costTerms.createTerms(watts, response, priceUnit, marginFactor);
    }

    private ChoiceRule createRule(int zone) {
      if (problem.isSeparable()) {
        return ChoiceRule.NONE;
      }
      double[] limitPrices = costTerms.sumLimitPrices(estimator.getAveragePrices(), zone);
      return response
          .getZones()
          .get(zone)
          .createRule(
              gains,
              priceUnit + LIMIT_PRICE_WEIGHT * Vectors.computeMeanDeviation(limitPrices),
              scaleWatts,
              scaleWatts * limitPrices.length / getAgentCount());
    }

    private ZoneSignal createZoneSignal(int zone, int[][] weights, boolean hasLargePools) {
      return costTerms.createZoneSignal(
          zone,
          estimator.getPrices(),
          weights,
          rules.get(zone),
          hasLargePools
              ? response.getZones().get(zone).computePoolSize(problem.zoneMinMovers()[zone])
              : problem.zoneMinMovers()[zone]);
    }

    private int getAgentCount() {
      return problem.getObjective().weights().agentCount();
    }
  }
}
