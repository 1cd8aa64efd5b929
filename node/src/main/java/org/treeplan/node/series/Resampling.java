package org.treeplan.node.series;

/** How the values that overlap a slot are combined. */
public enum Resampling {
  /** The time-weighted mean, which preserves energy. Every instant needs a value. */
  MEAN(0),
  /** For upper limits. A slot without a value is positive infinity. */
  MINIMUM(Double.POSITIVE_INFINITY),
  /** For lower limits. A slot without a value is negative infinity. */
  MAXIMUM(Double.NEGATIVE_INFINITY);

  private final double identity;

  Resampling(double identity) {
    this.identity = identity;
  }

  double getIdentity() {
    return identity;
  }

  /** Returns whether a period may have no value, or several of which the strictest applies. */
  boolean isLimit() {
    return this != MEAN;
  }

  double addValue(double accumulated, double value, double slotFraction) {
    return switch (this) {
      case MEAN -> accumulated + value * slotFraction;
      case MINIMUM -> Math.min(accumulated, value);
      case MAXIMUM -> Math.max(accumulated, value);
    };
  }
}
