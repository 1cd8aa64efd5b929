package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.RateRule;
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
    SearchParts parts,
    Annealer annealer,
    ResponseModel response,
    PriceEstimator estimator,
    double[] committedWatts) {
  /** The first prices fall by e to this power from the peak to the mean load, down to a floor. */
  private static final double FIRST_PRICE_SLOPE = 8;

  private static final double FIRST_PRICE_FLOOR = 0.02;

  /**
   * See {@link DescentGains#approvalSmoothing}. Proposals are rejected only once all homes are
   * cold.
   */
  private static final double APPROVAL_SMOOTHING = 0.004;

  /** {@code followsSearch} says whether the estimator has prices for the present homes. */
  void startCooling(List<long[]> zoneTotals, boolean followsSearch, Progress progress) {
    double[] prices = followsSearch ? estimator.getAveragePrices() : createFirstPrices();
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
    private final BitSet skippedCohorts = annealer.findSkippedCohorts();
    private final boolean hasCooled = annealer.hasCooled();
    private final boolean isAwaited = annealer.isAwaited();
    private final boolean isCold = annealer.isCold();
    private final LogitPoint point = annealer.getPoint();

    private final List<long[]> zoneTotals;
    private final double initialCost;
    private final Poll poll;
    private boolean hasViolatedLimit;

    AnnealingStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
      this.zoneTotals = zoneTotals;
      initialCost = progress.initial().value();
      int[] weights = parts.selectCostWeights(schedule, annealer.getBoundPrices());
      Signal signal =
          new Signal(
              new long[0],
              Vectors.toFloats(point.prices()),
              /* priceNoise= */ 0,
              /* cohortsPerDraw= */ 1,
              weights,
              parts.localCostPricer().createUnweightedPrices(point.comfortPrice(), weights.length));
      ChoiceRule rule = new ChoiceRule(0, 0, 0, 0, annealer.getRule(), RateRule.NONE);
      // The Hessian and the approval of a correction need one proposal per cohort.
      List<ZoneSignal> zoneSignals =
          IntStream.range(0, zoneTotals.size())
              .mapToObj(zone -> ZoneSignal.createUnpriced(rule, problem.zoneMinMovers()[zone]))
              .toList();
      poll =
          new Poll(
              signal,
              zoneSignals,
              skippedCohorts,
              1 - annealer.getSample().computeShare(skippedCohorts));
    }

    @Override
    public Poll getPoll() {
      return poll;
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
      List<SubsetSearch.Term> terms = new ArrayList<>(parts.limits());
      terms.add(
          new SubsetSearch.Envelope(
              problem.listAllZones(),
              new PeakTerm(problem.getCostFunction()),
              point.prices(),
              parts.computePriceUnit(point.prices()) / (APPROVAL_SMOOTHING * parts.scaleWatts())));
      return new SubsetSearch(
              terms,
              Vectors.convertAllWatts(zoneTotals),
              proposals,
              delta -> point.comfortPrice() * (double) Aggregate.getLocalCost(delta))
          .findSubset();
    }

    @Override
    public OptionalDouble recordOutcome(IterationOutcome outcome) {
      if (outcome.replyCount() == 0) {
        annealer.cancelRetry();
        return OptionalDouble.empty();
      }
      response.recordProposals(outcome, /* needsMovers= */ false);
      hasViolatedLimit = !problem.computeCost(outcome.zoneTotals()).meetsLimits();
      annealer.recordOutcome(outcome, initialCost, watts -> estimator.addDither(watts, outcome));
      // The prices of a correction hold only for its sample.
      if (annealer.getStage() != Annealer.Stage.CORRECTING) {
        estimator.replacePrices(annealer.getPoint().prices());
      }
      return skippedCohorts.isEmpty() ? parts.estimateBound(zoneTotals) : OptionalDouble.empty();
    }

    @Override
    public AnnealingStatus getAnnealingStatus() {
      if (annealer.lacksProposals() || (hasCooled && hasViolatedLimit)) {
        return AnnealingStatus.UNUSABLE;
      }
      if (!hasCooled || !annealer.isCold()) {
        return AnnealingStatus.COOLING;
      }
      return annealer.hasSmallestSample() ? AnnealingStatus.CONVERGING : AnnealingStatus.COLD;
    }
  }
}
