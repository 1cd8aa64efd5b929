package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.authority.SignedGrant;

/**
 * What all members are told in one iteration.
 *
 * @param hasRounds whether round 0 is committed or inherited. Before, an update has default plans,
 *     in all slots
 * @param historyId identifies the date's list of seen totals; {@link #INCOMPLETE_HISTORY} if the
 *     ledger may lack one, so that no plan is novel
 * @param seenCount the length of that list
 */
public record Poll(
    SignedGrant grant,
    long iteration,
    IterationKind kind,
    int layout,
    boolean hasRounds,
    Optional<Signal> signal,
    long historyId,
    int seenCount) {
  public static final long INCOMPLETE_HISTORY = 0;

  public long getRun() {
    return grant.grant().run();
  }
}
