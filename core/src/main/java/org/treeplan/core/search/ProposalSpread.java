package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.IterationOutcome.Proposal;

/**
 * How the proposals of one iteration differ within their zones, extrapolated to all homes.
 *
 * @param deviations {@link Features} whose outer products add up to the covariance of all moves
 * @param independentCount their degrees of freedom
 * @param moverCounts of each zone
 * @param moveWatts the root mean square of a move's norm; 0 if unknown
 */
record ProposalSpread(
    List<double[]> deviations, int independentCount, double[] moverCounts, double moveWatts) {
  /** A square counts up to this multiple of the geometric mean, so that no large site dominates. */
  private static final double MAX_SQUARE_RATIO = 2;

  /**
   * Measures the spread of {@code proposals}.
   *
   * @param laggingCohorts have answered a longer step than the others, which is no variance
   * @param replyShares the share of each zone's homes that have replied
   */
  static ProposalSpread measure(
      List<Proposal> proposals, BitSet laggingCohorts, double[] replyShares) {
    List<double[]> deviations = new ArrayList<>();
    double[] moverCounts = new double[replyShares.length];
    double measuredMoverCount = 0;
    int independentCount = 0;
    for (List<Proposal> offered : IterationOutcome.groupByZone(proposals)) {
      int zone = offered.get(0).zone();
      List<Proposal> group =
          offered.stream().filter(each -> !each.cohorts().intersects(laggingCohorts)).toList();
      double replyShare = replyShares[zone] * Math.max(1, group.size()) / offered.size();
      int moverCount = group.stream().mapToInt(Proposal::moverCount).sum();
      moverCounts[zone] = moverCount / replyShare;
      if (group.size() > 1 && moverCount > 0) {
        double[] sum =
            Features.convertAggregate(Aggregate.sum(group.stream().map(Proposal::delta).toList()));
        double factor = Math.sqrt(group.size() / (group.size() - 1.0) / replyShare);
        for (Proposal proposal : group) {
          double[] deviation = Features.convertAggregate(proposal.delta());
          Vectors.addScaled(deviation, -(double) proposal.moverCount() / moverCount, sum);
          deviations.add(Vectors.multiplyVector(deviation, factor));
        }
        measuredMoverCount += moverCounts[zone];
        independentCount += group.size() - 1;
      }
    }
    if (independentCount < 2) {
      return new ProposalSpread(List.of(), 0, moverCounts, 0);
    }
    double maxSquare =
        MAX_SQUARE_RATIO
            * StrictMath.exp(
                deviations.stream().mapToDouble(each -> StrictMath.log1p(computeSquare(each))).sum()
                    / deviations.size());
    double squareSum =
        deviations.stream().mapToDouble(each -> Math.min(maxSquare, computeSquare(each))).sum();
    // A zone with one proposal is taken to vary like the others.
    double coverage = Arrays.stream(moverCounts).sum() / measuredMoverCount;
    deviations.replaceAll(
        each ->
            Vectors.multiplyVector(
                each, Math.sqrt(coverage * maxSquare / Math.max(maxSquare, computeSquare(each)))));
    return new ProposalSpread(
        deviations, independentCount, moverCounts, Math.sqrt(squareSum / measuredMoverCount));
  }

  /** Returns the variance of the moves' sum along {@code direction}. */
  double computeVariance(double[] direction) {
    return deviations.stream()
        .mapToDouble(deviation -> Vectors.computeDot(direction, deviation))
        .map(projection -> projection * projection)
        .sum();
  }

  private static double computeSquare(double[] features) {
    double[] watts = Features.copyWatts(features);
    return Vectors.computeDot(watts, watts);
  }
}
