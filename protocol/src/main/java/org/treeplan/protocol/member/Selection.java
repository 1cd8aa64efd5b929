package org.treeplan.protocol.member;

import java.util.Optional;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;

/**
 * How one agent is counted in a round. It stays on the agent's host.
 *
 * @param agent the agent number
 * @param planIndex of the candidate that the token names; -1 without one
 * @param watts the whole plan, from the start of the delivery day, with the counted values in the
 *     frozen slots; empty if {@code kind} is {@code UNRESOLVED}
 * @param plans the plan set that {@code planIndex} refers to, unless the plan came from a backup
 * @param countedWatts what the round counts in each slot of its horizon
 */
public record Selection(
    int agent, Kind kind, int planIndex, int[] watts, Optional<PlanSet> plans, int[] countedWatts) {
  /** Creates a selection whose {@code watts} span the horizon. */
  public Selection(int agent, Kind kind, int planIndex, int[] watts, Optional<PlanSet> plans) {
    this(agent, kind, planIndex, watts, plans, watts);
  }

  public static Selection createUnresolved(int agent) {
    return new Selection(agent, Kind.UNRESOLVED, -1, new int[0], Optional.empty());
  }

  /** Returns the plan's {@link Burden}, unless its plan set is lost. */
  public Optional<Double> computeBurden() {
    return plans.map(set -> Burden.computeBurden(set, planIndex));
  }

  public enum Kind {
    PLAN,
    /** Only in a migrated run: the counted values are none of the agent's plans. */
    ESTIMATE,
    STANDARD_PROFILE,
    /** The agent is counted at a plan that it no longer has. */
    UNRESOLVED
  }
}
