package org.treeplan.protocol.admission;

/**
 * Keeps the batches of one zone from differing in a few homes from one that a restore has lost. The
 * offers that may have been in it are recorded with an {@linkplain OfferTable#addUnknownOffer
 * unknown offer}, so that only a part of them is opened. See journal/0730-lost-batches.md.
 */
public record LostBatchRule(CarryOverRule zoneRule) {
  /** Returns those of {@code offers} that must get the unknown offer before any is opened. */
  public OfferTable listRepeats(OfferTable offers) {
    OfferTable repeats = offers.filterRows(row -> offers.hasTrait(row, Offer.REPEATS_LOST_OFFSET));
    if (repeats.getSize() == 0) {
      return repeats;
    }
    return removeOffers(repeats, zoneRule.rule().released().findOffersOf(repeats.agents()));
  }

  /** Omits the repeats if they are too few to be split, so that more can join them later. */
  public OfferTable selectBatch(OfferTable available) {
    OfferTable repeats = listRepeats(available);
    return zoneRule.selectBatch(
        repeats.getSize() == 0 || canSplit(repeats) ? available : removeOffers(available, repeats));
  }

  private boolean canSplit(OfferTable repeats) {
    BatchRule rule = zoneRule.rule();
    return new BatchRule(rule.policy(), rule.released().addBatch(repeats.addUnknownOffer()))
            .selectBatch(repeats)
            .getSize()
        > 0;
  }

  private static OfferTable removeOffers(OfferTable offers, OfferTable removed) {
    var removedKeys = removed.indexRows().keySet();
    return offers.filterRows(row -> !removedKeys.contains(offers.getKey(row)));
  }
}
