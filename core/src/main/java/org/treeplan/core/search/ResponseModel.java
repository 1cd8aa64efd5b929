package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.IterationOutcome.Proposal;

/**
 * Estimates from the proposals how far each zone's total follows a change of its prices. By the
 * fluctuation-dissipation relation, that is the covariance of its moves, divided by the gain at
 * which a home moves. Not thread-safe.
 */
final class ResponseModel {
  /** The step factor is constant where a zone responds this many times as much as predicted. */
  private static final double TARGET_RESPONSE_RATIO = 1.3;

  private static final double STEP_FACTOR_RATE = 0.15;
  private static final double MAX_STEP_FACTOR = 6;

  /** The share of the last price change in a marginal gain. */
  private static final double PRICE_CHANGE_SHARE = 0.3;

  /** Multiplies the Newton step. */
  private static final double STEP_GAIN = 7.6;

  /** See {@link MoveCovariance#computeMatrix}. */
  private static final double RIDGE = 0.14;

  /**
   * So few movers cannot correct each slot separately: the ridge is then as large as the
   * covariance.
   */
  private static final double RIDGE_MOVER_COUNT = 100;

  private static final double DIAGONAL_RIDGE_FACTOR = 3.2;

  private static final int SOLVER_STEP_COUNT = 60;

  private final int[] zoneMinMovers;

  private final MoveCovariance covariance;
  private final ZoneState[] zones;
  private double stepFactor;

  ResponseModel(int[] zoneMinMovers, int slotCount, ZoneState[] zones, double stepFactor) {
    this.zoneMinMovers = zoneMinMovers;

    this.zones = zones;
    this.stepFactor = stepFactor;
    covariance = new MoveCovariance(slotCount);
  }

  double getStepFactor() {
    return stepFactor;
  }

  /** {@code needsMovers} says whether each zone should have had a proposal. */
  void recordProposals(IterationOutcome outcome, boolean needsMovers) {
    List<double[]> samples = new ArrayList<>();
    int independentCount = 0;
    int openedMoverCount = outcome.proposals().stream().mapToInt(Proposal::moverCount).sum();
    long unopenedZoneCount =
        zones.length - outcome.proposals().stream().map(Proposal::zone).distinct().count();
    int moversPerUnopenedZone =
        (int)
            (Math.max(0, outcome.moverCount() - openedMoverCount) / Math.max(1, unopenedZoneCount));
    Map<Integer, List<Proposal>> zoneProposals =
        outcome.proposals().stream().collect(Collectors.groupingBy(Proposal::zone));
    for (int zone = 0; zone < zones.length; zone++) {
      List<Proposal> proposals = zoneProposals.getOrDefault(zone, List.of());
      int moverCount = proposals.stream().mapToInt(Proposal::moverCount).sum();
      if (moverCount > 0) {
        double[] sum =
            Vectors.convertWatts(Aggregate.sum(proposals.stream().map(Proposal::delta).toList()));
        List<double[]> deviations = computeDeviations(proposals, sum, moverCount);
        int count = Math.max(1, proposals.size() - 1);
        // The geometric mean ignores a pool that an earlier rejection has left behind.
        double logSquare =
            deviations.stream()
                .mapToDouble(watts -> StrictMath.log(1 + Vectors.computeDot(watts, watts)))
                .average()
                .orElseThrow();
        double square = StrictMath.exp(logSquare) * proposals.size() * proposals.size() / count;
        double deviationWatts = Math.sqrt(square / moverCount);
        double meanWatts = Math.sqrt(Vectors.computeDot(sum, sum)) / moverCount;
        // Nearly equal moves have no deviation, which would predict that the total ignores prices.
        zones[zone] = zones[zone].recordMoves(Math.max(deviationWatts, meanWatts), count);
        samples.addAll(
            meanWatts > deviationWatts ? Collections.nCopies(proposals.size(), sum) : deviations);
        independentCount += count;
      }
      double target = needsMovers ? zones[zone].computeMoverTarget(zoneMinMovers[zone]) : 0;
      zones[zone] =
          zones[zone].recordMovers(
              proposals.isEmpty() ? moversPerUnopenedZone : moverCount, target);
    }
    if (independentCount > 0) {
      covariance.addSamples(samples, independentCount);
    }
  }

  /** Corrects the step by the ratio of an observed response to the predicted one. */
  void recordResponseRatio(double ratio) {
    double error = Math.max(-1.5, Math.min(1, TARGET_RESPONSE_RATIO - ratio));
    double factor = stepFactor * StrictMath.exp(STEP_FACTOR_RATE * error);
    stepFactor = Math.max(1 / MAX_STEP_FACTOR, Math.min(MAX_STEP_FACTOR, factor));
  }

  /** Forgets what has corrected the gains of the previous phase. */
  void resetCorrections() {
    stepFactor = 1;
    Arrays.setAll(zones, zone -> zones[zone].resetRelaxation());
  }

  /** {@code priceChange} is the root mean square of the last change of the prices. */
  PriceSolver createSolver(PriceTerm term, List<ChoiceRule> rules, double priceChange) {
    double response = 0;
    double moverCount = 0;
    for (int zone = 0; zone < zones.length; zone++) {
      ChoiceRule rule = rules.get(zone);
      double moveWatts = zones[zone].moveWatts();
      double count = zones[zone].estimateMovers(zoneMinMovers[zone]);
      double marginalGain =
          rule.noise()
              + rule.threshold() / 2
              + rule.damping() * moveWatts
              + PRICE_CHANGE_SHARE * priceChange;
      response += count * moveWatts / (marginalGain * stepFactor * STEP_GAIN);
      moverCount += count;
    }
    return new PriceSolver(
        term,
        covariance.computeMatrix(
            RIDGE + RIDGE_MOVER_COUNT / moverCount, DIAGONAL_RIDGE_FACTOR * RIDGE),
        response,
        SOLVER_STEP_COUNT);
  }

  /** Returns each proposal less its share of {@code sum}; a sole proposal as it is. */
  private static List<double[]> computeDeviations(
      List<Proposal> proposals, double[] sum, int moverCount) {
    List<double[]> deviations = new ArrayList<>();
    for (Proposal proposal : proposals) {
      double[] watts = Vectors.convertWatts(proposal.delta());
      if (proposals.size() > 1) {
        Vectors.addScaled(watts, -(double) proposal.moverCount() / moverCount, sum);
      }
      deviations.add(watts);
    }
    return deviations;
  }
}
