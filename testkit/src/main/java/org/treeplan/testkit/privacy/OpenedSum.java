package org.treeplan.testkit.privacy;

import java.util.List;
import org.treeplan.protocol.message.IterationKind;

/**
 * A sum that {@code peer} can open and cannot split further within its iteration.
 *
 * @param movers the replies with a nonzero delta
 */
public record OpenedSum(IterationKind kind, int peer, List<ReplyTruth> movers) {}
