package org.treeplan.migration.frozen.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A mutable array of {@link Token}s, stored by column. Not thread-safe.
 *
 * @param tags empty if all are 0, as in a final run; such a table must be copied to be modified
 * @param anchors like {@code tags}
 */
public record TokenTable(
    long[] iterations, byte[] ciphertexts, long[] digests, long[] tags, long[] anchors) {
  private static final long[] ZEROS = {};

  public TokenTable {
    if (ciphertexts.length != iterations.length
        || digests.length != iterations.length
        || (tags.length != 0 && tags.length != iterations.length)
        || (anchors.length != 0 && anchors.length != iterations.length)) {
      throw new IllegalArgumentException("token columns differ in length");
    }
  }

  /** Returns a table with every agent at its standard profile. */
  public static TokenTable create(int size) {
    return new TokenTable(
        new long[size], new byte[size], new long[size], new long[size], new long[size]);
  }

  public int getSize() {
    return iterations.length;
  }

  public Token get(int index) {
    return new Token(
        iterations[index],
        ciphertexts[index],
        digests[index],
        getValue(tags, index),
        getValue(anchors, index));
  }

  public void set(int index, Token token) {
    iterations[index] = token.iteration();
    ciphertexts[index] = token.ciphertext();
    digests[index] = token.digest();
    tags[index] = token.tag();
    anchors[index] = token.anchor();
  }

  public boolean isJoined(int index) {
    return get(index).isJoined();
  }

  public int countJoined() {
    return countTokens(Token::isJoined);
  }

  public int countTokens(Predicate<Token> filter) {
    int count = 0;
    for (int index = 0; index < getSize(); index++) {
      count += filter.test(get(index)) ? 1 : 0;
    }
    return count;
  }

  public TokenTable copy() {
    return copyPrefix(getSize());
  }

  public TokenTable copyPrefix(int size) {
    return new TokenTable(
        Arrays.copyOf(iterations, size),
        Arrays.copyOf(ciphertexts, size),
        Arrays.copyOf(digests, size),
        Arrays.copyOf(tags, size),
        Arrays.copyOf(anchors, size));
  }

  public TokenTable withoutTags() {
    return new TokenTable(iterations, ciphertexts, digests, ZEROS, anchors).compactAnchors();
  }

  public TokenTable withoutShifts() {
    TokenTable anchored = create(getSize());
    IntStream.range(0, getSize()).forEach(index -> anchored.set(index, get(index).withoutShift()));
    return anchored;
  }

  /** Returns this table without the column of anchors if all are 0, as for punctual homes. */
  public TokenTable compactAnchors() {
    for (long anchor : anchors) {
      if (anchor != 0) {
        return this;
      }
    }
    return new TokenTable(iterations, ciphertexts, digests, tags, ZEROS);
  }

  /** Returns a compact table of the tokens at {@code indexes}. */
  public TokenTable select(int[] indexes) {
    TokenTable selected = create(indexes.length);
    for (int row = 0; row < indexes.length; row++) {
      selected.set(row, get(indexes[row]));
    }
    return selected.compactAnchors();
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
      int row = index - firstIndex;
      set(
          row,
          new Token(
              update.iteration(),
              update.ciphertexts()[rank],
              update.digests().length > 0 ? update.digests()[rank] : digests[row],
              getValue(update.tags(), rank),
              getValue(update.anchors(), rank)));
    }
  }

  /** Returns the updates that turn {@code base} into this table. */
  public List<TokenUpdate> computeUpdates(TokenTable base) {
    // The key is twice the iteration, plus 1 if the digest changes.
    Map<Long, BitSet> agentsByKey = new TreeMap<>();
    for (int index = 0; index < getSize(); index++) {
      if (!get(index).equals(base.get(index))) {
        long key = 2 * iterations[index] + (digests[index] == base.digests[index] ? 0 : 1);
        agentsByKey.computeIfAbsent(key, unused -> new BitSet()).set(index);
      }
    }
    List<TokenUpdate> updates = new ArrayList<>();
    agentsByKey.forEach(
        (key, agents) -> {
          TokenTable changed = select(agents.stream().toArray());
          updates.add(
              new TokenUpdate(
                  key / 2,
                  agents,
                  changed.ciphertexts,
                  key % 2 == 0 ? ZEROS : changed.digests,
                  changed.tags,
                  changed.anchors));
        });
    return updates;
  }

  private static long getValue(long[] column, int index) {
    return column.length == 0 ? 0 : column[index];
  }
}
