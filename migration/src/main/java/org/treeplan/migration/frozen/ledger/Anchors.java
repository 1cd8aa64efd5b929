package org.treeplan.migration.frozen.ledger;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.migration.frozen.run.ZoneTotals;

/**
 * What the ledger knows about a run's anchors. A later run of the date continues from it.
 *
 * @param totals for every zone, the sum of all anchors, standard profiles included; empty if it is
 *     unknown, as in a run of ledger format 4
 * @param firstTokens in a run with frozen slots and no ancestor, those that determine these slots
 */
record Anchors(ReleasedOffers released, ZoneTotals totals, Optional<TokenTable> firstTokens) {
  static final Anchors NONE = new Anchors(ReleasedOffers.NONE, ZoneTotals.NONE, Optional.empty());

  boolean hasTotals() {
    return totals.words().length > 0;
  }

  Anchors withFirstTokens(TokenTable tokens) {
    return new Anchors(released, totals, firstTokens.or(() -> Optional.of(tokens.withoutTags())));
  }

  Anchors addBatches(List<OfferTable> batches) {
    ReleasedOffers next = released;
    for (OfferTable batch : batches) {
      next = next.addBatch(batch);
    }
    return new Anchors(next, totals, firstTokens);
  }

  /** Returns the state after a round that has changed {@code base} to {@code next}. */
  Anchors addRound(ZoneTotals addedTotals, RosterIndex roster, TokenTable base, TokenTable next) {
    return new Anchors(
        released.removeCommitted(
            number -> {
              int index = roster.findIndex(number);
              return index >= 0
                  && base.get(index).getAnchorDigest() != next.get(index).getAnchorDigest();
            },
            number -> base.get(roster.findIndex(number)).isAnchored()),
        hasTotals() && addedTotals.words().length > 0
            ? new ZoneTotals(Aggregate.sum(List.of(totals.words(), addedTotals.words())))
            : totals,
        firstTokens);
  }
}
