package org.treeplan.protocol.message;

import org.treeplan.protocol.token.TokenTable;

/** The tokens of the committed {@code round}, which must not be modified. */
public record CommittedTokens(int round, TokenTable tokens) {
  /** Returns the tokens at {@code indexes}, without the tags that only a reply needs. */
  public CommittedTokens select(int[] indexes) {
    return new CommittedTokens(round, tokens.withoutTags().select(indexes).withoutTags());
  }
}
