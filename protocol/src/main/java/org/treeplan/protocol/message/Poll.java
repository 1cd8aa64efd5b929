package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.authority.SignedGrant;

/**
 * What all members are told in one iteration.
 *
 * @param hasRounds whether round 0 is committed. Members then answer any poll with their join
 * @param coverShare in a join, the share of the members that should make a change as cover
 * @param minGainWatts see {@link Order}
 * @param lookaheadFactor 0 forbids any change to the lookahead. Otherwise a member with plans past
 *     midnight multiplies {@code coverShare} by it
 */
public record Poll(
    SignedGrant grant,
    long iteration,
    IterationKind kind,
    int layout,
    boolean hasRounds,
    Optional<Signal> signal,
    double coverShare,
    double minGainWatts,
    double lookaheadFactor) {
  public long getRun() {
    return grant.grant().run();
  }
}
