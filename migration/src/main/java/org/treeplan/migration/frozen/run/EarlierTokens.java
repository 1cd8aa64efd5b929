package org.treeplan.migration.frozen.run;

import java.util.BitSet;

/**
 * The tokens at the start of a run with frozen slots, or of a run that followed one. That run has
 * changed the recorded plans only after its first {@code frozenSlotCount} slots.
 *
 * @param addedRows the agents that the run has added to the roster. It counts no load for them in
 *     its frozen slots
 */
public record EarlierTokens(TokenTable tokens, int frozenSlotCount, BitSet addedRows) {
  public EarlierTokens(TokenTable tokens, int frozenSlotCount) {
    this(tokens, frozenSlotCount, new BitSet());
  }
}
