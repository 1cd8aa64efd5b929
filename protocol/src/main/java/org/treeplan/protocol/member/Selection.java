package org.treeplan.protocol.member;

import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * How one agent is counted in a round. It stays on the agent's host.
 *
 * @param agent the agent number
 * @param planIndex -1 unless {@code kind} is {@code PLAN}
 * @param watts empty if {@code kind} is {@code UNRESOLVED}
 * @param plans the plan set that {@code planIndex} refers to, unless the plan came from a backup
 */
public record Selection(int agent, Kind kind, int planIndex, int[] watts, Optional<PlanSet> plans) {
  /** {@code UNRESOLVED}: the agent is counted at a plan of a set that it no longer has. */
  public enum Kind {
    PLAN,
    STANDARD_PROFILE,
    UNRESOLVED
  }
}
