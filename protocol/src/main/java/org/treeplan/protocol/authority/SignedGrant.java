package org.treeplan.protocol.authority;

import org.treeplan.protocol.crypto.LedgerKey;

/** A {@link Grant} with the ledger's signature. Every poll and task carries one. */
public record SignedGrant(Grant grant, byte[] signature) {
  public static SignedGrant sign(Grant grant, LedgerKey key) {
    return new SignedGrant(grant, key.sign(grant.computeDigest()));
  }
}
