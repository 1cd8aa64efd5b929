package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.List;

/** The tokens before and after a round, and the roster indexes of those that it replaces. */
record TokenChange(TokenTable before, TokenTable after, BitSet agents) {
  /** Leaves {@code before} unmodified. */
  static TokenChange apply(TokenTable before, List<TokenUpdate> updates) {
    TokenTable after = updates.isEmpty() ? before : before.copy();
    BitSet agents = new BitSet();
    for (TokenUpdate update : updates) {
      after.apply(update);
      agents.or(update.agents());
    }
    return new TokenChange(before, after, agents);
  }
}
