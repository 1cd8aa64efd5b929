package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The tokens of all totals that the operator has seen for a date, committed or not. A total stores
 * only the tokens that are new in it, in 9 bytes each. Immutable.
 *
 * @param id {@link Poll#INCOMPLETE_HISTORY} if a total may be missing. No tokens are kept then
 * @param count the number of totals, which rises in an incomplete history too
 * @param blocks in the order of their totals
 */
public record SeenHistory(long id, int count, List<Block> blocks) {
  public static final long INCOMPLETE_HISTORY = 0;

  private static final int MAX_NONCES_PER_BLOCK = 1 << Byte.SIZE;

  /**
   * New tokens of one total, in the order of their agents' numbers.
   *
   * @param agentWords a bit set of those numbers
   * @param ranks for each word, the number of bits that are set in the earlier ones
   * @param nonceIndexes per token, an unsigned index into {@code nonces}
   */
  public record Block(
      int totalIndex,
      long[] agentWords,
      int[] ranks,
      long[] nonces,
      byte[] nonceIndexes,
      long[] ciphertexts) {
    private static Block create(
        int totalIndex, List<TokenUpdate> updates, IntUnaryOperator getAgentNumber) {
      BitSet agents = new BitSet();
      updates.forEach(update -> update.agents().stream().map(getAgentNumber).forEach(agents::set));
      long[] words = agents.toLongArray();
      int[] ranks = new int[words.length];
      for (int word = 1; word < words.length; word++) {
        ranks[word] = ranks[word - 1] + Long.bitCount(words[word - 1]);
      }
      long[] nonces = updates.stream().mapToLong(TokenUpdate::nonce).toArray();
      int size = agents.cardinality();
      Block block = new Block(totalIndex, words, ranks, nonces, new byte[size], new long[size]);
      for (int nonceIndex = 0; nonceIndex < nonces.length; nonceIndex++) {
        TokenUpdate update = updates.get(nonceIndex);
        int[] numbers = update.agents().stream().map(getAgentNumber).toArray();
        for (int rank = 0; rank < numbers.length; rank++) {
          int row = block.findRow(numbers[rank]);
          block.nonceIndexes[row] = (byte) nonceIndex;
          block.ciphertexts[row] = update.ciphertexts()[rank];
        }
      }
      return block;
    }

    /** Returns the row of the agent's token, or -1. */
    private int findRow(int agentNumber) {
      int word = agentNumber / Long.SIZE;
      long bit = 1L << agentNumber;
      return word < agentWords.length && (agentWords[word] & bit) != 0
          ? ranks[word] + Long.bitCount(agentWords[word] & (bit - 1))
          : -1;
    }
  }

  public static SeenHistory createEmpty(long id) {
    return new SeenHistory(id, 0, List.of());
  }

  /** Appends a total with {@code updates}, whose agents are roster indexes. */
  public SeenHistory addTotal(List<TokenUpdate> updates, IntUnaryOperator getAgentNumber) {
    List<Block> next = new ArrayList<>(blocks);
    if (id != INCOMPLETE_HISTORY) {
      List<TokenUpdate> joined = updates.stream().filter(update -> update.nonce() != 0).toList();
      for (int first = 0; first < joined.size(); first += MAX_NONCES_PER_BLOCK) {
        int end = Math.min(joined.size(), first + MAX_NONCES_PER_BLOCK);
        next.add(Block.create(count, joined.subList(first, end), getAgentNumber));
      }
    }
    return new SeenHistory(id, count + 1, List.copyOf(next));
  }

  public SeenHistory toIncomplete() {
    return new SeenHistory(INCOMPLETE_HISTORY, count, List.of());
  }

  long estimateBytes() {
    return blocks.stream()
        .mapToLong(
            block ->
                (Long.BYTES + 1L) * block.ciphertexts.length
                    + (long) (Long.BYTES + Integer.BYTES) * block.agentWords.length)
        .sum();
  }
}
