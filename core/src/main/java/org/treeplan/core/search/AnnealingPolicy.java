package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.SignalPolicy.AnnealingStatus;

/**
 * Makes the signals and approvals of the {@link Annealer} for a {@link PricePolicy}.
 *
 * @param committedWatts the total of a round, which the first prices may reveal
 */
record AnnealingPolicy(
    SearchProblem problem,
    Annealer annealer,
    Certifier certifier,
    CostTerms costTerms,
    ResponseModel response,
    PriceEstimator estimator,
    LocalCostPricer localCostPricer,
    double scaleWatts,
    double[] committedWatts) {
  /** The first prices fall by e to this power from the peak to the mean load, down to a floor. */
  private static final double FIRST_PRICE_SLOPE = 8;

  private static final double FIRST_PRICE_FLOOR = 0.02;

  /** See {@link Gains#approvalSmoothing}. Proposals are rejected only once all homes are cold. */
  private static final double APPROVAL_SMOOTHING = 0.004;

  /** {@code followsSearch} says whether the estimator has prices for the present homes. */
  void startCooling(List<long[]> zoneTotals, boolean followsSearch, Progress progress) {
    double[][] prices = estimator.getAveragePrices().clone();
    if (!followsSearch) {
      prices[0] = createFirstPrices();
    }
    annealer.startCooling(prices, zoneTotals, !followsSearch, progress);
  }

  SignalPolicy.Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    annealer.continueAt(zoneTotals);
    return new AnnealingStep(zoneTotals, schedule, progress);
  }

  private double[] createFirstPrices() {
    double peak = Vectors.findMax(committedWatts);
    double spread = 1 + peak - Arrays.stream(committedWatts).average().orElseThrow();
    double[] shape =
        Arrays.stream(committedWatts)
            .map(
                watts ->
                    FIRST_PRICE_FLOOR + StrictMath.exp(FIRST_PRICE_SLOPE * (watts - peak) / spread))
            .toArray();
    return problem
        .getObjective()
        .getCostFunction()
        .projectPeakPrices(Vectors.multiplyVector(shape, 1 / Vectors.sumMagnitudes(shape)));
  }

  private final class AnnealingStep implements SignalPolicy.Step {
    private final CohortSample sample = annealer.getSample();
    private final boolean hasCooled = annealer.hasCooled();
    private final boolean isAwaited = annealer.isAwaited();
    private final boolean isCold = annealer.isCold();
    private final LogitPoint point = annealer.getPoint();
    private final double priceUnit = costTerms.computePriceUnit(point.prices()[0]);
    private final List<long[]> zoneTotals;
    private final double initialCost;
    private final Signal signal;
    private final List<ZoneSignal> zoneSignals;

    AnnealingStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
      this.zoneTotals = zoneTotals;
      initialCost = progress.initial().value();
      int[][] weights = certifier.selectWeights(schedule, annealer.getBoundPrices());
      signal =
          new Signal(
              new long[0],
              Vectors.toFloats(point.prices()[0]),
              /* priceNoise= */ 0,
              /* cohortsPerDraw= */ 1,
              weights[0],
              localCostPricer.createUnweightedPrices(point.comfortPrice(), weights[0].length));
      ChoiceRule rule = new ChoiceRule(0, 0, 0, 0, annealer.getRule());
      // The Hessian and the approval of a correction need one proposal per cohort.
      zoneSignals =
          IntStream.range(0, zoneTotals.size())
              .mapToObj(
                  zone ->
                      costTerms.createZoneSignal(
                          zone, point.prices(), weights, rule, problem.zoneMinMovers()[zone]))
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
    public Optional<CohortSample> findSample() {
      return Optional.of(sample).filter(polled -> !polled.isComplete());
    }

    @Override
    public SlowHomeRule getSlowHomeRule() {
      return isAwaited ? SlowHomeRule.AWAIT : SlowHomeRule.IGNORE;
    }

    @Override
    public BitSet approveProposals(List<IterationOutcome.Proposal> proposals) {
      if (!isCold) {
        BitSet all = new BitSet();
        all.set(0, proposals.size());
        return all;
      }
      double[][] zoneWatts = Vectors.convertAllWatts(zoneTotals);
      List<PriceTerm> terms = createTerms(zoneWatts);
      double stiffness = priceUnit / (APPROVAL_SMOOTHING * scaleWatts);
      List<SubsetSearch.Envelope> envelopes =
          IntStream.range(0, terms.size())
              .mapToObj(
                  term ->
                      new SubsetSearch.Envelope(terms.get(term), point.prices()[term], stiffness))
              .toList();
      return new SubsetSearch(
              envelopes,
              zoneWatts,
              proposals,
              delta -> point.comfortPrice() * (double) Aggregate.getLocalCost(delta))
          .findSubset();
    }

    @Override
    public OptionalDouble recordOutcome(IterationOutcome outcome) {
      if (outcome.replyCount() == 0) {
        return OptionalDouble.empty();
      }
      response.recordProposals(outcome, new BitSet());
      annealer.recordOutcome(
          outcome, initialCost, watts -> estimator.addDither(watts, outcome), this::createTerms);
      // The prices of a correction hold only for its sample.
      if (annealer.getStage() != Annealer.Stage.CORRECTING) {
        estimator.replacePrices(annealer.getPoint().prices());
      }
      return certifier.findBoundPrices().filter(unused -> sample.isComplete()).stream()
          .mapToDouble(
              prices -> costTerms.computeLowerBound(zoneTotals, prices, response, priceUnit))
          .findFirst();
    }

    @Override
    public AnnealingStatus getAnnealingStatus() {
      boolean hasCooledNow = !hasCooled && annealer.hasCooled();
      if (annealer.lacksProposals()
          || (hasCooledNow && costTerms.hasBindingLimits(annealer.getPoint().prices()))) {
        return AnnealingStatus.UNUSABLE;
      }
      if (!hasCooled || !annealer.isCold()) {
        return AnnealingStatus.COOLING;
      }
      return annealer.hasSmallestSample() ? AnnealingStatus.CONVERGING : AnnealingStatus.COLD;
    }

    private List<PriceTerm> createTerms(double[][] zoneWatts) {
      return costTerms.createTerms(zoneWatts, response, priceUnit, /* marginFactor= */ 1);
    }
  }
}
