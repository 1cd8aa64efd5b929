package org.treeplan.protocol.topology;

import org.treeplan.protocol.crypto.SplitMix;

/** The seeded sequences of candidates for the roles. Each visits all eligible hosts in turn. */
public record RoleDraw(RosterIndex roster, int firstHostRank, int hostCount, long seed) {
  /** Returns whether {@code agent} is on one of the hosts that are drawn. */
  boolean isEligible(int agent) {
    return agent >= roster.drawAgent(firstHostRank, 0)
        && agent <= roster.drawAgent(firstHostRank + hostCount - 1, -1);
  }

  /** Returns the roster index of candidate number {@code candidate}. */
  public int getCandidate(Role role, int cohort, int candidate) {
    long roleSeed = computeSeed(role, cohort);

    return roster.drawAgent(
        firstHostRank + new Permutation(hostCount, roleSeed).apply(candidate % hostCount),
        SplitMix.mix(~roleSeed, candidate));
  }

  long computeSeed(Role role, int cohort) {
    return SplitMix.mix(SplitMix.mix(~seed, role.name().charAt(0)), cohort);
  }
}
