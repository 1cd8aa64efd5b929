package org.treeplan.protocol.message;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.authority.SignedGrant;

/**
 * What all members are told in one iteration.
 *
 * @param hasRounds whether round 0 is committed. Members then answer any poll with their join
 * @param covers one per zone, or empty if all are {@link ZoneCover#NONE}
 */
public record Poll(
    SignedGrant grant,
    long iteration,
    IterationKind kind,
    int layout,
    boolean hasRounds,
    Optional<Signal> signal,
    List<ZoneCover> covers) {
  public ZoneCover getCover(int zone) {
    return zone < covers.size() ? covers.get(zone) : ZoneCover.NONE;
  }

  public long getRun() {
    return grant.grant().run();
  }
}
