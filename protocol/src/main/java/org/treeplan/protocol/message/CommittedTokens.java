package org.treeplan.protocol.message;

import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens of the committed {@code round}, which must not be modified.
 *
 * @param round -1 before round 0, when an amendment has the tokens of its base
 */
public record CommittedTokens(int round, TokenTable tokens) {
  /** Returns whether a total has these tokens of a run with {@code request}. */
  public boolean hasTotal(RunRequest request) {
    return tokens.getSize() > 0 && (round >= 0 || request.amendment().isPresent());
  }

  /** Returns the tokens at {@code indexes}, without the tags that only a reply needs. */
  public CommittedTokens select(int[] indexes) {
    return new CommittedTokens(round, tokens.withoutTags().select(indexes).withoutTags());
  }
}
