package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The offers that would undo a date's committed revisions, by agent number and oldest first. The
 * sum of each group is known, because it is the negative of an opened one. Immutable.
 */
public record Reversals(List<OfferTable> groups) {
  static final Reversals NONE = new Reversals(List.of());

  /** Three revisions of 40,000 homes, which take 1.7 MB. */
  private static final int MAX_OFFER_COUNT = 1 << 17;

  /**
   * Adds the reversal of {@code group}, unless all of its agents have joined with it, or its ids
   * are of an earlier format.
   */
  Reversals addCommitted(OfferTable group, IntPredicate wasAnchored) {
    if (Arrays.stream(group.agents()).noneMatch(wasAnchored)
        || group.countTrait(Offer.HAS_ID_FIELDS) == 0) {
      return this;
    }
    List<OfferTable> next = new ArrayList<>(groups);
    next.add(group);
    int offerCount = next.stream().mapToInt(OfferTable::getSize).sum();
    while (offerCount > MAX_OFFER_COUNT && next.size() > 1) {
      offerCount -= next.remove(0).getSize();
    }
    return new Reversals(List.copyOf(next));
  }
}
