package org.treeplan.protocol.ledger;

import java.util.BitSet;
import java.util.Optional;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.token.TokenTable;

/**
 * The committed state from which a coordinator continues an unfinished run.
 *
 * @param roundId the id of the latest round, or 0 without one
 * @param tokens must not be modified
 * @param lookaheadZones see {@link RunSpec#lookaheadZones}
 * @param limitWatts the sum of the joined agents' power limits, as the ledger knows it
 * @param deposit of a next round whose tokens an earlier epoch has recorded
 */
public record RunHead(
    RoleTask.Baseline baseline,
    long roundId,
    TokenTable tokens,
    long homeSeedShare,
    BitSet lookaheadZones,
    long limitWatts,
    SeenHistory seenHistory,
    Optional<Deposit> deposit) {
  public boolean includesLookahead() {
    return !lookaheadZones.isEmpty();
  }
}
