package org.treeplan.protocol.token;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A mutable array of {@link Token}s, stored by column. Not thread-safe.
 *
 * @param tags empty if all are 0, as in a final run; such a table must be copied to be modified
 */
public record TokenTable(long[] nonces, long[] ciphertexts, long[] tags) {
  private static final long[] ZEROS = {};

  public TokenTable {
    if (ciphertexts.length != nonces.length || (tags.length != 0 && tags.length != nonces.length)) {
      throw new IllegalArgumentException("token columns differ in length");
    }
  }

  /** Returns a table with every agent at its standard profile. */
  public static TokenTable create(int size) {
    return new TokenTable(new long[size], new long[size], new long[size]);
  }

  /** Returns a table with the rows of all {@code parts} in turn. */
  public static TokenTable concatenate(List<TokenTable> parts) {
    TokenTable joined = create(parts.stream().mapToInt(TokenTable::getSize).sum());
    int row = 0;
    for (TokenTable part : parts) {
      System.arraycopy(part.nonces, 0, joined.nonces, row, part.getSize());
      System.arraycopy(part.ciphertexts, 0, joined.ciphertexts, row, part.getSize());
      System.arraycopy(part.tags, 0, joined.tags, row, part.tags.length);
      row += part.getSize();
    }
    return joined;
  }

  public int getSize() {
    return nonces.length;
  }

  public Token get(int index) {
    return new Token(nonces[index], ciphertexts[index], getValue(tags, index));
  }

  public void set(int index, Token token) {
    nonces[index] = token.nonce();
    ciphertexts[index] = token.ciphertext();
    tags[index] = token.tag();
  }

  public boolean isJoined(int index) {
    return nonces[index] != 0;
  }

  /** Returns the indexes that are {@link #isJoined}. */
  public BitSet selectJoined() {
    long[] words = new long[(getSize() + Long.SIZE - 1) / Long.SIZE];
    for (int index = 0; index < nonces.length; index++) {
      words[index / Long.SIZE] |= (nonces[index] == 0 ? 0L : 1L) << index;
    }
    return BitSet.valueOf(words);
  }

  public int countJoined() {
    return selectJoined().cardinality();
  }

  /** Returns the sum of all {@link Token#getBlindedChecksum}, modulo 2^64. */
  public long sumBlindedChecksums() {
    long sum = 0;
    for (int index = 0; index < getSize(); index++) {
      sum += get(index).getBlindedChecksum();
    }
    return sum;
  }

  public TokenTable copy() {
    return copyPrefix(getSize());
  }

  public TokenTable copyPrefix(int size) {
    return new TokenTable(
        Arrays.copyOf(nonces, size), Arrays.copyOf(ciphertexts, size), Arrays.copyOf(tags, size));
  }

  public TokenTable withoutTags() {
    return new TokenTable(nonces, ciphertexts, ZEROS);
  }

  /** Returns a table of the tokens at {@code indexes}. */
  public TokenTable select(int[] indexes) {
    return new TokenTable(
        selectValues(nonces, indexes),
        selectValues(ciphertexts, indexes),
        tags.length == 0 ? new long[indexes.length] : selectValues(tags, indexes));
  }

  public void apply(TokenUpdate update) {
    apply(update, 0);
  }

  /** Applies {@code update} to this table, whose first row has the index {@code firstIndex}. */
  public void apply(TokenUpdate update, int firstIndex) {
    BitSet agents = update.agents();
    if (agents.get(firstIndex, firstIndex + getSize()).isEmpty()) {
      return;
    }
    int rank = agents.get(0, firstIndex).cardinality();
    for (int index = agents.nextSetBit(firstIndex);
        index >= 0 && index - firstIndex < getSize();
        index = agents.nextSetBit(index + 1), rank++) {
      set(
          index - firstIndex,
          new Token(update.nonce(), update.ciphertexts()[rank], getValue(update.tags(), rank)));
    }
  }

  /** Returns the updates that turn {@code base} into this table. */
  public List<TokenUpdate> computeUpdates(TokenTable base) {
    Map<Long, BitSet> agentsByNonce = new TreeMap<>();
    for (int index = 0; index < getSize(); index++) {
      if (!get(index).equals(base.get(index))) {
        agentsByNonce.computeIfAbsent(nonces[index], unused -> new BitSet()).set(index);
      }
    }
    List<TokenUpdate> updates = new ArrayList<>();
    agentsByNonce.forEach(
        (nonce, agents) -> {
          TokenTable changed = select(agents.stream().toArray());
          updates.add(new TokenUpdate(nonce, agents, changed.ciphertexts, changed.tags));
        });
    return updates;
  }

  private static long[] selectValues(long[] column, int[] indexes) {
    long[] values = new long[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      values[row] = column[indexes[row]];
    }
    return values;
  }

  private static long getValue(long[] column, int index) {
    return column.length == 0 ? 0 : column[index];
  }
}
