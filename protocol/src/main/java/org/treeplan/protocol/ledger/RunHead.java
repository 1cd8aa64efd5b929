package org.treeplan.protocol.ledger;

import java.util.List;
import org.treeplan.protocol.admission.SubtractedBatch;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.token.TokenTable;

/**
 * The committed state from which a coordinator continues an unfinished run.
 *
 * @param tokens must not be modified
 * @param hasUnrecordedRelease whether a sum of this date's default plans may have been opened whose
 *     members the ledger does not know
 * @param limitWatts the sum of the joined agents' power limits, as the ledger knows it
 * @param storedBatches those that can be added before the first round
 */
public record RunHead(
    RoleTask.Baseline baseline,
    long roundId,
    TokenTable tokens,
    long homeSeedShare,
    boolean includesLookahead,
    boolean hasUnrecordedRelease,
    long limitWatts,
    List<SubtractedBatch> storedBatches) {}
