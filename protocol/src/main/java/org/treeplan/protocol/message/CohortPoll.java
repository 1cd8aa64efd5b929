package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.token.TokenTable;

/**
 * Polled members of one cohort, each with its working token.
 *
 * @param holders empty while the cohort has no complete holder set
 * @param feedback the approved change of the cohort's subtree; empty unless the run awaits it
 * @param agents roster indexes
 * @param committed their tokens in the latest committed round, if there is one
 * @param seen absent if each member is taken to know {@link Poll#seenCount} totals
 */
public record CohortPoll(
    int cohort,
    @Multicast List<Party> holders,
    long[] feedback,
    int[] agents,
    TokenTable tokens,
    @Multicast ZoneSignal zoneSignal,
    Optional<CommittedTokens> committed,
    LookaheadMode lookaheadMode,
    Optional<SeenTokens> seen) {

  /** Returns a value that changes whenever the members' mask keys do. */
  public long computeHolderSetId(int layout) {
    long id = layout;
    for (Party holder : holders) {
      id = SplitMix.mix(id, Party.computeKeyId(holder.publicKey()));
    }
    return id;
  }

  /** Returns the poll of the members at {@code rows}. */
  public CohortPoll select(int[] rows) {
    int[] selected = new int[rows.length];
    Arrays.setAll(selected, index -> agents[rows[index]]);
    return new CohortPoll(
        cohort,
        holders,
        feedback,
        selected,
        tokens.select(rows),
        zoneSignal,
        committed.map(all -> all.select(rows)),
        lookaheadMode,
        seen.map(all -> all.select(rows)));
  }
}
