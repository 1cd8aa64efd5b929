package org.treeplan.core.search;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.Schedule.Phase;
import org.treeplan.core.validation.Arguments;

/** The private search. It passes the prices between the policies of its phases. */
final class PricePolicy implements SignalPolicy {
  /** The first price of the peak rises by this many mean prices per scale of load. */
  private static final double INITIAL_PRICE_SLOPE = 0.8;

  private final SearchProblem problem;
  private final SearchParts parts;
  private final ResponseModel response;
  private final PriceEstimator estimator;
  private final Annealer annealer;
  private final DescentPolicy descent;
  private final AnnealingPolicy annealing;
  private final RefinementPolicy refinement;
  private Optional<Schedule> lastSchedule = Optional.empty();
  private boolean hasUpdate;

  /** Whether the refinement has the latest prices, and not the estimator. */
  private boolean isRefining;

  PricePolicy(
      SearchProblem problem,
      List<NodeLimit> limits,
      Certifier certifier,
      long[] committedTotal,
      PriceState state) {
    int slotCount = Aggregate.getSlotCount(committedTotal);
    int termCount = 1 + limits.size();
    int zoneCount = problem.zoneSizes().length;
    Arguments.requireRange("term count", state.averagePrices().size(), termCount, termCount);
    Arguments.requireRange("zone count", state.zones().size(), zoneCount, zoneCount);
    this.problem = problem;
    parts =
        new SearchParts(
            problem,
            limits,
            certifier,
            new LocalCostPricer(problem, state.initialLocalCost()),
            state.zones().toArray(ZoneState[]::new),
            state.scaleWatts());
    double[] prices = Vectors.expandVector(state.prices().values(), slotCount);
    double[][] averagePrices = TermPrices.expandAll(state.averagePrices(), slotCount);
    response =
        new ResponseModel(problem.zoneMinMovers(), slotCount, parts.zones(), state.stepFactor());
    estimator = new PriceEstimator(parts, response, prices, averagePrices[0]);
    annealer =
        new Annealer(
            problem.zoneCohortCounts(),
            new PeakTerm(problem.getCostFunction()),
            parts.localCostPricer(),
            new LogitPoint(prices, 0, state.temperature()));
    descent = new DescentPolicy(problem, parts, response, estimator);
    annealing =
        new AnnealingPolicy(
            problem, parts, annealer, response, estimator, Vectors.convertWatts(committedTotal));
    refinement = new RefinementPolicy(problem, parts, limits, averagePrices);
  }

  /** Returns the first prices. They determine {@code total}, so it must be a committed one. */
  static PriceState createState(SearchProblem problem, int limitCount, long[] total) {
    double[] watts = Vectors.convertWatts(total);
    double spreadWatts = Vectors.findMax(watts) - Arrays.stream(watts).average().orElseThrow();
    int agentCount = problem.countAgents();
    double scaleWatts =
        Math.max(agentCount, Math.max(spreadWatts, Vectors.computeMeanMagnitude(watts)));
    CostFunction function = problem.getCostFunction();
    double[] prices = new double[watts.length];
    double[][] averagePrices = new double[1 + limitCount][watts.length];
    if (function.isPeak()) {
      prices =
          function.projectPeakPrices(
              Vectors.multiplyVector(watts, INITIAL_PRICE_SLOPE / scaleWatts / watts.length));
      averagePrices[0] = function.projectPeakPrices(new double[watts.length]);
    } else {
      function.computeSurrogate(watts, scaleWatts, prices);
      averagePrices[0] = prices;
    }
    ZoneState zone = ZoneState.create(scaleWatts / agentCount * Math.sqrt(watts.length));
    return new PriceState(
        new TermPrices(Vectors.compactVector(prices)),
        TermPrices.compactAll(averagePrices),
        Collections.nCopies(problem.grid().getZoneCount(), zone),
        scaleWatts,
        1,
        Aggregate.getLocalCost(total),
        /* temperature= */ 0);
  }

  @Override
  public Optional<PriceState> getState() {
    double[][] averagePrices = refinement.getAveragePrices().clone();
    averagePrices[0] = isRefining ? averagePrices[0] : estimator.getAveragePrices();
    return Optional.of(
        new PriceState(
            new TermPrices(
                Vectors.compactVector(isRefining ? averagePrices[0] : estimator.getPrices())),
            TermPrices.compactAll(averagePrices),
            List.of(parts.zones()),
            parts.scaleWatts(),
            response.getStepFactor(),
            parts.localCostPricer().initialLocalCost(),
            annealer.getPoint().temperature()));
  }

  @Override
  public Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    Phase phase = schedule.phase();
    passPrices(phase != Phase.DESCENT && phase != Phase.ANNEALING && !problem.isSeparable());
    if (lastSchedule.filter(schedule::startsPhaseAfter).isPresent()) {
      response.resetCorrections();
      CostFunction function = problem.getCostFunction();
      if (phase == Phase.DESCENT && function.isPeak()) {
        // The prices of a peak mislead a descent if they were for other homes.
        annealer.reset();
        estimator.replacePrices(
            function.projectPeakPrices(new double[Aggregate.getSlotCount(zoneTotals.get(0))]));
      }
    }
    if (phase == Phase.ANNEALING && lastSchedule.map(schedule::startsPhaseAfter).orElse(true)) {
      startAnnealing(zoneTotals, schedule, progress);
    }
    hasUpdate = false;
    lastSchedule = Optional.of(schedule);
    if (isRefining) {
      return refinement.createStep(zoneTotals, schedule, progress);
    }
    return phase == Phase.ANNEALING
        ? annealing.createStep(zoneTotals, schedule, progress)
        : descent.createStep(zoneTotals, schedule, progress);
  }

  @Override
  public void recordReturns() {
    refinement.resetViolatedLimits();
    // More homes return during an awaited sweep, so each would cause another. The last bound shows
    // the regret of the slow ones, and the annealing that it resumes awaits them.
    if (annealer.getStage() == Annealer.Stage.CORRECTING) {
      annealer.startSweep(/* awaitsSlowHomes= */ false);
    }
  }

  @Override
  public void recordLimitRetry() {
    refinement.startRetry();
  }

  @Override
  public void recordUpdate() {
    hasUpdate = true;
    refinement.resetViolatedLimits();
  }

  @Override
  public void requireFullPoll() {
    refinement.requireFullPoll();
    annealer.cancelRetry();
  }

  @Override
  public void setSlowShare(double share) {
    annealer.setSlowShare(share);
    refinement.setSlowShare(share);
  }

  private void passPrices(boolean willRefine) {
    if (willRefine && !isRefining && lastSchedule.isPresent()) {
      refinement.setCostPrices(estimator.getAveragePrices());
    } else if (isRefining && !willRefine) {
      estimator.replacePrices(refinement.getAveragePrices()[0]);
    }
    isRefining = willRefine;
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
}
