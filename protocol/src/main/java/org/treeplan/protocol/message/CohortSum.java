package org.treeplan.protocol.message;

import org.treeplan.protocol.token.TokenTable;

/**
 * The sum of masked replies of one cohort.
 *
 * @param agents the roster indexes of the members that replied
 * @param residuals per member, what {@link ReplyLayout#computeResidual} of its masks must add up to
 */
public record CohortSum(
    int cohort, int[] agents, TokenTable tokens, long[] residuals, long[] words) {}
