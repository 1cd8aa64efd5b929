package org.treeplan.migration.frozen.ledger;

import java.util.List;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.Token;
import org.treeplan.migration.frozen.run.TokenTable;

/** What the first offers of a date's homes have stated about their plans' load after midnight. */
record PlanLengths(boolean hasLongPlans, boolean mayHaveShortPlans) {
  static final PlanLengths UNKNOWN = new PlanLengths(false, false);

  boolean hasOnlyLongPlans() {
    return hasLongPlans && !mayHaveShortPlans;
  }

  /** Adds the offers in {@code batches} of the agents that have no anchor in {@code tokens}. */
  PlanLengths addBatches(List<OfferTable> batches, RosterIndex roster, TokenTable tokens) {
    boolean hasLong = hasLongPlans;
    // Anchors from before ledger format 6 have no recorded length.
    boolean mayHaveShort =
        mayHaveShortPlans || (!hasLongPlans && tokens.countTokens(Token::isAnchored) > 0);
    for (OfferTable batch : batches) {
      for (int row = 0; row < batch.getSize(); row++) {
        int index = batch.agents()[row] < 0 ? -1 : roster.findIndex(batch.agents()[row]);
        if (index >= 0 && !tokens.get(index).isAnchored()) {
          boolean isLong = batch.hasTrait(row, Offer.CHANGES_LOOKAHEAD);
          hasLong |= isLong;
          mayHaveShort |= !isLong;
        }
      }
    }
    return new PlanLengths(hasLong, mayHaveShort);
  }
}
