package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.List;

/**
 * A round under a {@link RoundMask}, which the root has sealed to deputies, who have verified it
 * against the tokens. The ledger stores it with those tokens, so that a later epoch can commit the
 * round.
 *
 * @param id of the round, and the iteration to which the {@code copies} are bound
 * @param checksums see {@link RoundProposal#matchesChecksums}
 * @param addedLimitWatts see {@link Command.RoundContent}
 * @param updatedAgents see {@link Command.CommitRound}
 */
public record Deposit(
    long id,
    RoundProposal maskedRound,
    List<Copy> copies,
    long[] checksums,
    long addedLimitWatts,
    BitSet updatedAgents) {
  /** {@code mask} is a {@link SealedContent.DepositedMask}. */
  public record Copy(Party deputy, Sealed mask) {}
}
