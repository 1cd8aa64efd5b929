package org.treeplan.core.optimize;

import static java.lang.StrictMath.pow;

/**
 * The gains of one {@link NodePricer} in one iteration. The effect of each is in
 * journal/0220-node-prices.md.
 *
 * @param marginWatts narrows the limits, so that the noise of the search stays within them
 * @param stiffness the price per watt beyond the margin that members and approval see
 * @param multiplierRate the price per watt beyond the margin that is added to the multiplier
 * @param violationPrice what approval adds per watt beyond the limits themselves
 * @param amplitudeGain replaces {@link Signal#amplitudeGain} while the node has prices
 */
record NodeGains(
    double marginWatts,
    double stiffness,
    double multiplierRate,
    double violationPrice,
    double amplitudeGain) {
  /** The amplitude gain, times the mean load of a home, that adds 1 to the rigidity. */
  private static final double AMPLITUDE_GAIN_PER_RIGIDITY = 0.0075;

  /** The rigidity at the end of a cycle. */
  static final double MAX_RIGIDITY = 10_000;

  /** In mean loads of a home, per square root of the node's homes, like the noise of a proposal. */
  private static final double MARGIN = 7;

  private static final double MARGIN_EXPONENT = 0.35;
  private static final double STIFFNESS = 4;
  private static final double STIFFNESS_EXPONENT = 0.6;

  private static final double RATE = 0.08;
  private static final double RATE_EXPONENT = 0.4;
  private static final double VIOLATION_PRICE = 0.05;

  /** A large load may cause a shortfall, so loads up to this share of it are not frozen at all. */
  private static final double LOAD_PER_SHORTFALL = 0.1;

  /** Returns gains under which approval accepts practically no rise of the shortfall. */
  NodeGains withMaxViolationPrice() {
    return new NodeGains(
        marginWatts, stiffness, multiplierRate, VIOLATION_PRICE * MAX_RIGIDITY, amplitudeGain);
  }

  /**
   * With more rigidity, a node's total responds less to its prices and has less noise.
   *
   * @param nodeWatts the mean magnitude of the node's total, and {@code homeWatts} of one home
   */
  static NodeGains create(
      Signal signal,
      double policyRigidity,
      double shortfallWatts,
      double nodeWatts,
      double homeWatts) {
    double gainPerRigidity = AMPLITUDE_GAIN_PER_RIGIDITY / homeWatts;
    double maxAmplitudeGain = 1 / (LOAD_PER_SHORTFALL * shortfallWatts);
    double cityRigidity = Math.min(policyRigidity, MAX_RIGIDITY);
    double rigidity = Math.min(cityRigidity, 1 + maxAmplitudeGain / gainPerRigidity);
    return new NodeGains(
        MARGIN * Math.sqrt(nodeWatts * homeWatts) / pow(cityRigidity, MARGIN_EXPONENT),
        STIFFNESS * pow(rigidity, STIFFNESS_EXPONENT) / nodeWatts,
        RATE * pow(rigidity, RATE_EXPONENT) / nodeWatts,
        VIOLATION_PRICE * Math.sqrt(rigidity * cityRigidity),
        Math.min(
            maxAmplitudeGain, Math.max(signal.amplitudeGain(), gainPerRigidity * (rigidity - 1))));
  }
}
