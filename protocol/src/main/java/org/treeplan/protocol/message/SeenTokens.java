package org.treeplan.protocol.message;

import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens of polled members in the seen totals that they have not acknowledged. A token that
 * several totals share occurs once, and that of the standard profile never.
 *
 * @param firstIndexes per member, the index of the first seen total that this covers. A member that
 *     knows fewer totals sends no reply, and its answer says how many it knows
 * @param tokenCounts per member, its number of rows in {@code tokens}
 * @param tokens those of each member in turn, without tags
 */
public record SeenTokens(int[] firstIndexes, int[] tokenCounts, TokenTable tokens) {}
