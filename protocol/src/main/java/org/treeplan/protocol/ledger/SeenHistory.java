package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.SeenTokens;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * The tokens of all totals that the operator has seen for a date, committed or not. A total stores
 * only the tokens that are new in it, in 9 bytes each. Immutable.
 *
 * @param id {@link Poll#INCOMPLETE_HISTORY} if a total may be missing.
 * @param count the number of totals. An incomplete history of format 7 lacks their tokens
 * @param blocks in the order of their totals
 * @param tokenDigest the sum of the ciphertexts of all tokens of the newest total
 */
public record SeenHistory(long id, int count, List<Block> blocks, long tokenDigest) {
  private static final int MAX_NONCES_PER_BLOCK = 1 << Byte.SIZE;

  /**
   * New tokens of one total, in the order of their agents' numbers. A block without any marks a
   * restart: its total does not continue the previous one, as in a fresh run or after a lost total.
   *
   * @param agentWords a bit set of those numbers
   * @param ranks for each word, the number of bits that are set in the earlier ones
   * @param nonceIndexes per token, an unsigned index into {@code nonces}
   * @param isBase whether the tokens are not new, but those from which a restart continues
   */
  public record Block(
      int totalIndex,
      long[] agentWords,
      int[] ranks,
      long[] nonces,
      byte[] nonceIndexes,
      long[] ciphertexts,
      boolean isBase) {
    private static List<Block> createAll(
        int totalIndex,
        List<TokenUpdate> updates,
        IntUnaryOperator getAgentNumber,
        boolean isBase) {
      List<Block> blocks = new ArrayList<>();
      List<TokenUpdate> joined = updates.stream().filter(update -> update.nonce() != 0).toList();
      for (int first = 0; first < joined.size(); first += MAX_NONCES_PER_BLOCK) {
        int end = Math.min(joined.size(), first + MAX_NONCES_PER_BLOCK);
        blocks.add(create(totalIndex, joined.subList(first, end), getAgentNumber, isBase));
      }
      return blocks;
    }

    private static Block create(
        int totalIndex,
        List<TokenUpdate> updates,
        IntUnaryOperator getAgentNumber,
        boolean isBase) {
      BitSet agents = new BitSet();
      updates.forEach(update -> update.agents().stream().map(getAgentNumber).forEach(agents::set));
      long[] words = agents.toLongArray();
      int[] ranks = new int[words.length];
      for (int word = 1; word < words.length; word++) {
        ranks[word] = ranks[word - 1] + Long.bitCount(words[word - 1]);
      }
      long[] nonces = updates.stream().mapToLong(TokenUpdate::nonce).toArray();
      int size = agents.cardinality();
      Block block =
          new Block(totalIndex, words, ranks, nonces, new byte[size], new long[size], isBase);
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
    return new SeenHistory(id, 0, List.of(), 0);
  }

  public long getId() {
    return id;
  }

  public int getCount() {
    return count;
  }

  /** Returns each agent's tokens that are new in the totals from its first index on. */
  public SeenTokens selectTokens(int[] agentNumbers, int[] firstIndexes) {
    int[] tokenCounts = new int[agentNumbers.length];
    LongStream.Builder nonces = LongStream.builder();
    LongStream.Builder ciphertexts = LongStream.builder();
    for (int member = 0; member < agentNumbers.length; member++) {
      for (int index = findFirstBlock(firstIndexes[member]); index < blocks.size(); index++) {
        Block block = blocks.get(index);
        int row = block.findRow(agentNumbers[member]);
        if (block.ciphertexts.length == 0) {
          nonces.add(Token.STANDARD_PROFILE.nonce());
          ciphertexts.add(block.totalIndex + 1);
          tokenCounts[member]++;
        } else if (row >= 0) {
          if (block.isBase) {
            nonces.add(Token.STANDARD_PROFILE.nonce());
            ciphertexts.add(-(block.totalIndex + 1));
            tokenCounts[member]++;
          }
          nonces.add(block.nonces[Byte.toUnsignedInt(block.nonceIndexes[row])]);
          ciphertexts.add(block.ciphertexts[row]);
          tokenCounts[member]++;
        }
      }
    }
    return new SeenTokens(
        firstIndexes,
        tokenCounts,
        new TokenTable(nonces.build().toArray(), ciphertexts.build().toArray(), new long[0]));
  }

  /** Appends the total of {@code base} with {@code updates}, whose agents are roster indexes. */
  public SeenHistory addTotal(
      TokenTable base, List<TokenUpdate> updates, IntUnaryOperator getAgentNumber) {
    List<Block> next = new ArrayList<>(blocks);
    long baseDigest = Arrays.stream(base.ciphertexts()).sum();
    if (baseDigest != tokenDigest) {
      next.add(Block.create(count, List.of(), getAgentNumber, /* isBase= */ false));
      List<TokenUpdate> baseTokens = base.computeUpdates(TokenTable.create(base.getSize()));
      next.addAll(Block.createAll(count, baseTokens, getAgentNumber, /* isBase= */ true));
    }
    next.addAll(Block.createAll(count, updates, getAgentNumber, /* isBase= */ false));
    long digest = baseDigest;
    for (TokenUpdate update : updates) {
      digest += Arrays.stream(update.ciphertexts()).sum();
      digest -= update.agents().stream().mapToLong(agent -> base.ciphertexts()[agent]).sum();
    }
    return new SeenHistory(id, count + 1, List.copyOf(next), digest);
  }

  public SeenHistory toIncomplete() {
    return new SeenHistory(Poll.INCOMPLETE_HISTORY, count, blocks, tokenDigest);
  }

  long estimateBytes() {
    return blocks.stream()
        .mapToLong(
            block ->
                (Long.BYTES + 1L) * block.ciphertexts.length
                    + (long) (Long.BYTES + Integer.BYTES) * block.agentWords.length)
        .sum();
  }

  /** Most members lack only the newest total, so the search starts there. */
  private int findFirstBlock(int totalIndex) {
    int index = blocks.size();
    while (index > 0 && blocks.get(index - 1).totalIndex >= totalIndex) {
      index--;
    }
    return index;
  }
}
