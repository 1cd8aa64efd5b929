package org.treeplan.protocol.message;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens at the start of a run with frozen slots, or of a run that followed one. That run has
 * changed the recorded plans only after its first {@code frozenSlotCount} slots.
 *
 * @param addedRows the agents that the run has added to the roster. It counts no load for them in
 *     its frozen slots
 * @param fixesExtension whether that run is the first to count under prices. The lookahead keeps
 *     repeating the shifts of these tokens
 */
public record EarlierTokens(
    TokenTable tokens, int frozenSlotCount, BitSet addedRows, boolean fixesExtension) {
  public EarlierTokens(TokenTable tokens, int frozenSlotCount) {
    this(tokens, frozenSlotCount, new BitSet(), false);
  }

  public EarlierTokens withoutShifts() {
    return new EarlierTokens(tokens.withoutShifts(), frozenSlotCount, addedRows, fixesExtension);
  }

  public static Optional<TokenTable> findExtensionTokens(List<EarlierTokens> runs) {
    return runs.stream()
        .filter(EarlierTokens::fixesExtension)
        .map(EarlierTokens::tokens)
        .findFirst();
  }
}
