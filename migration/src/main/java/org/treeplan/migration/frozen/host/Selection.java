package org.treeplan.migration.frozen.host;

import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * How one agent is counted in a round. It stays on the agent's host.
 *
 * @param agent the agent number
 * @param planIndex of the candidate that the token names; -1 without one
 * @param watts the whole plan, from the start of the delivery day; empty if {@code kind} is {@code
 *     UNRESOLVED}
 * @param plans the plan set that {@code planIndex} refers to, unless the plan came from a backup
 * @param countedWatts what the round counts in each slot of its horizon
 * @param origin what a backup has in place of {@code plans}; empty in one of ledger format 5 or
 *     older
 */
public record Selection(
    int agent,
    Kind kind,
    int planIndex,
    int[] watts,
    Optional<PlanSet> plans,
    int[] countedWatts,
    Optional<Origin> origin) {
  /**
   * What a host needs to continue a backup's plan.
   *
   * @param submissionDigest of the plan set as it was submitted, without carry-over or alignment
   * @param frozenWatts what the home was told in the frozen slots, where a round counts an earlier
   *     plan
   */
  public record Origin(long submissionDigest, int[] frozenWatts) {}

  public Selection(
      int agent,
      Kind kind,
      int planIndex,
      int[] watts,
      Optional<PlanSet> plans,
      int[] countedWatts) {
    this(agent, kind, planIndex, watts, plans, countedWatts, Optional.empty());
  }

  /** Creates a selection whose {@code watts} span the horizon. */
  public Selection(int agent, Kind kind, int planIndex, int[] watts, Optional<PlanSet> plans) {
    this(agent, kind, planIndex, watts, plans, watts);
  }

  public static Selection createUnresolved(int agent) {
    return new Selection(agent, Kind.UNRESOLVED, -1, new int[0], Optional.empty());
  }

  /** Returns this selection with the home's own {@code watts} in the frozen slots. */
  public Selection toFollowedPlan() {
    int[] followed = plans.map(set -> set.getWatts(planIndex)).orElse(watts).clone();
    origin
        .map(Origin::frozenWatts)
        .ifPresent(frozen -> System.arraycopy(frozen, 0, followed, 0, frozen.length));
    return new Selection(agent, kind, planIndex, followed, plans, countedWatts, origin);
  }

  /**
   * {@code ESTIMATE}: an anchor plus a shift that is none of the agent's plans. {@code UNRESOLVED}:
   * the agent is counted by a plan set that it no longer has.
   */
  public enum Kind {
    PLAN,
    ESTIMATE,
    STANDARD_PROFILE,
    UNRESOLVED
  }
}
