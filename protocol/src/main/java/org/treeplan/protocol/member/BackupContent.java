package org.treeplan.protocol.member;

import java.util.Optional;

/**
 * What an agent's backup at the ledger encrypts.
 *
 * @param plan empty at the standard profile
 * @param homeState opaque to the protocol; empty for imported plans
 */
public record BackupContent(Optional<ResolvedPlan> plan, byte[] homeState) {
  /** The ledger refuses a backup with a longer {@code homeState}. */
  public static final int MAX_HOME_STATE_BYTES = 24 << 10;
}
