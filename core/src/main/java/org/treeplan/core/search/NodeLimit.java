package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.plan.Aggregate;

/**
 * The limits on the sum of some zones, and how the search treats their violation. Not thread-safe.
 *
 * <pre>
 * open -> conceded, when the search stalls;  conceded -> held, when its shortfall stops falling
 * conceded, held -> open, when it is met or its proof fails
 * </pre>
 *
 * <p>An open limit may get worse in an iteration, to leave a local optimum. A conceded one is taken
 * to be infeasible: its shortfall only falls, so it keeps no better total from becoming a round.
 */
final class NodeLimit implements SubsetSearch.Term {
  /** A conceded limit is held after this many iterations without a lower shortfall. */
  private static final int MAX_STALLED_COUNT = 12;

  private static final long[] NO_MARGIN = {0};

  private final int nodeIndex;
  private final BitSet zones;
  private final Limits limits;

  private final boolean boundsEachSlot;

  /**
   * By how much a round may exceed the limits: in each slot if {@link #boundsEachSlot}, otherwise
   * one value for all. Empty for a limit that was met at the start, which needs no bounds.
   */
  private long[] marginWatts = {};

  private boolean isConceded;
  private int stalledCount;

  /** Whether the last searched total was outside the bounds. */
  private boolean isOutOfBounds;

  /**
   * Creates a limit whose worst slot no round makes worse than in {@code zoneTotals}.
   *
   * @param nodeIndex see {@link LimitProof}
   * @param boundsEachSlot whether no round makes any other slot's shortfall worse either
   */
  NodeLimit(
      int nodeIndex, BitSet zones, Limits limits, List<long[]> zoneTotals, boolean boundsEachSlot) {
    this.nodeIndex = nodeIndex;
    this.zones = zones;
    this.limits = limits;
    this.boundsEachSlot = boundsEachSlot;
    acceptShortfalls(zoneTotals);
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  @Override
  public BitSet getZones() {
    return zones;
  }

  @Override
  public double computeShortfall(double[] watts) {
    return sumDistances(NO_MARGIN, watts);
  }

  /** Returns by how much {@code watts} is outside what a round may have, summed over the slots. */
  double computeBoundExcess(double[] watts) {
    return marginWatts.length == 0 ? 0 : sumDistances(marginWatts, watts);
  }

  /** Returns each slot's excess over the upper limit, and then each one's below the lower. */
  double[] computeExcesses(double[] watts) {
    return computeExcesses(limits, watts);
  }

  /** Like {@link #computeExcesses(double[])}, for what a round may have. */
  double[] computeBoundExcesses(double[] watts) {
    return computeExcesses(createBounds(), watts);
  }

  private static double[] computeExcesses(Limits range, double[] watts) {
    double[] excesses = new double[2 * watts.length];
    for (int slot = 0; slot < watts.length; slot++) {
      excesses[slot] = watts[slot] - (double) range.getUpperWatts(slot);
      excesses[watts.length + slot] = (double) range.getLowerWatts(slot) - watts[slot];
    }
    return excesses;
  }

  boolean permitsRound(List<long[]> zoneTotals) {
    return marginWatts.length == 0
        || createBounds().findViolations(sumTotals(zoneTotals)).isEmpty();
  }

  /** Lets rounds have the shortfalls of {@code zoneTotals} too. */
  void acceptShortfalls(List<long[]> zoneTotals) {
    long[] total = sumTotals(zoneTotals);
    List<Limits.Violation> violations = limits.findViolations(total);
    if (violations.isEmpty()) {
      return;
    }
    marginWatts = Arrays.copyOf(marginWatts, boundsEachSlot ? Aggregate.getSlotCount(total) : 1);
    for (Limits.Violation violation : violations) {
      int index = boundsEachSlot ? violation.slot() : 0;
      marginWatts[index] = Math.max(marginWatts[index], violation.computeDistanceWatts());
    }
  }

  /** Returns what no round may exceed. Thousands of nodes would take megabytes to store that. */
  private Limits createBounds() {
    if (marginWatts.length == 0) {
      return Limits.NONE;
    }
    long[] lowerWatts = limits.lowerWatts().clone();
    long[] upperWatts = limits.upperWatts().clone();
    Arrays.setAll(lowerWatts, slot -> lowerWatts[slot] - marginWatts[boundsEachSlot ? slot : 0]);
    Arrays.setAll(upperWatts, slot -> upperWatts[slot] + marginWatts[boundsEachSlot ? slot : 0]);
    return new Limits(lowerWatts, upperWatts);
  }

  boolean isConceded() {
    return isConceded;
  }

  void setConceded(boolean newValue) {
    stalledCount = isConceded && newValue ? stalledCount : 0;
    isConceded = newValue;
  }

  /** Returns whether the limit is conceded, and homes no longer move to lower its shortfall. */
  boolean isHeld() {
    return isConceded && stalledCount >= MAX_STALLED_COUNT;
  }

  /** Takes the total after an iteration in which homes below the limit could move. */
  void recordAttempt(double[] watts, boolean hasGained) {
    isOutOfBounds = computeBoundExcess(watts) > 0;
    stalledCount = hasGained && !isHeld() ? 0 : stalledCount + 1;
  }

  /** Opens a limit whose proof has failed, unless it has just kept a total from being a round. */
  void recordFailedProof() {
    setConceded(isOutOfBounds);
  }

  void hold() {
    isConceded = true;
    stalledCount = MAX_STALLED_COUNT;
  }

  /** Tries again to lower the shortfall of a held limit, because other homes can move. */
  void resumeAttempts() {
    stalledCount = 0;
  }

  /** Returns the shortfall of the worst slot, as a share of its total or its limit. */
  double computeShortfallShare(List<long[]> zoneTotals) {
    return limits.findViolations(sumTotals(zoneTotals)).stream()
        .mapToDouble(
            slot ->
                slot.computeDistanceWatts()
                    / (double) Math.max(Math.abs(slot.totalWatts()), Math.abs(slot.limitWatts())))
        .max()
        .orElse(0);
  }

  private double sumDistances(long[] margins, double[] watts) {
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      double margin = (double) margins[Math.min(slot, margins.length - 1)];
      double aboveWatts = watts[slot] - ((double) limits.getUpperWatts(slot) + margin);
      double belowWatts = ((double) limits.getLowerWatts(slot) - margin) - watts[slot];
      sum += aboveWatts > 0 ? aboveWatts : belowWatts > 0 ? belowWatts : 0;
    }
    return sum;
  }

  long[] sumTotals(List<long[]> zoneTotals) {
    return Aggregate.sum(zones.stream().mapToObj(zoneTotals::get).toList());
  }

  boolean isViolated(List<long[]> zoneTotals) {
    return !limits.findViolations(sumTotals(zoneTotals)).isEmpty();
  }

  /**
   * Returns the limit to which a nonzero {@code price} belongs: the upper one if it is positive.
   */
  long getPricedWatts(int slot, double price) {
    return price > 0 ? limits.getUpperWatts(slot) : limits.getLowerWatts(slot);
  }
}
