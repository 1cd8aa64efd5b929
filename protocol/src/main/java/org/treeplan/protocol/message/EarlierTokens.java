package org.treeplan.protocol.message;

import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens at the start of a run with frozen slots, or of a run that followed one. That run has
 * changed the recorded plans only after its first {@code frozenSlotCount} slots.
 */
public record EarlierTokens(TokenTable tokens, int frozenSlotCount) {}
