package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.protocol.privacy.ZoneLoads;

/**
 * Announces a round whose totals the root withholds until the ledger has its {@code sketches}. A
 * later root thus also keeps its distance from a total that was revealed but never committed.
 *
 * @param number names the round in {@link RoleTask.Reveal}
 * @param batchCount the round has this many of the batches since the last baseline
 * @param sketches of all zones, concatenated; empty if there is nothing to record
 * @param certificate a copy of the round's, which no checksum covers
 */
public record RoundNotice(
    int number,
    Shifts shifts,
    int batchCount,
    long[] sketches,
    ZoneLoads loads,
    Optional<Certificate> certificate) {
  /** The tokens whose shifts a round has. */
  public enum Shifts {
    WORKING,
    /** The working tokens after the last earlier decision that deferred a round. */
    DEFERRED,
    LAST_ROUND
  }
}
