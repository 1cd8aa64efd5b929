package org.treeplan.migration.frozen.format7;

import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.validation.Arguments;

/**
 * What a run minimizes, how, and for how long.
 *
 * @param maxIterations the iteration limit, counted from the start or the last resumption of a
 *     stopped search
 * @param comfortPhase whether local costs have a price in a search for the lowest peak
 * @param burdenWeight each agent rests on a share of the days: this times its recent {@link
 *     org.treeplan.core.plan.Burden}. At 0.1, about 1% or fewer of the homes are burdened on every
 *     day of a month, instead of 13% to 66%. It is 0 by default because that costs 1% to 7% of the
 *     peak saved. Turn it on where members object to moving daily and the grid has that margin
 *     (journal/0235-rest-days.md)
 */
public record SearchSettings(
    Objective objective,
    int maxIterations,
    boolean comfortPhase,
    Method method,
    double burdenWeight) {
  public static final int DEFAULT_MAX_ITERATIONS = 200;

  /** How members choose and collectors approve. */
  public enum Method {
    /** Members respond to prices, and only sums of many changes are opened. */
    PRIVATE,
    /**
     * Plain I-EPOS, which reaches a lower cost on a few hundred agents. Off by default because it
     * reveals plans; use it for public data (journal/0060-classic-mode.md).
     */
    CLASSIC,
    /**
     * Classic, with a new tree after each stall, which lowers the cost further. Off by default so
     * that classic reproduces I-EPOS; use it for the best result (journal/0061-reshuffling.md).
     */
    CLASSIC_RESHUFFLED
  }

  public SearchSettings {
    Arguments.requirePositive("max_iterations", maxIterations);
    if (!(burdenWeight >= 0 && burdenWeight <= 1)) {
      throw new IllegalArgumentException("burden_weight is " + burdenWeight + ", expected 0 to 1");
    }
    if (burdenWeight > 0 && method != Method.PRIVATE) {
      throw new IllegalArgumentException(
          "burden_weight is " + burdenWeight + ", expected 0 in a classic run");
    }
  }

  public SearchSettings(
      Objective objective, int maxIterations, boolean comfortPhase, Method method) {
    this(objective, maxIterations, comfortPhase, method, 0);
  }

  public SearchSettings(Objective objective, int maxIterations, boolean comfortPhase) {
    this(objective, maxIterations, comfortPhase, Method.PRIVATE);
  }

  public static SearchSettings create(Objective objective) {
    return new SearchSettings(objective, DEFAULT_MAX_ITERATIONS, true);
  }

  public boolean isClassic() {
    return method != Method.PRIVATE;
  }

  public SearchSettings withAgentCount(int agentCount) {
    Weights weights = objective.weights();
    return withObjective(
        objective.withWeights(
            new Weights(weights.alpha(), weights.beta(), weights.unitWatts(), agentCount)));
  }

  public SearchSettings withObjective(Objective newObjective) {
    return new SearchSettings(newObjective, maxIterations, comfortPhase, method, burdenWeight);
  }
}
