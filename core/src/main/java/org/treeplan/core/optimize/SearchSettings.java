package org.treeplan.core.optimize;

import org.treeplan.core.cost.Objective;

/**
 * What a run minimizes, and for how long.
 *
 * @param maxIterations the iteration limit, counted from the start or the last resumption
 * @param comfortPhase whether to lower the local costs once the global cost has converged
 */
public record SearchSettings(Objective objective, int maxIterations, boolean comfortPhase) {
  public static final int DEFAULT_MAX_ITERATIONS = 200;

  public SearchSettings {
    if (maxIterations < 1) {
      throw new IllegalArgumentException(
          "max_iterations is " + maxIterations + ", expected at least 1");
    }
  }

  public static SearchSettings create(Objective objective) {
    return new SearchSettings(objective, DEFAULT_MAX_ITERATIONS, true);
  }
}
