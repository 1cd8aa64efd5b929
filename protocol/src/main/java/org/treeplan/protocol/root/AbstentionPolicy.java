package org.treeplan.protocol.root;

/**
 * Lets some random movers keep their plans, if the moves of all would give a total that cannot be
 * published. Under a separable cost nothing else varies, and the root can omit only whole pools.
 */
final class AbstentionPolicy {
  /** A sketch proves about two thirds of a distance of this many times {@code minMovers}. */
  private static final double INITIAL_FACTOR = 1.5;

  private static final double GROWTH_FACTOR = 1.1;

  private final int minMovers;
  private double abstentionCount;
  private float probability;

  AbstentionPolicy(int minMovers) {
    this.minMovers = minMovers;
    recordApproval();
  }

  /** Returns whether enough of {@code moverCount} homes would remain to repeat their move. */
  boolean claimRetry(int moverCount) {
    double candidateCount = moverCount / (1.0 - probability);
    if (candidateCount - abstentionCount < minMovers) {
      return false;
    }
    probability = (float) (abstentionCount / candidateCount);
    abstentionCount *= GROWTH_FACTOR;
    return true;
  }

  void recordApproval() {
    abstentionCount = INITIAL_FACTOR * minMovers;
    probability = 0;
  }

  float getProbability() {
    return probability;
  }
}
