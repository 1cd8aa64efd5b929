package org.treeplan.protocol.authority;

import java.nio.ByteBuffer;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.topology.RoleDraw;

/**
 * The ledger's appointment of the root of an epoch.
 *
 * <p>It also reveals the two shares of the placement seed. The ledger commits to its share before
 * the first root draws the other, and the root does not know the ledger's, so neither picks the
 * seed.
 *
 * @param root a roster index
 * @param includesLookahead the horizon of every vector in this epoch
 */
public record Grant(
    long run,
    int epoch,
    int root,
    byte[] ledgerSeedShare,
    long homeSeedShare,
    boolean includesLookahead) {
  public static byte[] computeCommitment(byte[] ledgerSeedShare) {
    return Keys.deriveKey(ledgerSeedShare, "seed-commitment");
  }

  /** Returns the placement. The run's {@code seed} option applies only to a roster of stand-ins. */
  public RoleDraw createPlacement(RosterPolicy policy) {
    return policy.createRoleDraw(
        policy.includesEnrolledHomes()
            ? ByteBuffer.wrap(Keys.deriveKey(ledgerSeedShare, "seed", run, homeSeedShare)).getLong()
            : policy.settings().seed());
  }

  /** Returns the signed bytes, which do not depend on the wire schema. */
  byte[] computeDigest() {
    return Keys.deriveKey(
        ledgerSeedShare, "grant", run, epoch, root, homeSeedShare, includesLookahead ? 1 : 0);
  }
}
