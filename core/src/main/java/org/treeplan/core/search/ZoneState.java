package org.treeplan.core.search;

import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.RateRule;
import org.treeplan.core.optimize.Vectors;

/**
 * How the homes of one zone have responded. Immutable.
 *
 * @param maxMoverCount estimates the homes that can move
 * @param moverCount of the last iteration
 * @param moveWatts the norm of a typical recent move
 * @param relaxation at least 1. It weakens the {@link ChoiceRule} of a descent until the zone has
 *     enough movers
 * @param rateCorrection integrates the error of the mover counts in a refinement
 */
record ZoneState(
    int maxMoverCount, int moverCount, double moveWatts, double relaxation, double rateCorrection) {
  /**
   * A pool has up to this many times {@code minMovers}. Step matching recovers far fewer changes
   * from larger sums (journal/0263-pool-size-per-population.md).
   */
  private static final int MAX_POOL_FACTOR = 12;

  private static final double FLEXIBLE_HOMES_PER_POOL_FACTOR = 500;

  /** The movers of an iteration should fill this many pools. */
  private static final double TARGET_POOL_COUNT = 2;

  /** Limits the ratio of the mover target to the mover count, and its inverse. */
  private static final double MAX_MOVER_RATIO = 2.5;

  /** Keeps the rule finite in a zone whose homes cannot move. */
  private static final double MAX_RELAXATION = 1e6;

  /** The exponent of the relaxation that raises the noise. The remainder lowers the damping. */
  private static final double NOISE_EXPONENT = 0.8;

  /** The rise of {@code rateCorrection} per factor e by which a refinement lacks movers. */
  private static final double CORRECTION_RATE = 0.8;

  /** The bias is linear in a correction up to this magnitude. */
  private static final double LINEAR_CORRECTION = 7.2;

  private static final double MAX_CORRECTION = 40;

  /** The weight of a refinement's latest moves in {@code moveWatts}. */
  private static final double MOVE_WATTS_RATE = 0.26;

  static ZoneState create(double moveWatts) {
    return new ZoneState(0, 0, moveWatts, 1, 0);
  }

  /** Returns the movers that an opened sum should have once the result is good. */
  int computePoolSize(int minMovers) {
    double factor =
        Math.max(1, Math.min(MAX_POOL_FACTOR, maxMoverCount / FLEXIBLE_HOMES_PER_POOL_FACTOR));
    return minMovers == 1 ? 1 : (int) (minMovers * factor);
  }

  /** A small zone cannot spare more homes than a pool and a margin for chance. */
  double computeMoverTarget(int minMovers) {
    return TARGET_POOL_COUNT * computePoolSize(minMovers) - minMovers / 2.0;
  }

  double estimateMovers(int minMovers) {
    return Math.max(moverCount, computeMoverTarget(minMovers));
  }

  /** Returns the rule of this zone in a descent. */
  ChoiceRule createRule(DescentGains gains, double priceUnit, double scaleWatts) {
    double noiseFactor = StrictMath.pow(relaxation, NOISE_EXPONENT);
    return new ChoiceRule(
        (float) (priceUnit * gains.noise() * noiseFactor),
        (float) (priceUnit * gains.threshold() / Math.sqrt(relaxation)),
        (float) (priceUnit * gains.damping() / scaleWatts * noiseFactor / relaxation),
        /* inheritedPlanPrice= */ 0);
  }

  /**
   * Returns this zone's part of {@link RateRule#bias}. It grows exponentially with a large
   * correction, because gains can exceed the temperature by orders of magnitude.
   */
  double computeBias() {
    return LINEAR_CORRECTION * StrictMath.sinh(rateCorrection / LINEAR_CORRECTION);
  }

  /** Returns the state after a refinement's mover target was {@code ratio} times the movers. */
  ZoneState correctRate(double ratio) {
    double correction = rateCorrection + CORRECTION_RATE * StrictMath.log(ratio);

    return new ZoneState(
        maxMoverCount,
        moverCount,
        moveWatts,
        relaxation,
        clampMagnitude(correction, MAX_CORRECTION));
  }

  /** Returns the state after a refinement's moves with a norm of {@code newMoveWatts}. */
  ZoneState recordSizes(double newMoveWatts, int flexibleCount) {
    return new ZoneState(
        Math.max(maxMoverCount, flexibleCount),
        moverCount,
        Vectors.interpolateGeometrically(moveWatts, 1 + newMoveWatts, MOVE_WATTS_RATE),
        relaxation,
        rateCorrection);
  }

  /** Returns the state after an iteration that aimed for {@code moverTarget}. */
  ZoneState recordMovers(int newMoverCount, double moverTarget) {
    double ratio =
        Math.max(1 / MAX_MOVER_RATIO, Math.min(MAX_MOVER_RATIO, moverTarget / (newMoverCount + 1)));
    return new ZoneState(
        Math.max(maxMoverCount, newMoverCount),
        newMoverCount,
        moveWatts,
        Math.max(1, Math.min(MAX_RELAXATION, relaxation * Math.sqrt(ratio))),
        rateCorrection);
  }

  /** Returns the state after {@code sampleCount} independent samples of a move's norm. */
  ZoneState recordMoves(double newMoveWatts, int sampleCount) {
    double rate = maxMoverCount == 0 ? 1 : sampleCount / (sampleCount + 1.0);
    return new ZoneState(
        maxMoverCount,
        moverCount,
        moveWatts * StrictMath.pow((1 + newMoveWatts) / moveWatts, rate),
        relaxation,
        rateCorrection);
  }

  /** Returns the state at the start of a phase, whose own gains supply enough movers. */
  ZoneState resetRelaxation() {
    return new ZoneState(
        maxMoverCount, moverCount, moveWatts, 1, clampMagnitude(rateCorrection, LINEAR_CORRECTION));
  }

  private static double clampMagnitude(double value, double max) {
    return Math.max(-max, Math.min(max, value));
  }
}
