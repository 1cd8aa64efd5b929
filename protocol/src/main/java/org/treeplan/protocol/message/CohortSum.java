package org.treeplan.protocol.message;

import org.treeplan.protocol.token.TokenTable;

/**
 * The sum of masked replies of one cohort.
 *
 * @param agents the roster indexes of the members that replied
 * @param residuals the {@link MaskedReply#maskResiduals} of each member in turn
 * @param hiddenCounts the sum of the {@link MaskedReply#hiddenCounts}
 */
public record CohortSum(
    int cohort,
    int[] agents,
    TokenTable tokens,
    long[] residuals,
    long[] words,
    long[] hiddenCounts) {}
