package org.treeplan.migration.frozen.format7;

import java.util.List;

/**
 * Why a search has ended.
 *
 * @param proofs of the limits that cannot be met
 */
public record StopReport(StopReason reason, List<LimitProof> proofs) {}
