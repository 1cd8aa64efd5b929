package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.SignalPolicy.AnnealingStatus;

/**
 * Reaches a gap of about 1% in a few iterations, if the limits need no prices. Cohorts get
 * different prices, the root combines their proposals, and the {@link PriceEstimator} takes a
 * Newton step. Under a separable cost, every home just takes its cheapest plan.
 */
record DescentPolicy(
    SearchProblem problem, SearchParts parts, ResponseModel response, PriceEstimator estimator) {
  /** Approval is centered this share of the way from the average prices to the latest. */
  private static final double APPROVAL_CENTER_SHARE = 0.6;

  /** The summed local cost is worth this share of the cost saved. */
  private static final double COMFORT_SHARE = 0.01;

  /** Collectors merge adjacent proposals, which should have answered the same prices. */
  private static final int MAX_DRAW_COUNT = 128;

  SignalPolicy.Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    return new DescentStep(zoneTotals, schedule, progress);
  }

  private final class DescentStep implements SignalPolicy.Step {
    private final double priceUnit = parts.computePriceUnit(estimator.getAveragePrices());
    private final List<long[]> zoneTotals;
    private final double[] watts;
    private final DescentGains gains;
    private final List<ChoiceRule> rules;
    private final Poll poll;
    private boolean hasBindingLimit;

    DescentStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
      this.zoneTotals = zoneTotals;
      long[] total = Aggregate.sum(zoneTotals);
      watts = Vectors.convertWatts(total);
      int flexibleCount = Arrays.stream(parts.zones()).mapToInt(ZoneState::maxMoverCount).sum();
      gains =
          DescentGains.create(
              schedule.share(),
              (double) (flexibleCount == 0 ? problem.countAgents() : flexibleCount)
                  / problem.findHighestMinMovers());
      rules = Arrays.stream(parts.zones()).map(this::createRule).toList();
      double comfortValue =
          Math.scalb(COMFORT_SHARE * progress.computeSaving(), -progress.cycleCount());
      Signal signal =
          new Signal(
              new long[0],
              Vectors.toFloats(estimator.getPrices()),
              problem.isSeparable() ? 0 : (float) (priceUnit * gains.priceNoise()),
              1 + problem.countCohorts() / MAX_DRAW_COUNT,
              parts.selectCostWeights(schedule, estimator.getAveragePrices()),
              parts
                  .localCostPricer()
                  .createPrices(
                      total, comfortValue, /* weightShare= */ 1, /* pricesUnfairness= */ false));
      poll =
          Poll.createFull(
              signal,
              IntStream.range(0, rules.size())
                  .mapToObj(
                      zone ->
                          ZoneSignal.createUnpriced(rules.get(zone), problem.zoneMinMovers()[zone]))
                  .toList());
    }

    private ChoiceRule createRule(ZoneState zone) {
      return problem.isSeparable()
          ? ChoiceRule.NONE
          : zone.createRule(gains, priceUnit, parts.scaleWatts());
    }

    @Override
    public Poll getPoll() {
      return poll;
    }

    @Override
    public BitSet approveProposals(List<IterationOutcome.Proposal> proposals) {
      List<SubsetSearch.Term> terms = new ArrayList<>(parts.limits());
      terms.add(
          new SubsetSearch.Envelope(
              problem.listAllZones(),
              parts.createCostTerm(watts),
              Vectors.interpolate(
                  estimator.getAveragePrices(), estimator.getPrices(), APPROVAL_CENTER_SHARE),
              priceUnit / (gains.approvalSmoothing() * parts.scaleWatts())));
      SubsetSearch search =
          new SubsetSearch(
              terms,
              Vectors.convertAllWatts(zoneTotals),
              proposals,
              delta -> parts.priceLocalCosts(poll.signal(), delta));
      BitSet approved = search.findSubset();
      hasBindingLimit = search.hasBindingLimit();
      return approved;
    }

    @Override
    public OptionalDouble recordOutcome(IterationOutcome outcome) {
      if (outcome.replyCount() == 0) {
        return OptionalDouble.empty();
      }
      OptionalDouble bound = parts.estimateBound(zoneTotals);
      if (!problem.isSeparable()) {
        response.recordProposals(outcome, /* needsMovers= */ true);
        estimator.updatePrices(watts, outcome, rules);
      }
      return bound;
    }

    @Override
    public AnnealingStatus getAnnealingStatus() {
      return hasBindingLimit ? AnnealingStatus.UNUSABLE : AnnealingStatus.COOLING;
    }
  }
}
