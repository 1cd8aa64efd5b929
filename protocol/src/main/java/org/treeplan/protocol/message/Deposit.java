package org.treeplan.protocol.message;

import java.util.BitSet;
import java.util.List;

/**
 * A round that the root has sealed to deputies, who have verified it against its tokens. The ledger
 * stores it with those tokens, so that a later epoch can commit the round.
 *
 * @param id of the round, and the iteration to which the {@code copies} are bound
 * @param checksums see {@link RoundProposal#matchesChecksums}
 * @param addedLimitWatts see {@link Command.RoundContent}
 * @param updatedAgents see {@link Command.CommitRound}
 */
public record Deposit(
    long id, List<Copy> copies, long[] checksums, long addedLimitWatts, BitSet updatedAgents) {
  /** {@code round} is a {@link SealedContent.DepositedRound}. */
  public record Copy(Party deputy, Sealed round) {}
}
