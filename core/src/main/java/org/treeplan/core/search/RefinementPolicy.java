package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Curvature;
import org.treeplan.core.optimize.LogitRule;
import org.treeplan.core.optimize.RateRule;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.IterationOutcome.Proposal;

/**
 * A parallel local search for any cost, limits and roster. The cost and each limit are {@link
 * SoftTerm}s. The homes of a zone price their own change exactly under its steepest term, and a
 * {@link RateRule} lets only as many move as can do so without overshooting. Zones that need few
 * moves are polled in turn. See journal/1800-curved-prices.md. Not thread-safe.
 */
final class RefinementPolicy {
  /**
   * The weighted local terms fall by this factor in each iteration in which they outweigh a limit.
   * They recover at half that rate while the limits are met.
   */
  private static final double WEIGHT_DECAY = 4;

  /** At this share, even a global cost with a weight of 0 outweighs the local terms. */
  private static final double MIN_WEIGHT_SHARE = 1e-20;

  /** Above this gap, the result comes before large pools. */
  private static final double MAX_POOLED_GAP = 0.01;

  /** A bound needs all cohorts, so every iteration with a multiple of this number polls them. */
  private static final int BOUND_INTERVAL = 7;

  /**
   * With more slow homes, polls in turn would drop their replies, and stale moves would spoil every
   * large pool.
   */
  private static final double MAX_SLOW_SHARE = 0.02;

  /** A smooth cost has its plain gradient after this share of a refinement. */
  private static final double EXACT_SHARE = 0.65;

  /** A cost other than the peak gains from filling a met limit, whose width falls to this share. */
  private static final double LAST_MET_WIDTH_SHARE = 0.5;

  /** About this share of the polled homes should move, for the cost and for a violated limit. */
  private static final double COST_MOVERS_PER_POLL = 0.14;

  private static final double LIMIT_MOVERS_PER_POLL = 0.12;

  /** Fewer homes would have too few good moves: for the cost, and per iteration of a violation. */
  private static final double MIN_COST_POLL_COUNT = 6000;

  private static final double MIN_LIMIT_POLL_COUNT = 3000;

  /** A zone without a proposal is taken to have had at least this share of {@code min_movers}. */
  private static final double UNOPENED_MOVER_SHARE = 0.5;

  /**
   * A repair leaves a local optimum by treating a share of the load as a further excess: one at its
   * start, for the largest sites, and one in every few iterations. Each decays by a power.
   */
  private static final double FIRST_REHEATED_SHARE = 0.79;

  private static final double FIRST_REHEATING_EXPONENT = 6.8;
  private static final double PERIODIC_REHEATED_SHARE = 1.6;
  private static final double PERIODIC_REHEATING_EXPONENT = 3;
  private static final int REHEATING_PERIOD = 3;

  /**
   * Every other retry reheats by this factor, for sites as large as the load of all other homes.
   */
  private static final double HOT_RETRY_FACTOR = 4;

  /** The periodic ones also fade during a repair: a limit near the optimum needs fine steps. */
  private static final double FADING_EXPONENT = 2.2;

  /** The summed local cost is worth this share of the cost saved, at the start and at the end. */
  private static final double FIRST_COMFORT_SHARE = 0.014;

  private static final double LAST_COMFORT_SHARE = 0.0055;

  /** The weight of the latest prices in their average, at the start and at the end. */
  private static final double FIRST_AVERAGE_RATE = 0.35;

  private static final double LAST_AVERAGE_RATE = 0.13;

  /** Coarse proposals keep the prices too wide for a bound, which this power narrows. */
  private static final double BOUND_EXPONENT = 1.6;

  /** Homes see this share of a term's width, because others move into the same slots. */
  private static final double CURVATURE_WIDTH_SHARE = 0.45;

  /** In an amendment, what a move from the inherited plan must gain, in temperatures. */
  private static final double INHERITED_PLAN_PRICE = 13;

  /** That price has halved once a limit has been violated for this many iterations. */
  private static final double INHERITED_PRICE_HALF_LIFE = 6;

  /** Offsets that price until a zone has corrected its rate. */
  private static final double AMENDMENT_BIAS = 3.5;

  /** The range of the secret noise in a slot, in mean loads of a home. */
  private static final double DITHER_RANGE = 1.2;

  /** Before this share of a refinement, the local costs are too equal to price their deviation. */
  private static final double UNFAIRNESS_SHARE = 0.1;

  private final SearchProblem problem;
  private final SearchParts parts;
  private final ZoneState[] zones;
  private final int slotCount;
  private final double homeWatts;
  private final SoftCost cost;
  private final List<SoftLimit> limits = new ArrayList<>();

  /** The indexes of the limits above each zone. */
  private final int[][] zoneLimits;

  private final PollPlan polls;
  private final PricedTotals[] pricedTotals;

  /** The moving average of the cost's prices, and then of each limit's. */
  private double[][] averagePrices;

  /** Limits precede the cost, so the local terms yield where no price of a limit moves homes. */
  private double weightShare = 1;

  private double slowShare;
  private boolean needsFullPoll;
  private boolean isHotRetry;

  RefinementPolicy(
      SearchProblem problem, SearchParts parts, List<NodeLimit> nodeLimits, double[][] prices) {
    this.problem = problem;
    this.parts = parts;
    zones = parts.zones();
    averagePrices = prices;

    slotCount = prices[0].length;
    homeWatts = parts.scaleWatts() / problem.countAgents();
    cost = new SoftCost(problem, slotCount);
    cost.setMultipliers(prices[0]);
    List<IntStream.Builder> paths =
        Stream.generate(IntStream::builder).limit(zones.length).toList();
    for (NodeLimit limit : nodeLimits) {
      limit.getZones().stream().forEach(zone -> paths.get(zone).add(limits.size()));
      limits.add(
          new SoftLimit(
              limit,
              problem.countAgents(limit.getZones()),
              slotCount,
              Vectors.sumMagnitudes(prices[1 + limits.size()]) / computeCostPriceSum()));
    }
    zoneLimits = paths.stream().map(path -> path.build().toArray()).toArray(int[][]::new);
    polls = new PollPlan(problem);
    pricedTotals =
        Arrays.stream(problem.zoneMinMovers())
            .mapToObj(minMovers -> new PricedTotals(minMovers, zones.length))
            .toArray(PricedTotals[]::new);
  }

  double[][] getAveragePrices() {
    return averagePrices;
  }

  /** Continues from the prices of a descent or an annealing, in which limits have none. */
  void setCostPrices(double[] prices) {
    averagePrices = new double[averagePrices.length][slotCount];
    averagePrices[0] = prices;

    cost.setMultipliers(prices);
  }

  void resetViolatedLimits() {
    limits.forEach(SoftLimit::resetIfViolated);
  }

  void startRetry() {
    resetViolatedLimits();
    isHotRetry = !isHotRetry;
  }

  void requireFullPoll() {
    needsFullPoll = true;
  }

  void setSlowShare(double share) {
    slowShare = share;
  }

  SignalPolicy.Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    return new RefinementStep(zoneTotals, schedule, progress);
  }

  private double computeCostPriceSum() {
    return slotCount * parts.computePriceUnit(averagePrices[0]);
  }

  private final class RefinementStep implements SignalPolicy.Step {
    private final List<long[]> zoneTotals;
    private final double[][] zoneWatts;
    private final double[][] pricedWatts;
    private final Schedule schedule;
    private final boolean movesFew;
    private final double costShare;
    private final RefinementGains costGains;
    private final RefinementGains[] limitGains = new RefinementGains[limits.size()];
    private final double[][] nextAveragePrices;
    private final Poll poll;
    private BitSet approved = new BitSet();

    RefinementStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
      this.zoneTotals = zoneTotals;
      this.schedule = schedule;
      zoneWatts = Vectors.convertAllWatts(zoneTotals);
      pricedWatts = selectPricedWatts(zoneWatts);
      boolean isRepair = schedule.phase() == Schedule.Phase.REPAIR;
      movesFew = problem.isAmendment() && !isRepair && progress.cycleCount() == 0;
      costShare = isRepair ? 1 : schedule.share();
      costGains = RefinementGains.createForCost(costShare, problem.countAgents());
      double reheatedShare =
          isRepair || movesFew
              ? (isHotRetry ? HOT_RETRY_FACTOR : 1) * computeReheatedShare(progress)
              : 0;
      for (int index = 0; index < limitGains.length; index++) {
        SoftLimit limit = limits.get(index);
        limit.startIteration(
            sumZones(zoneWatts, limit), computeCostPriceSum(), reheatedShare, schedule, movesFew);
        limitGains[index] = RefinementGains.createForLimit(costShare, limit, movesFew);
        if (!limit.isViolated() && !problem.getCostFunction().isPeak()) {
          limitGains[index] =
              limitGains[index].multiplyWidth(
                  Vectors.interpolateGeometrically(1, LAST_MET_WIDTH_SHARE, costShare));
        }
      }
      planPolls(progress);
      cost.setExact(costShare > EXACT_SHARE);
      updatePrices(cost, costGains);
      streamPricedLimits().forEach(index -> updatePrices(limits.get(index), limitGains[index]));
      nextAveragePrices = schedule.isSearching() ? averagePrices(progress) : averagePrices;
      int[][] weights = parts.certifier().selectWeights(schedule, selectBoundPrices(progress));
      // A cycle is repeated for a lower peak, to which the comfort then yields.
      double comfortValue =
          Math.scalb(
              Vectors.interpolateGeometrically(FIRST_COMFORT_SHARE, LAST_COMFORT_SHARE, costShare)
                  * progress.computeSaving(),
              -progress.cycleCount());
      Signal signal =
          new Signal(
              new long[0],
              Vectors.toFloats(cost.getPrices()),
              /* priceNoise= */ 0,
              /* cohortsPerDraw= */ 1,
              weights[0],
              parts
                  .localCostPricer()
                  .createPrices(
                      Aggregate.sum(zoneTotals),
                      comfortValue,
                      weightShare,
                      costShare > UNFAIRNESS_SHARE));
      List<ZoneSignal> zoneSignals =
          IntStream.range(0, zones.length).mapToObj(zone -> createSignal(zone, weights)).toList();
      poll = new Poll(signal, zoneSignals, polls.findSkippedCohorts(), polls.computePolledShare());
    }

    private double computeReheatedShare(Progress progress) {
      double periodShare =
          (double) (progress.totalIterationCount() % REHEATING_PERIOD) / REHEATING_PERIOD;
      return FIRST_REHEATED_SHARE * StrictMath.pow(1 - schedule.share(), FIRST_REHEATING_EXPONENT)
          + PERIODIC_REHEATED_SHARE
              * StrictMath.pow(1 - periodShare, PERIODIC_REHEATING_EXPONENT)
              * (movesFew ? 1 : StrictMath.pow(1 - schedule.share(), FADING_EXPONENT));
    }

    /** Sets the cohorts to poll and the movers that they should supply. */
    private void planPolls(Progress progress) {
      boolean hasLargePools =
          slowShare <= MAX_SLOW_SHARE
              && progress.best().meetsLimits()
              && (!schedule.isSearching()
                  || progress.isWithinShare(progress.computeGap(), MAX_POOLED_GAP));
      double costPolledShare = computeCostPolledShare(progress);
      for (int zone = 0; zone < zones.length; zone++) {
        double moverShare = costPolledShare > 0 ? costGains.moverShare() : 0;
        double polledShare = costPolledShare;
        for (int index : zoneLimits[zone]) {
          SoftLimit limit = limits.get(index);
          if (limit.isViolated()) {
            double share = limitGains[index].moverShare();
            moverShare = Math.max(moverShare, share);
            polledShare =
                Math.max(
                    polledShare,
                    Math.max(
                        share / LIMIT_MOVERS_PER_POLL,
                        MIN_LIMIT_POLL_COUNT
                            * limit.getViolatedIterationCount()
                            / limit.getHomeCount()));
          }
        }
        int minMovers = problem.zoneMinMovers()[zone];
        // An amendment moves too few homes to learn how many can.
        boolean knowsFlexibleCount = !problem.isAmendment() && zones[zone].maxMoverCount() > 0;
        polls.planZone(
            zone,
            Math.min(1, polledShare),
            moverShare,
            hasLargePools ? zones[zone].computePoolSize(minMovers) : minMovers,
            knowsFlexibleCount ? zones[zone].maxMoverCount() : problem.zoneSizes()[zone]);
      }
    }

    private double computeCostPolledShare(Progress progress) {
      boolean servesOnlyLimits =
          (movesFew || schedule.phase() == Schedule.Phase.REPAIR)
              && limits.stream().anyMatch(SoftLimit::isViolated);
      if (needsFullPoll) {
        return 1;
      }
      if (schedule.isSearching() && servesOnlyLimits) {
        return 0;
      }
      return schedule.share() == 1
              || progress.iterationCount() % BOUND_INTERVAL == 0
              || slowShare > MAX_SLOW_SHARE
          ? 1
          : Math.max(
              costGains.moverShare() / COST_MOVERS_PER_POLL,
              MIN_COST_POLL_COUNT / problem.countAgents());
    }

    private void updatePrices(SoftTerm term, RefinementGains gains) {
      double variance = 0;
      double poolCount = 0;
      for (int zone : term.getZones().stream().toArray()) {
        double moveWatts = zones[zone].moveWatts();
        variance += polls.getMoverTarget(zone) * moveWatts * moveWatts;
        poolCount += polls.estimatePoolCount(zone);
      }
      if (poolCount > 0) {
        term.updatePrices(
            addDither(sumZones(pricedWatts, term)),
            gains,
            new SoftTerm.Scales(Math.sqrt(variance / slotCount), poolCount, homeWatts));
      }
    }

    /** The noise is a function of the secret total, so that repeated prices do not average it. */
    private double[] addDither(double[] watts) {
      long seed = 0;
      for (double slotWatts : watts) {
        seed = new SplittableRandom(seed + (long) slotWatts).nextLong();
      }
      return PriceEstimator.addDither(watts, seed, DITHER_RANGE * homeWatts);
    }

    /**
     * While the total is unchanged, so is its dither, and consecutive prices would give the
     * rejected sum exactly. A sum of 0 gets no dither, which would be a constant bias.
     */
    private void updateMultipliers(
        SoftTerm term, double[][] watts, double[][] rejectedWatts, RefinementGains gains) {
      double[] rejected = sumZones(rejectedWatts, term);
      term.updateMultipliers(
          addDither(sumZones(watts, term)),
          Vectors.sumMagnitudes(rejected) == 0 ? rejected : addDither(rejected),
          gains);
    }

    private double[][] averagePrices(Progress progress) {
      double[][] prices =
          Stream.concat(Stream.of(cost), limits.stream())
              .map(SoftTerm::getPrices)
              .toArray(double[][]::new);
      double rate =
          progress.totalIterationCount() == 0
              ? 1
              : Vectors.interpolateGeometrically(FIRST_AVERAGE_RATE, LAST_AVERAGE_RATE, costShare);
      double[][] average = Vectors.interpolateRows(averagePrices, prices, rate);
      for (int index = 0; index < limits.size(); index++) {
        if (limits.get(index).isConceded()) {
          // Its proof needs the prices of the real limit.
          average[1 + index] = averagePrices[1 + index];
        } else if (!limits.get(index).hasPrices()) {
          average[1 + index] = prices[1 + index];
        }
      }
      return average;
    }

    /**
     * The prices of a small node keep room for whole loads, which the linear relaxation does not
     * need. So every other bound ignores the limits, or has narrower prices if none binds.
     */
    private double[][] selectBoundPrices(Progress progress) {
      if (!schedule.isSearching() || progress.iterationCount() % 2 == 1) {
        return nextAveragePrices;
      }
      double[][] prices = new double[nextAveragePrices.length][];
      Arrays.fill(prices, new double[slotCount]);
      prices[0] = nextAveragePrices[0];
      if (problem.getCostFunction().isPeak() && limits.stream().noneMatch(SoftLimit::hasPrices)) {
        double[] narrow =
            Arrays.stream(prices[0]).map(price -> StrictMath.pow(price, BOUND_EXPONENT)).toArray();
        prices[0] =
            problem
                .getCostFunction()
                .projectPeakPrices(
                    Vectors.multiplyVector(narrow, 1 / Vectors.sumMagnitudes(narrow)));
      }
      return prices;
    }

    private ZoneSignal createSignal(int zone, int[][] weights) {
      if (!polls.isPolled(zone)) {
        return ZoneSignal.NONE;
      }
      SoftTerm steepest = cost;
      RefinementGains gains = costGains;
      double maxSlope = cost.getWidthWatts() > 0 ? 1 / cost.getWidthWatts() : 0;
      double[] limitPrices = new double[slotCount];
      int[] weightSum = new int[slotCount];
      for (int index : zoneLimits[zone]) {
        SoftLimit limit = limits.get(index);
        Vectors.addScaled(limitPrices, 1, limit.getPrices());
        Arrays.setAll(weightSum, slot -> weightSum[slot] + weights[1 + index][slot]);
        if (limit.hasPrices() && limit.getPriceSum() / limit.getWidthWatts() > maxSlope) {
          maxSlope = limit.getPriceSum() / limit.getWidthWatts();
          steepest = limit;
          gains = limitGains[index];
        }
      }
      ChoiceRule rule = createRule(zone, limitPrices, gains);
      float widthWatts = (float) (CURVATURE_WIDTH_SHARE * steepest.getWidthWatts());
      float[] curvedPrices = new float[0];
      if (steepest instanceof SoftLimit) {
        curvedPrices = Vectors.toFloats(steepest.getPrices());
        Vectors.addScaled(limitPrices, -1, steepest.getPrices());
      }
      return new ZoneSignal(
          Vectors.compactVector(limitPrices),
          Arrays.stream(weightSum).allMatch(weight -> weight == 0) ? new int[0] : weightSum,
          rule,
          polls.getPoolSize(zone),
          new Curvature(curvedPrices, widthWatts));
    }

    private ChoiceRule createRule(int zone, double[] limitPrices, RefinementGains gains) {
      double[] prices = limitPrices.clone();
      Vectors.addScaled(prices, 1, cost.getPrices());
      double moveWatts = Vectors.roundCoarsely(zones[zone].moveWatts());
      double temperature =
          moveWatts
              * (parts.computePriceNorm(prices) + cost.getDamping() * moveWatts)
              / gains.selectivity();
      double bias =
          zones[zone].computeBias()
              + (movesFew ? AMENDMENT_BIAS : 0)
              + StrictMath.log(polls.getMoverTarget(zone) / polls.countPolledHomes(zone))
              + gains.sizeExponent() * StrictMath.log(moveWatts);
      int violatedCount =
          Arrays.stream(zoneLimits[zone])
              .map(index -> limits.get(index).getViolatedIterationCount())
              .max()
              .orElse(0);
      return new ChoiceRule(
          /* noise= */ 0,
          /* threshold= */ 0,
          (float) cost.getDamping(),
          (float)
              (movesFew
                  ? temperature
                      * INHERITED_PLAN_PRICE
                      / (1 + violatedCount / INHERITED_PRICE_HALF_LIFE)
                  : 0),
          LogitRule.NONE,
          new RateRule((float) temperature, (float) bias, (float) gains.sizeExponent()));
    }

    @Override
    public Poll getPoll() {
      return poll;
    }

    @Override
    public BitSet approveProposals(List<Proposal> proposals) {
      if (schedule.phase() == Schedule.Phase.PROOF) {
        // Each gain between two proofs would become a round.
        return new BitSet();
      }
      List<SoftTerm> terms = Stream.concat(Stream.of(cost), limits.stream()).toList();
      approved =
          new SubsetSearch(
                  terms, zoneWatts, proposals, delta -> parts.priceLocalCosts(poll.signal(), delta))
              .findSubset();
      return approved;
    }

    @Override
    public OptionalDouble recordOutcome(IterationOutcome outcome) {
      if (outcome.replyCount() > 0 && schedule.isSearching()) {
        learnFrom(outcome);
      }
      OptionalDouble bound =
          outcome.replyCount() > 0 && poll.polledShare() == 1
              ? parts.estimateBound(zoneTotals)
              : OptionalDouble.empty();
      polls.advanceTurns();
      needsFullPoll = false;
      return bound;
    }

    private void learnFrom(IterationOutcome outcome) {
      averagePrices = nextAveragePrices;

      double[][] rejectedWatts = new double[zones.length][slotCount];
      int[] moverCounts = new int[zones.length];
      double[] squares = new double[zones.length];
      for (int index = 0; index < outcome.proposals().size(); index++) {
        Proposal proposal = outcome.proposals().get(index);
        double[] watts = Vectors.convertWatts(proposal.delta());
        moverCounts[proposal.zone()] += proposal.moverCount();
        squares[proposal.zone()] += Vectors.computeDot(watts, watts);
        Vectors.addScaled(rejectedWatts[proposal.zone()], approved.get(index) ? 0 : 1, watts);
      }
      BitSet polledZones = new BitSet();
      IntStream.range(0, zones.length).filter(polls::isPolled).forEach(polledZones::set);
      // A pool can also stay closed for its lookahead or its anonymity count.
      double unopenedPerZone =
          Math.max(0.0, outcome.moverCount() - Arrays.stream(moverCounts).sum())
              / Math.max(1, polledZones.cardinality());
      polledZones.stream()
          .forEach(zone -> recordMovers(zone, moverCounts[zone], unopenedPerZone, squares[zone]));
      double[][] nextWatts = Vectors.convertAllWatts(outcome.zoneTotals());
      for (List<Proposal> proposals : IterationOutcome.groupByZone(outcome.proposals())) {
        pricedTotals[proposals.get(0).zone()].recordProposals(proposals);
      }
      double[][] pricedNext = selectPricedWatts(nextWatts);
      double[][] pricedRejected =
          Features.addRows(
              selectPricedWatts(Features.addRows(nextWatts, 1, rejectedWatts)), -1, pricedNext);
      updateMultipliers(cost, pricedNext, pricedRejected, costGains);
      for (int index = 0; index < limitGains.length; index++) {
        SoftLimit limit = limits.get(index);
        if (limit.getZones().intersects(polledZones)) {
          if (limit.hasPrices()) {
            updateMultipliers(limit, pricedNext, pricedRejected, limitGains[index]);
          }
          limit.updateWeight(sumZones(nextWatts, limit), sumZones(rejectedWatts, limit), costShare);
        }
      }
      updateWeightShare();
    }

    /** The root learns only the sum of all zones' movers in pools that have stayed closed. */
    private void recordMovers(int zone, int moverCount, double unopenedCount, double squaredWatts) {
      double count =
          Math.max(
              moverCount + unopenedCount, UNOPENED_MOVER_SHARE * problem.zoneMinMovers()[zone]);
      zones[zone] = zones[zone].correctRate(polls.getMoverTarget(zone) / count);
      if (moverCount > 0) {
        int flexibleCount = (int) Math.min(problem.zoneSizes()[zone], 2L * moverCount);
        zones[zone] = zones[zone].recordSizes(Math.sqrt(squaredWatts / moverCount), flexibleCount);
      }
    }

    private void updateWeightShare() {
      if (problem.getObjective().weights().isZero()) {
        return;
      }
      if (limits.stream().anyMatch(SoftLimit::isSaturated)) {
        weightShare = Math.max(MIN_WEIGHT_SHARE, weightShare / WEIGHT_DECAY);
      } else if (limits.stream().noneMatch(SoftLimit::isViolated)) {
        weightShare = Math.min(1, weightShare * Math.sqrt(WEIGHT_DECAY));
      }
    }
  }

  private double[][] selectPricedWatts(double[][] zoneWatts) {
    double[][] pricedWatts = new double[zoneWatts.length][];
    Arrays.setAll(pricedWatts, zone -> pricedTotals[zone].selectTotal(zoneWatts[zone]));
    return pricedWatts;
  }

  private IntStream streamPricedLimits() {
    return IntStream.range(0, limits.size()).filter(index -> limits.get(index).hasPrices());
  }

  private static double[] sumZones(double[][] zoneWatts, SoftTerm term) {
    return Vectors.sumRows(zoneWatts, term.getZones());
  }
}
