package org.treeplan.core.search;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Vectors;

/**
 * A limit in a refinement: a weight times the {@link SoftMaximum} of its excess in each slot. The
 * weight rises while the limit or its proposals are in violation, and otherwise falls to 0. Prices
 * are positive at the upper limit and negative at the lower one. Once the limit is met, no approval
 * violates it again.
 *
 * <p>A {@linkplain NodeLimit conceded} limit is priced as if each violated slot were just met, so
 * those slots do not outweigh the others, which must stay within their bounds.
 */
final class SoftLimit extends SoftTerm {
  private static final CostFunction PEAK = Objective.of("peak").getCostFunction();

  /** The range of a weight other than 0, and the least one of a violated limit. */
  private static final double MIN_WEIGHT = 0.049;

  private static final double MAX_WEIGHT = 63;
  private static final double MIN_VIOLATED_WEIGHT = 2.1;

  /** The change of the weight's logarithm: if violated, if only the proposals are, and else. */
  private static final double VIOLATED_WEIGHT_RATE = 0.18;

  private static final double BINDING_WEIGHT_RATE = 0.12;
  private static final double SLACK_WEIGHT_RATE = 0.42;

  /** With more widths of room in every slot, the weight falls whatever has been proposed. */
  private static final double MAX_ROOM = 0.82;

  /** The last two fall to this share during a refinement, so that the weight converges. */
  private static final double LAST_WEIGHT_STEP = 0.3;

  /**
   * Any excess raises a multiplier's logarithm by this, because the dither can hide a small one.
   */
  private static final double VIOLATED_SLOT_RATE = 0.2;

  /** The same for a conceded limit, in a slot that the proposals would take out of its bounds. */
  private static final double BOUND_SLOT_RATE = 0.5;

  private static final double MULTIPLIER_DECAY = 0.002;
  private static final double MULTIPLIER_LOG_RANGE = 14;

  /** The width grows by this share of the removable excess. */
  private static final double WIDTH_PER_EXCESS = 0.26;

  /** The factors on the removable excess after an iteration with a gain, and without. */
  private static final double REMOVABLE_GROWTH = 1.2;

  private static final double REMOVABLE_DECAY = 0.4;

  /** An excess counts up to this many widths, or an infeasible slot would take all prices. */
  private static final double MAX_PRICED_EXCESS = 5;

  /** Factors on a shortfall in an approval: a met limit ranks first, and a node before the run. */
  private static final double MET_PRIORITY = 0x1p60;

  private static final double NODE_PRIORITY = 0x1p20;

  /** No approval raises a shortfall after this share of a phase. */
  private static final double STRICT_SHARE = 0.82;

  private final NodeLimit limit;
  private final int homeCount;
  private final int slotCount;
  private SoftMaximum maximum;

  /** The sum of the prices' magnitudes, relative to {@link #costPriceSum}. */
  private double weight;

  private double costPriceSum = 1;
  private double shortfallWatts;
  private double loadWatts = 1;

  /** The part of the highest excess that larger steps may still remove. */
  private double removableWatts;

  /** The excesses beyond {@link #MAX_PRICED_EXCESS}, as negative values, and their indexes. */
  private double[] unpricedWatts = {};

  private int[] unpricedIndexes = {};

  private int violatedIterationCount;
  private double reheatedShare;
  private boolean forbidsRise;
  private boolean enforcesBounds;
  private boolean isConceded;

  SoftLimit(NodeLimit limit, int homeCount, int slotCount, double weight) {
    super(limit.getZones(), slotCount);
    this.limit = limit;
    this.homeCount = homeCount;
    this.slotCount = slotCount;
    this.weight = weight;
    maximum = new SoftMaximum(PEAK, 2 * slotCount);
  }

  /**
   * Forgets what held only for the earlier homes, with which the limit may have been infeasible.
   */
  void resetIfViolated() {
    if (isViolated()) {
      maximum = new SoftMaximum(PEAK, 2 * slotCount);
      weight = MIN_VIOLATED_WEIGHT;
      shortfallWatts = 0;
      violatedIterationCount = 0;
    }
  }

  int getHomeCount() {
    return homeCount;
  }

  /** Returns whether homes should move to lower a shortfall. */
  boolean isViolated() {
    return shortfallWatts > 0 && !limit.isHeld();
  }

  boolean isConceded() {
    return limit.isConceded();
  }

  int getViolatedIterationCount() {
    return violatedIterationCount;
  }

  boolean hasPrices() {
    return weight > 0;
  }

  /** Returns whether the limit is violated although its weight can rise no further. */
  boolean isSaturated() {
    return isViolated() && weight >= MAX_WEIGHT;
  }

  double getPriceSum() {
    return weight * costPriceSum;
  }

  /** Returns the excess that the next moves should remove, as a share of the load. */
  double computeRemovableShare() {
    return Vectors.roundCoarsely(removableWatts / loadWatts + reheatedShare);
  }

  /**
   * Takes the exact total before an iteration.
   *
   * @param newReheatedShare of the load is treated as a further excess, if there is any
   * @param movesFew whether this is an amendment's first phase, which may leave the bounds for a
   *     time
   */
  void startIteration(
      double[] watts,
      double newCostPriceSum,
      double newReheatedShare,
      Schedule schedule,
      boolean movesFew) {
    if (schedule.isSearching() && isConceded != limit.isConceded()) {
      isConceded = limit.isConceded();
      resetIfViolated();
    }
    double previousWatts = shortfallWatts;
    shortfallWatts = limit.computeShortfall(watts);
    costPriceSum = newCostPriceSum;
    forbidsRise = isConceded || schedule.share() > STRICT_SHARE;
    enforcesBounds =
        isConceded || (schedule.phase() != Schedule.Phase.REPAIR && (forbidsRise || !movesFew));
    // A large node would move many homes, so it is reheated fully only after a long violation.
    reheatedShare =
        isViolated()
            ? newReheatedShare * Math.min(1, violatedIterationCount / Math.sqrt(homeCount))
            : 0;
    violatedIterationCount = isViolated() ? violatedIterationCount + 1 : 0;
    if (!isViolated()) {
      removableWatts = 0;
      return;
    }
    double excessWatts = Vectors.findMax(limit.computeExcesses(watts));
    loadWatts = Math.max(excessWatts, Vectors.computeMeanMagnitude(watts));
    weight = Math.max(weight, MIN_VIOLATED_WEIGHT);
    double keptWatts =
        removableWatts * (shortfallWatts < previousWatts ? REMOVABLE_GROWTH : REMOVABLE_DECAY);
    removableWatts = previousWatts == 0 ? excessWatts : Math.min(excessWatts, keptWatts);
  }

  @Override
  void updatePrices(double[] watts, RefinementGains gains, Scales scales) {
    widthWatts =
        Vectors.roundCoarsely(
            gains.computeWidthWatts(scales)
                + WIDTH_PER_EXCESS * computeRemovableShare() * loadWatts);
    approvalWidthWatts = gains.computeApprovalWidthWatts(widthWatts, scales);
    double[] unpriced =
        Arrays.stream(limit.computeExcesses(watts))
            .map(excess -> Math.min(0, (isConceded ? 0 : MAX_PRICED_EXCESS) * widthWatts - excess))
            .toArray();
    unpricedIndexes =
        IntStream.range(0, unpriced.length).filter(index -> unpriced[index] != 0).toArray();
    unpricedWatts = Arrays.stream(unpricedIndexes).mapToDouble(index -> unpriced[index]).toArray();
    double[] sides = maximum.computePrices(computePricedExcesses(watts), widthWatts);
    prices =
        Vectors.createVector(
            slotCount, slot -> getPriceSum() * (sides[slot] - sides[slotCount + slot]));
  }

  @Override
  public double computeValue(double[] watts) {
    return hasPrices() && approvalWidthWatts > 0
        ? getPriceSum() * maximum.computeValue(computePricedExcesses(watts), approvalWidthWatts)
        : 0;
  }

  @Override
  public double computeShortfall(double[] watts) {
    double trialWatts = limit.computeShortfall(watts);
    if (shortfallWatts == 0) {
      return MET_PRIORITY * trialWatts;
    }
    return (enforcesBounds ? MET_PRIORITY * limit.computeBoundExcess(watts) : 0)
        + (limit.getNodeIndex() == Grid.NO_NODE ? 1 : NODE_PRIORITY)
            * (forbidsRise || trialWatts == 0 ? trialWatts : shortfallWatts);
  }

  @Override
  void updateMultipliers(double[] watts, double[] rejectedWatts, RefinementGains gains) {
    double[] rejected =
        Vectors.createVector(
            2 * slotCount,
            index -> index < slotCount ? rejectedWatts[index] : -rejectedWatts[index - slotCount]);
    double[] excesses = limit.computeExcesses(watts);
    if (isConceded) {
      Arrays.setAll(excesses, index -> Math.min(0, excesses[index]));
    }
    maximum.raiseMultipliers(gains.computeRises(excesses, rejected, widthWatts));
    maximum.decayMultipliers(MULTIPLIER_DECAY, MULTIPLIER_LOG_RANGE);
  }

  /** Takes the exact total after an approval, when {@code share} of the refinement is done. */
  void updateWeight(double[] watts, double[] rejectedWatts, double share) {
    double[] offeredWatts = watts.clone();
    Vectors.addScaled(offeredWatts, 1, rejectedWatts);
    double stepShare = Vectors.interpolateGeometrically(1, LAST_WEIGHT_STEP, share);
    double nextWatts = limit.computeShortfall(watts);
    limit.recordAttempt(watts, nextWatts < shortfallWatts);
    if (isConceded) {
      raiseMultipliers(limit.computeBoundExcesses(offeredWatts), BOUND_SLOT_RATE);
    }
    if (nextWatts > 0 && !limit.isHeld()) {
      weight *= StrictMath.exp(VIOLATED_WEIGHT_RATE);
      raiseMultipliers(limit.computeExcesses(watts), isConceded ? 0 : VIOLATED_SLOT_RATE);
    } else if (hasPrices()
        && Vectors.findMax(limit.computeExcesses(watts)) < -MAX_ROOM * widthWatts) {
      weight *= StrictMath.exp(-SLACK_WEIGHT_RATE);
    } else if (limit.computeShortfall(offeredWatts) > nextWatts) {
      weight = Math.max(MIN_WEIGHT, weight) * StrictMath.exp(BINDING_WEIGHT_RATE * stepShare);
    } else {
      weight *= StrictMath.exp(-SLACK_WEIGHT_RATE * stepShare);
    }
    weight = Math.min(MAX_WEIGHT, weight);
    if (hasPrices() && weight < MIN_WEIGHT) {
      weight = 0;
      prices = new double[slotCount];
      maximum = new SoftMaximum(PEAK, 2 * slotCount);
    }
  }

  private double[] computePricedExcesses(double[] watts) {
    double[] excesses = limit.computeExcesses(watts);
    for (int rank = 0; rank < unpricedIndexes.length; rank++) {
      excesses[unpricedIndexes[rank]] += unpricedWatts[rank];
    }
    return excesses;
  }

  private void raiseMultipliers(double[] excesses, double rate) {
    maximum.raiseMultipliers(
        Arrays.stream(excesses).map(excess -> excess > 0 ? rate : 0).toArray());
  }
}
