package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.core.optimize.Certificate;

/**
 * The root's part of a round. The coordinator adds the tokens.
 *
 * @param blinding the sum of the blinding values in all tokens
 * @param checkpoint the state of the search, which only a root decodes
 */
public record RoundProposal(
    long[] total,
    long blinding,
    int iterationCount,
    Optional<Certificate> certificate,
    byte[] checkpoint) {}
