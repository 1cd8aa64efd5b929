package org.treeplan.core.search;

import org.treeplan.core.optimize.ChoiceRule;

/**
 * How the homes of one zone have responded. Immutable.
 *
 * @param maxMoverCount estimates the homes that can move
 * @param moverCount of the last iteration
 * @param moveWatts the norm of a typical recent move
 * @param relaxation at least 1. It weakens the {@link ChoiceRule} until the zone has enough movers
 */
record ZoneState(int maxMoverCount, int moverCount, double moveWatts, double relaxation) {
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

  /**
   * Returns the rule of this zone, where {@code homeWatts} is a home's load summed over the slots.
   */
  ChoiceRule createRule(Gains gains, double priceUnit, double scaleWatts, double homeWatts) {
    double noiseFactor = StrictMath.pow(relaxation, NOISE_EXPONENT);
    return new ChoiceRule(
        (float) (priceUnit * gains.noise() * noiseFactor),
        (float) (priceUnit * gains.threshold() / Math.sqrt(relaxation)),
        (float) (priceUnit * gains.damping() / scaleWatts * noiseFactor / relaxation),
        (float) (priceUnit * gains.inheritedPlanPrice() * homeWatts / relaxation));
  }

  /** Returns the state after an iteration that aimed for {@code moverTarget}. */
  ZoneState recordMovers(int newMoverCount, double moverTarget) {
    double ratio =
        Math.max(1 / MAX_MOVER_RATIO, Math.min(MAX_MOVER_RATIO, moverTarget / (newMoverCount + 1)));
    return new ZoneState(
        Math.max(maxMoverCount, newMoverCount),
        newMoverCount,
        moveWatts,
        Math.max(1, Math.min(MAX_RELAXATION, relaxation * Math.sqrt(ratio))));
  }

  /** Returns the state after {@code sampleCount} independent samples of a move's norm. */
  ZoneState recordMoves(double newMoveWatts, int sampleCount) {
    double rate = maxMoverCount == 0 ? 1 : sampleCount / (sampleCount + 1.0);
    return new ZoneState(
        maxMoverCount,
        moverCount,
        moveWatts * StrictMath.pow((1 + newMoveWatts) / moveWatts, rate),
        relaxation);
  }

  /** Returns the state at the start of a phase, whose own gains supply enough movers. */
  ZoneState resetRelaxation() {
    return new ZoneState(maxMoverCount, moverCount, moveWatts, 1);
  }
}
