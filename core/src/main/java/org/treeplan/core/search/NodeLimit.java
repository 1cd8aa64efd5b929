package org.treeplan.core.search;

import java.util.BitSet;
import java.util.List;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.plan.Aggregate;

/**
 * The limits on the sum of {@code zones}.
 *
 * @param nodeIndex see {@link LimitProof}
 * @param initialShortfallWatts of the worst slot when the search began. If the limit was violated
 *     then, no round has a worse slot, even if that would lower the summed shortfall
 */
record NodeLimit(int nodeIndex, BitSet zones, Limits limits, long initialShortfallWatts)
    implements SubsetSearch.Term {
  static NodeLimit create(int nodeIndex, BitSet zones, Limits limits, List<long[]> zoneTotals) {
    long shortfallWatts = new NodeLimit(nodeIndex, zones, limits, 0).findMaxShortfall(zoneTotals);
    return new NodeLimit(nodeIndex, zones, limits, shortfallWatts);
  }

  @Override
  public BitSet getZones() {
    return zones;
  }

  @Override
  public double computeShortfall(double[] watts) {
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      double aboveWatts = watts[slot] - (double) limits.getUpperWatts(slot);
      double belowWatts = (double) limits.getLowerWatts(slot) - watts[slot];
      sum += aboveWatts > 0 ? aboveWatts : belowWatts > 0 ? belowWatts : 0;
    }
    return sum;
  }

  boolean permitsRound(List<long[]> zoneTotals) {
    return initialShortfallWatts == 0 || findMaxShortfall(zoneTotals) <= initialShortfallWatts;
  }

  private long findMaxShortfall(List<long[]> zoneTotals) {
    return limits.findViolations(sumTotals(zoneTotals)).stream()
        .mapToLong(Limits.Violation::computeDistanceWatts)
        .max()
        .orElse(0);
  }

  long[] sumTotals(List<long[]> zoneTotals) {
    return Aggregate.sum(zones.stream().mapToObj(zoneTotals::get).toList());
  }

  boolean isViolated(List<long[]> zoneTotals) {
    return findMaxShortfall(zoneTotals) > 0;
  }

  /**
   * Returns the limit to which a nonzero {@code price} belongs: the upper one if it is positive.
   */
  long getPricedWatts(int slot, double price) {
    return price > 0 ? limits.getUpperWatts(slot) : limits.getLowerWatts(slot);
  }
}
