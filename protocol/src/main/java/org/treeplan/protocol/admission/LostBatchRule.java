package org.treeplan.protocol.admission;

/**
 * Decides which batches of one zone could differ in a few homes from one that a restore has lost.
 * Those are recorded with an {@linkplain OfferTable#addUnknownOffer unknown offer}, so that {@code
 * rule} opens only a part. See journal/0730-lost-batches.md.
 */
public record LostBatchRule(BatchRule rule) {
  /** Returns whether {@code batch} has repeated offsets that neither a group nor new ones hide. */
  public boolean mayRepeatLostBatch(OfferTable batch) {
    if (batch.countTrait(Offer.REPEATS_LOST_OFFSET) == 0) {
      return false;
    }
    var groupedKeys = rule.released().filterGrouped(batch).indexRows().keySet();
    // The sum of the carry-overs is public, so they hide no repeated offset.
    OfferTable ungrouped =
        batch.filterRows(
            row ->
                !groupedKeys.contains(batch.getKey(row))
                    && (batch.hasTrait(row, Offer.REPEATS_LOST_OFFSET)
                        || !batch.hasTrait(row, Offer.IS_CARRY_OVER)));
    OfferTable unrepeated =
        ungrouped.filterRows(row -> !ungrouped.hasTrait(row, Offer.REPEATS_LOST_OFFSET));
    return isTooSmall(
            unrepeated.countTrait(Offer.CHANGES_ENERGY), ungrouped.countTrait(Offer.CHANGES_ENERGY))
        || isTooSmall(unrepeated.countLoadChanges(), ungrouped.countLoadChanges())
        || isTooSmall(countLookaheads(unrepeated), countLookaheads(ungrouped));
  }

  /**
   * Returns whether any of {@code batch} would be opened. Otherwise it must not become a group,
   * because later offers could not hide it then.
   */
  public boolean permitsPartOf(OfferTable batch) {
    return !mayRepeatLostBatch(batch)
        || new BatchRule(rule.policy(), rule.released().addBatch(batch.addUnknownOffer()))
                .selectBatch(batch)
                .getSize()
            > 0;
  }

  private boolean isTooSmall(int unrepeatedCount, int totalCount) {
    return unrepeatedCount < Math.min(totalCount, rule.policy().minMovers());
  }

  private static int countLookaheads(OfferTable offers) {
    return offers.countTrait(Offer.CHANGES_LOOKAHEAD) + offers.countTrait(Offer.OMITS_LOOKAHEAD);
  }
}
