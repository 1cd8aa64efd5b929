package org.treeplan.protocol.message;

import java.util.BitSet;
import java.util.Optional;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.authority.SignedGrant;

/**
 * What all members are told in one iteration.
 *
 * @param hasRounds whether round 0 is committed. Members then answer any poll with a new offset
 * @param fixedLookaheadZones the zones in which no move may change the lookahead; before round 0,
 *     those in which no offset may
 */
public record Poll(
    SignedGrant grant,
    long iteration,
    IterationKind kind,
    int layout,
    boolean hasRounds,
    Optional<Signal> signal,
    BitSet fixedLookaheadZones) {
  public long getRun() {
    return grant.grant().run();
  }
}
