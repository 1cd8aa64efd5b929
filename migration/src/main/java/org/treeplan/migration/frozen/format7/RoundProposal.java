package org.treeplan.migration.frozen.format7;

import java.util.Optional;

/**
 * The root's part of a round. The coordinator adds the tokens.
 *
 * @param blinding the sum of the blinding values in all tokens
 * @param checkpoint the state of the search, which only a root decodes
 * @param stopReport present if the search has ended at this round
 * @param zoneBlindings each zone's part of {@code blinding}; empty without enforced nodes, like
 *     {@code zoneTotals}
 */
public record RoundProposal(
    long[] total,
    long blinding,
    int iterationCount,
    Optional<Certificate> certificate,
    byte[] checkpoint,
    ZoneTotals zoneTotals,
    long[] zoneBlindings,
    Optional<StopReport> stopReport) {}
