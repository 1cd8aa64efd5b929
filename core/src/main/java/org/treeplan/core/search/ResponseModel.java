package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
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

  /** The shares of the last price change and of the inherited plan's price in a marginal gain. */
  private static final double PRICE_CHANGE_SHARE = 0.3;

  private static final double INHERITED_PRICE_SHARE = 0.05;

  /**
   * So few movers cannot correct each slot separately: the ridge is then as large as the
   * covariance.
   */
  private static final double RIDGE_MOVER_COUNT = 100;

  private static final double DIAGONAL_RIDGE_FACTOR = 3.2;

  private static final int SOLVER_STEP_COUNT = 60;

  private final int[] zoneMinMovers;
  private final int slotCount;
  private final MoveCovariance covariance;
  private final ZoneState[] zones;
  private double stepFactor;

  ResponseModel(int[] zoneMinMovers, int slotCount, List<ZoneState> zones, double stepFactor) {
    this.zoneMinMovers = zoneMinMovers;
    this.slotCount = slotCount;
    this.zones = zones.toArray(ZoneState[]::new);
    this.stepFactor = stepFactor;
    covariance = new MoveCovariance(slotCount);
  }

  List<ZoneState> getZones() {
    return List.of(zones);
  }

  double getStepFactor() {
    return stepFactor;
  }

  /** Learns from an iteration in which each of {@code requiredZones} should have had a proposal. */
  void recordProposals(IterationOutcome outcome, BitSet requiredZones) {
    List<double[]> samples = new ArrayList<>();
    int independentCount = 0;
    int openedMoverCount = outcome.proposals().stream().mapToInt(Proposal::moverCount).sum();
    long unopenedZoneCount =
        zones.length - outcome.proposals().stream().map(Proposal::zone).distinct().count();
    int moversPerUnopenedZone =
        (int)
            (Math.max(0, outcome.moverCount() - openedMoverCount) / Math.max(1, unopenedZoneCount));
    for (int zone = 0; zone < zones.length; zone++) {
      int index = zone;
      List<Proposal> proposals =
          outcome.proposals().stream().filter(proposal -> proposal.zone() == index).toList();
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
      double target =
          requiredZones.get(zone) ? zones[zone].computeMoverTarget(zoneMinMovers[zone]) : 0;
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

  /**
   * Returns the solver for {@code terms}.
   *
   * @param priceChanges the root mean square of the last change of each zone's prices
   */
  PriceSolver createSolver(
      List<PriceTerm> terms, Gains gains, List<ChoiceRule> rules, double[] priceChanges) {
    double[] responses =
        Vectors.createVector(
            zones.length,
            zone -> {
              ChoiceRule rule = rules.get(zone);
              double moveWatts = zones[zone].moveWatts();
              double marginalGain =
                  rule.noise()
                      + rule.threshold() / 2
                      + rule.damping() * moveWatts
                      + INHERITED_PRICE_SHARE * rule.inheritedPlanPrice() / moveWatts
                      + PRICE_CHANGE_SHARE * priceChanges[zone];
              return countMovers(zone) * moveWatts / (marginalGain * stepFactor * gains.stepGain());
            });
    double moverCount = IntStream.range(0, zones.length).mapToDouble(this::countMovers).sum();
    double ridge = gains.ridge() + RIDGE_MOVER_COUNT / moverCount;
    return new PriceSolver(
        terms,
        covariance.computeMatrix(ridge, DIAGONAL_RIDGE_FACTOR * gains.ridge()),
        responses,
        SOLVER_STEP_COUNT);
  }

  /** Returns the deviation per slot of the sum of the next proposals of {@code nodeZones}. */
  double computeNoiseWatts(BitSet nodeZones) {
    return Math.sqrt(
        nodeZones.stream()
                .mapToDouble(
                    zone -> countMovers(zone) * zones[zone].moveWatts() * zones[zone].moveWatts())
                .sum()
            / slotCount);
  }

  private double countMovers(int zone) {
    return Math.max(zones[zone].moverCount(), zones[zone].computeMoverTarget(zoneMinMovers[zone]));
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
