package org.treeplan.core.optimize;

import static java.lang.StrictMath.pow;

/**
 * The gains of one {@link NodePricer} in one iteration. They follow the city's signal, so they suit
 * every policy. The effect of each is in journal/0220-node-prices.md.
 *
 * @param marginWatts narrows the limits, so that the noise of the search stays within them
 * @param stiffness the price per watt beyond the margin that members and approval see
 * @param multiplierRate the price per watt beyond the margin that is added to the multiplier
 * @param violationPrice what approval adds per watt beyond the limits themselves
 */
record NodeGains(
    double marginWatts, double stiffness, double multiplierRate, double violationPrice) {
  /** The amplitude gain, times the smoothing, from which large loads stop moving. */
  private static final double FREEZING_GAIN = 300;

  private static final double MARGIN = 0.034;
  private static final double MARGIN_EXPONENT = 0.2;
  private static final double STIFFNESS = 1;
  private static final double STIFFNESS_EXPONENT = 0.6;
  private static final double RATE = 0.12;
  private static final double RATE_EXPONENT = 0.4;
  private static final double VIOLATION_PRICE = 0.01;

  /** Returns the gains of a node that carries {@code loadShare} of the city's load. */
  static NodeGains create(Signal signal, double loadShare) {
    // As loads freeze, the node's total responds less to its prices and has less noise.
    double rigidity = 1 + signal.amplitudeGain() * signal.smoothing() / FREEZING_GAIN;
    double scaleWatts = loadShare * signal.smoothing();
    return new NodeGains(
        MARGIN * Math.sqrt(loadShare) * signal.smoothing() / pow(rigidity, MARGIN_EXPONENT),
        STIFFNESS * pow(rigidity, STIFFNESS_EXPONENT) / scaleWatts,
        RATE * pow(rigidity, RATE_EXPONENT) / scaleWatts,
        VIOLATION_PRICE * rigidity);
  }
}
