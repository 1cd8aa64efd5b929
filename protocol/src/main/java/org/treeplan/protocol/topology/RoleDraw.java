package org.treeplan.protocol.topology;

import org.treeplan.protocol.crypto.SplitMix;

/** The seeded sequences of candidates for the roles. Each visits all eligible hosts in turn. */
public record RoleDraw(RosterIndex roster, int firstHostRank, int hostCount, long seed) {
  /** Returns the roster index of candidate number {@code candidate}. */
  public int getCandidate(Role role, int cohort, int candidate) {
    long roleSeed = SplitMix.mix(SplitMix.mix(~seed, role.name().charAt(0)), cohort);

    return roster.drawAgent(
        firstHostRank + new Permutation(hostCount, roleSeed).apply(candidate % hostCount),
        SplitMix.mix(~roleSeed, candidate));
  }
}
