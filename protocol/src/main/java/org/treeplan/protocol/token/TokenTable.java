package org.treeplan.protocol.token;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** A mutable array of {@link Token}s, stored by column. Not thread-safe. */
public record TokenTable(long[] iterations, byte[] ciphertexts, long[] digests) {
  public TokenTable {
    if (ciphertexts.length != iterations.length || digests.length != iterations.length) {
      throw new IllegalArgumentException("token columns differ in length");
    }
  }

  /** Returns a table with every agent at its standard profile. */
  public static TokenTable create(int size) {
    return new TokenTable(new long[size], new byte[size], new long[size]);
  }

  public int getSize() {
    return iterations.length;
  }

  public Token get(int index) {
    return new Token(iterations[index], ciphertexts[index], digests[index]);
  }

  public void set(int index, long iteration, byte ciphertext) {
    iterations[index] = iteration;
    ciphertexts[index] = ciphertext;
  }

  /** Returns the indexes of the agents that have joined. */
  public BitSet findJoined() {
    BitSet joined = new BitSet(getSize());
    for (int index = 0; index < getSize(); index++) {
      joined.set(index, get(index).isJoined());
    }
    return joined;
  }

  public TokenTable copy() {
    return new TokenTable(iterations.clone(), ciphertexts.clone(), digests.clone());
  }

  /** Returns a new table of the tokens at {@code indexes}. */
  public TokenTable select(int[] indexes) {
    TokenTable selected = create(indexes.length);
    for (int i = 0; i < indexes.length; i++) {
      selected.set(i, iterations[indexes[i]], ciphertexts[indexes[i]]);
      selected.digests[i] = digests[indexes[i]];
    }
    return selected;
  }

  public void apply(TokenUpdate update) {
    apply(update, 0, getSize(), index -> index);
  }

  /**
   * Applies the tokens of {@code update} whose index is in [{@code from}, {@code to}), each to the
   * row that {@code toRow} gives for its index.
   */
  public void apply(TokenUpdate update, int from, int to, IntUnaryOperator toRow) {
    BitSet agents = update.agents();
    int rank = agents.get(0, from).cardinality();
    for (int index = agents.nextSetBit(from);
        index >= 0 && index < to;
        index = agents.nextSetBit(index + 1)) {
      int row = toRow.applyAsInt(index);
      set(row, update.iteration(), update.ciphertexts()[rank]);
      if (update.digests().length > 0) {
        digests[row] = update.digests()[rank];
      }
      rank++;
    }
  }

  /** Returns the tokens produced after {@code baseIteration}, without their digests. */
  public List<TokenUpdate> getUpdatesAfter(long baseIteration) {
    Map<Long, BitSet> agentsByIteration = new TreeMap<>();
    long previousIteration = baseIteration;
    BitSet previousAgents = new BitSet();
    for (int index = 0; index < iterations.length; index++) {
      if (iterations[index] > baseIteration) {
        if (iterations[index] != previousIteration) {
          previousIteration = iterations[index];
          previousAgents =
              agentsByIteration.computeIfAbsent(previousIteration, unused -> new BitSet(getSize()));
        }
        previousAgents.set(index);
      }
    }
    List<TokenUpdate> updates = new ArrayList<>();
    agentsByIteration.forEach(
        (iteration, agents) -> {
          byte[] changed = new byte[agents.cardinality()];
          for (int rank = 0, index = -1; rank < changed.length; rank++) {
            index = agents.nextSetBit(index + 1);
            changed[rank] = ciphertexts[index];
          }
          updates.add(new TokenUpdate(iteration, agents, changed, new long[0]));
        });
    return updates;
  }

  /** Returns a checksum that detects accidental divergence between two tables. */
  public long computeChecksum() {
    long checksum = 0;
    for (int index = 0; index < iterations.length; index++) {
      checksum =
          checksum * 0x9E3779B97F4A7C15L
              + ((iterations[index] * 257 + ciphertexts[index]) ^ digests[index]);
    }
    return checksum;
  }
}
