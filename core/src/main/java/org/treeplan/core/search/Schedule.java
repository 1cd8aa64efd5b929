package org.treeplan.core.search;

/**
 * The position of a search. {@link PhaseSelector} makes the transitions.
 *
 * <pre>
 * DESCENT -> ANNEALING -> BOUND, for a large roster; REFINEMENT if a gap or a violation remains
 * DESCENT -> REFINEMENT -> PROOF, per violated limit -> BOUND -> STOPPED -> PROBE
 * REFINEMENT, PROOF, REPAIR -> REPAIR while a limit is violated; REFINEMENT for another cycle
 * REPAIR, PROOF -> REFINEMENT of the cost, once every violated limit is held
 * PROBE -> PROOF, BOUND or STOPPED, if the result still holds; else REFINEMENT or DESCENT
 * any phase -> DESCENT, if the regret jumps;  any phase -> BOUND, at the deadline
 * </pre>
 *
 * @param share the completed part of a descent or a refinement; 1 in the other phases
 * @param length the iterations of that whole phase
 */
record Schedule(Phase phase, double share, int length) {
  enum Phase {
    /** Cohorts get different prices, and the root combines their proposals to a level total. */
    DESCENT,
    /** The {@link Annealer} sets the prices and the sample. */
    ANNEALING,
    /** A local search on the cost and the limits. Moves freeze from the largest to the smallest. */
    REFINEMENT,
    /** The same for the violated limits alone. Only their zones are polled. */
    REPAIR,
    /** Awaits every home's regret at the prices of one violated limit. */
    PROOF,
    /** Awaits every home's regret at the prices of the best lower bound. */
    BOUND,
    STOPPED,
    /** Measures whether returning homes have changed the gap. */
    PROBE
  }

  static Schedule createFixed(Phase phase) {
    return new Schedule(phase, 1, 1);
  }

  boolean isSearching() {
    return phase == Phase.DESCENT
        || phase == Phase.ANNEALING
        || phase == Phase.REFINEMENT
        || phase == Phase.REPAIR;
  }

  boolean startsPhaseAfter(Schedule previous) {
    return isSearching() && (phase != previous.phase || share < previous.share);
  }

  /**
   * Advances in proportion to the attendance, but ends within {@code remainingCount} iterations.
   */
  Schedule advanceShare(double attendance, int remainingCount) {
    double step = Math.max(attendance / length, (1 - share) / Math.max(remainingCount, 1));
    return new Schedule(phase, share + step > 1 - 0.5 / length ? 1 : share + step, length);
  }
}
