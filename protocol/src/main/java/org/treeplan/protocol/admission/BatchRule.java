package org.treeplan.protocol.admission;

import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

/**
 * Decides which offsets of one zone may be opened together. A batch must leave every group of
 * {@code released} large enough to be opened by itself. See journal/0311-repeated-batches.md.
 */
public record BatchRule(OpeningPolicy policy, ReleasedOffers released) {
  public boolean permitsBatch(OfferTable batch) {
    return canOpen(batch) && released.splitGroups(batch).stream().allMatch(this::permitsSplit);
  }

  /** Returns as many of the {@code available} offers as may be opened. */
  public OfferTable selectBatch(OfferTable available) {
    OfferTable batch =
        released.splitGroups(available).stream()
            .map(this::selectInside)
            .reduce(OfferTable.EMPTY, OfferTable::appendRows);
    return canOpen(batch) ? batch : OfferTable.EMPTY;
  }

  private boolean permitsSplit(ReleasedOffers.Split split) {
    return split.inside().getSize() == 0
        || (canOpen(split.inside())
            && (split.outside().getSize() == 0 || canOpen(split.outside())));
  }

  /** Returns the first permitted of: all, those without a lookahead change, the exposed ones. */
  private OfferTable selectInside(ReleasedOffers.Split split) {
    OfferTable inside = split.inside();
    return Stream.<IntPredicate>of(
            row -> true,
            row -> !inside.hasTrait(row, Offer.CHANGES_LOOKAHEAD),
            row -> inside.hasTrait(row, Offer.IS_EXPOSED))
        .map(filter -> moveOutside(split, filter.negate()))
        .map(this::fillOutside)
        .filter(candidate -> candidate.inside().getSize() > 0 && permitsSplit(candidate))
        .map(ReleasedOffers.Split::inside)
        .findFirst()
        .orElse(OfferTable.EMPTY);
  }

  /** Leaves out more offers, until those that a group loses hide each other. */
  private ReleasedOffers.Split fillOutside(ReleasedOffers.Split split) {
    if (split.outside().getSize() == 0) {
      return split;
    }
    ReleasedOffers.Split filled =
        split.outside().countTrait(Offer.CHANGES_LOOKAHEAD) == 0
            ? split
            : fillTrait(split, Offer.CHANGES_LOOKAHEAD);
    return fillTrait(filled, Offer.CHANGES_ENERGY);
  }

  private ReleasedOffers.Split fillTrait(ReleasedOffers.Split split, int trait) {
    OfferTable inside = split.inside();
    BitSet rows = new BitSet();
    inside
        .streamRows()
        .filter(row -> inside.hasTrait(row, trait))
        .boxed()
        .sorted(Comparator.comparing(row -> inside.hasTrait(row, Offer.CHANGES_LOOKAHEAD)))
        .limit(Math.max(0, policy.minMovers() - split.outside().countTrait(trait)))
        .forEach(rows::set);
    return moveOutside(split, rows::get);
  }

  private static ReleasedOffers.Split moveOutside(ReleasedOffers.Split split, IntPredicate rows) {
    OfferTable inside = split.inside();
    return new ReleasedOffers.Split(
        inside.filterRows(rows.negate()),
        split.isReleased() ? split.outside().appendRows(inside.filterRows(rows)) : OfferTable.EMPTY,
        split.isReleased());
  }

  private boolean canOpen(OfferTable offers) {
    return policy.canOpenOffsets(
        new SumSize(
            offers.getSize(),
            offers.countTrait(Offer.CHANGES_ENERGY),
            offers.countTrait(Offer.IS_EXPOSED),
            offers.countTrait(Offer.CHANGES_LOOKAHEAD),
            0));
  }
}
