package org.treeplan.protocol.admission;

/**
 * Restricts the batches of one zone that have carry-overs. The previous day's totals give the sum
 * of all those, so they hide neither other offsets nor the carry-overs that a batch lacks.
 *
 * @param waitingCount the zone's offers that have a carry-over, also those of absent homes
 */
public record CarryOverRule(BatchRule rule, int waitingCount) {
  public boolean permitsBatch(OfferTable batch) {
    return rule.permitsBatch(batch) && hidesOtherHomes(batch);
  }

  /** Returns as many of the {@code available} offers as may be opened. */
  public OfferTable selectBatch(OfferTable available) {
    OfferTable batch = rule.selectBatch(available);
    if (hidesOtherHomes(batch)) {
      return batch;
    }
    OfferTable carryOvers = rule.selectBatch(selectCarryOvers(available));
    return carryOvers.getSize() > 0 && hidesOtherHomes(carryOvers)
        ? carryOvers
        : rule.selectBatch(selectOtherOffers(available));
  }

  private OfferTable selectCarryOvers(OfferTable available) {
    OfferTable offers = available.filterRows(row -> available.hasTrait(row, Offer.IS_CARRY_OVER));
    int missingCount = waitingCount - offers.getSize();
    int omittedCount =
        canOmitNone(offers, missingCount)
            ? 0
            : Math.max(0, rule.policy().minMovers() - missingCount);
    return offers.selectRows(offers.streamRows().skip(omittedCount));
  }

  private boolean hidesOtherHomes(OfferTable batch) {
    if (batch.countTrait(Offer.IS_CARRY_OVER) == 0) {
      return true;
    }
    OfferTable others = selectOtherOffers(batch);
    int missingCount = waitingCount - batch.countTrait(Offer.HAS_CARRY_OVER);
    return (others.getSize() == 0 || rule.permitsBatch(others))
        && (canOmitNone(batch, missingCount)
            || missingCount + others.countLoadChanges() >= rule.policy().minMovers());
  }

  /** A batch of moved loads always omits some, which hide the carry-overs of absent homes. */
  private boolean canOmitNone(OfferTable offers, int missingCount) {
    return missingCount == 0
        && (offers.countTrait(Offer.CHANGES_ENERGY) >= rule.policy().minMovers()
            || offers.countTrait(Offer.IS_EXPOSED) == offers.getSize());
  }

  private static OfferTable selectOtherOffers(OfferTable offers) {
    return offers.filterRows(row -> !offers.hasTrait(row, Offer.IS_CARRY_OVER));
  }
}
