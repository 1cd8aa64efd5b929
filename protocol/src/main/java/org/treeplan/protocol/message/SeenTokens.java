package org.treeplan.protocol.message;

import java.util.stream.IntStream;
import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens of polled members in the seen totals that they have not acknowledged. A token that
 * several totals share occurs once. One with the nonce of the standard profile precedes each total
 * that does not continue the previous one, and has that total's number. If the member is not at its
 * profile in the base of that total, another with the negated number follows, and then its token in
 * the base.
 *
 * @param firstIndexes per member, the index of the first seen total that this covers. A member that
 *     knows fewer totals sends no reply, and its answer says how many it knows
 * @param tokenCounts per member, its number of rows in {@code tokens}
 * @param tokens those of each member in turn, without tags
 */
public record SeenTokens(int[] firstIndexes, int[] tokenCounts, TokenTable tokens) {
  /** Returns the tokens of the members at {@code rows}, which are in ascending order. */
  public SeenTokens select(int[] rows) {
    int[] selectedFirstIndexes = new int[rows.length];
    int[] selectedCounts = new int[rows.length];
    IntStream.Builder tokenRows = IntStream.builder();
    for (int index = 0, row = 0, start = 0; index < rows.length; index++) {
      for (; row < rows[index]; row++) {
        start += tokenCounts[row];
      }
      selectedFirstIndexes[index] = firstIndexes[row];
      selectedCounts[index] = tokenCounts[row];
      IntStream.range(start, start + tokenCounts[row]).forEach(tokenRows);
    }
    return new SeenTokens(
        selectedFirstIndexes,
        selectedCounts,
        tokens.select(tokenRows.build().toArray()).withoutTags());
  }
}
