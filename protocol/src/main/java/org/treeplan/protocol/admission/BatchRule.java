package org.treeplan.protocol.admission;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

/**
 * Decides which offsets of one zone may be opened together. A batch must leave every group of
 * {@code released} large enough to be opened by itself. See journal/0311-repeated-batches.md.
 */
public record BatchRule(OpeningPolicy policy, ReleasedOffers released) {
  private static final int ENERGY = Offer.CHANGES_ENERGY;
  private static final int MOVE = Offer.MOVES_LOAD;
  private static final int LOOKAHEAD = Offer.CHANGES_LOOKAHEAD;
  private static final int SHIFT = Offer.SHIFTS_LOOKAHEAD;

  public boolean permitsBatch(OfferTable batch) {
    return permitsSplits(batch) || findWholeRevision(batch).isPresent();
  }

  /** Returns the released offers that must be recorded as a batch before {@code batch} is. */
  public OfferTable listReplacedOffers(OfferTable batch) {
    return permitsSplits(batch)
        ? OfferTable.EMPTY
        : findWholeRevision(batch)
            .map(RevisedBatchRule.Revision::replaced)
            .orElse(OfferTable.EMPTY);
  }

  private Optional<RevisedBatchRule.Revision> findWholeRevision(OfferTable batch) {
    return new RevisedBatchRule(this)
        .findRevision(batch)
        .filter(revision -> revision.batch().getSize() == batch.getSize());
  }

  private boolean permitsSplits(OfferTable batch) {
    return canOpen(batch) && released.splitGroups(batch).stream().allMatch(this::permitsSplit);
  }

  /** Returns as many of the {@code available} offers as may be opened. */
  public OfferTable selectBatch(OfferTable available) {
    OfferTable batch = selectSplits(available);
    return batch.getSize() > 0
        ? batch
        : new RevisedBatchRule(this)
            .findRevision(available)
            .map(RevisedBatchRule.Revision::batch)
            .orElse(batch);
  }

  private OfferTable selectSplits(OfferTable available) {
    OfferTable batch = selectPerGroup(available);
    if (batch.getSize() == available.getSize() || released.reversals().groups().isEmpty()) {
      return batch;
    }
    // Reversals that too few new offers would hide can still be opened without those.
    return Stream.of(batch, selectPerGroup(released.filterGrouped(available)))
        .filter(this::permitsSplits)
        .max(Comparator.comparingInt(OfferTable::getSize))
        .orElse(OfferTable.EMPTY);
  }

  private OfferTable selectPerGroup(OfferTable available) {
    List<OfferTable> parts =
        released.splitGroups(available).stream().map(this::selectInside).toList();
    OfferTable batch = parts.stream().reduce(OfferTable.EMPTY, OfferTable::appendRows);
    // Parts of different kinds, such as moved loads and exposed sites, are opened in turn.
    return canOpen(batch)
        ? batch
        : parts.stream().max(Comparator.comparingInt(OfferTable::getSize)).orElse(OfferTable.EMPTY);
  }

  /**
   * Returns whether one zone's {@code offers} for round 0 must omit the lookahead, because too few
   * change it to hide each other. After an unrecorded release, as many again must stay outside.
   */
  public boolean omitsLookahead(OfferTable offers, boolean hasUnrecordedRelease) {
    // Other offers than the released ones would leave their groups.
    OfferTable earlier = released.findOffersOf(offers.agents());
    if (earlier.countTrait(LOOKAHEAD) + earlier.countTrait(Offer.OMITS_LOOKAHEAD) > 0) {
      return earlier.countTrait(LOOKAHEAD) == 0;
    }
    int count = offers.countTrait(LOOKAHEAD) + offers.countTrait(Offer.OMITS_LOOKAHEAD);
    int shiftCount = offers.countTrait(SHIFT);
    int defaultCount = count - offers.countTrait(SHIFT | LOOKAHEAD);
    // A released offer keeps its id and its recorded traits, so it must not gain a shift.
    return defaultCount + shiftCount > 0
        && defaultCount + (earlier.getSize() == 0 ? shiftCount : 0)
            < (hasUnrecordedRelease ? 2 : 1) * policy.minMovers();
  }

  private boolean permitsSplit(ReleasedOffers.Split split) {
    return split.inside().getSize() == 0
        || (canOpen(split.inside())
            && (split.outside().getSize() == 0
                || canOpen(split.outside())
                || hidesUnknownMoves(split))
            && hidesRepeatedLookahead(split));
  }

  /**
   * Returns whether the moved loads outside hide the unknown members of a lost batch. They hide no
   * energy, so the offers inside must have none to subtract from that batch.
   */
  private boolean hidesUnknownMoves(ReleasedOffers.Split split) {
    OfferTable known = split.outside().removeUnknownOffers();
    return split.inside().countTrait(MOVE) == split.inside().getSize()
        && known.countTrait(MOVE) >= Math.max(policy.minMovers(), known.getSize())
        && (countDayMoves(split.inside()) == 0 || countDayMoves(known) > 0)
        && canOpen(known);
  }

  private static int countDayMoves(OfferTable offers) {
    return offers.countTrait(MOVE) - offers.countTrait(MOVE | Offer.KEEPS_DAY);
  }

  /** Returns whether the lookahead of {@code split} differs enough from each that was opened. */
  private boolean hidesRepeatedLookahead(ReleasedOffers.Split split) {
    OfferTable inside = split.inside();
    if (inside.countTrait(LOOKAHEAD) == 0
        || inside.countTrait(Offer.IS_EXPOSED) == inside.getSize()
        || released.isEmpty()) {
      return true;
    }
    if (split.isReleased()) {
      // An unrecorded batch may have had all of these lookahead changes and one more, with or
      // without the shifts.
      int outsideCount = split.outside().countTrait(LOOKAHEAD);
      int differenceWithoutShifts =
          outsideCount
              - split.outside().countTrait(SHIFT | LOOKAHEAD)
              + inside.countTrait(SHIFT | LOOKAHEAD);
      return !split.outside().hasUnknownOffer(0)
          || Math.min(outsideCount, differenceWithoutShifts) >= policy.minMovers();
    }
    return inside.countTrait(LOOKAHEAD) - inside.countTrait(LOOKAHEAD | Offer.REPEATS_LOOKAHEAD)
            >= policy.minMovers()
        && !released.hasUnknownOffer(Offer.OMITS_LOOKAHEAD);
  }

  /** Returns the largest permitted subset of the group's available offers. */
  OfferTable selectInside(ReleasedOffers.Split split) {
    OfferTable inside = split.inside();
    if (permitsSplit(split)) {
      return inside;
    }
    return Stream.<IntPredicate>of(
            row -> true,
            row -> inside.hasTrait(row, Offer.CHANGES_ONLY_COST),
            row -> !inside.hasTrait(row, LOOKAHEAD),
            row -> inside.hasTrait(row, MOVE),
            row -> inside.hasTrait(row, MOVE | Offer.KEEPS_DAY),
            row -> inside.hasTrait(row, MOVE) && !inside.hasTrait(row, LOOKAHEAD),
            row -> inside.hasTrait(row, Offer.IS_EXPOSED),
            row -> inside.hasTrait(row, Offer.IS_EXPOSED) && !inside.hasTrait(row, LOOKAHEAD))
        .map(filter -> moveOutside(split, filter.negate()))
        .flatMap(
            kept ->
                kept.isReleased()
                    ? Stream.of(
                        kept,
                        fillOutside(kept, ENERGY, false),
                        fillOutside(kept, ENERGY, true),
                        fillOutside(kept, MOVE, false),
                        fillOutside(kept, MOVE, true))
                    : Stream.of(kept))
        .filter(this::permitsSplit)
        .map(ReleasedOffers.Split::inside)
        .max(Comparator.comparingInt(OfferTable::getSize))
        .orElse(OfferTable.EMPTY);
  }

  /**
   * Leaves out more offers, until {@code minMovers} of those outside have {@code loadTrait}, and if
   * {@code fillsLookahead}, as many change their lookahead. No other choice takes fewer offers, or
   * fewer with either trait.
   */
  private ReleasedOffers.Split fillOutside(
      ReleasedOffers.Split split, int loadTrait, boolean fillsLookahead) {
    if (!fillsLookahead) {
      return fillTraits(split, loadTrait, loadTrait);
    }
    ReleasedOffers.Split filled = fillTraits(split, loadTrait | LOOKAHEAD, loadTrait, LOOKAHEAD);
    for (int trait : new int[] {LOOKAHEAD, loadTrait}) {
      filled = fillTraits(fillTraits(filled, trait, trait), loadTrait | LOOKAHEAD, trait);
    }
    return filled;
  }

  /**
   * Leaves out offers with exactly {@code movedTraits}, until {@code minMovers} of those outside
   * have one of the {@code countedTraits}.
   */
  private ReleasedOffers.Split fillTraits(
      ReleasedOffers.Split split, int movedTraits, int... countedTraits) {
    OfferTable inside = split.inside();
    int outsideCount =
        Arrays.stream(countedTraits).map(split.outside()::countTrait).max().orElse(0);
    BitSet rows = new BitSet();
    inside
        .streamRows()
        .filter(row -> (inside.getTraits(row) & (ENERGY | MOVE | LOOKAHEAD)) == movedTraits)
        .boxed()
        // A shift distinguishes the batch from an unrecorded one while it stays inside.
        .sorted(Comparator.comparing(row -> inside.hasTrait(row, SHIFT | LOOKAHEAD)))
        .limit(Math.max(0, policy.minMovers() - outsideCount))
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

  boolean canOpen(OfferTable offers) {
    if (offers.getSize() >= policy.minMovers()
        && offers.countTrait(Offer.CHANGES_ONLY_COST) == offers.getSize()) {
      return true;
    }
    int dayMoveCount = countDayMoves(offers);
    boolean hidesDay = dayMoveCount == 0 || dayMoveCount >= policy.minMovers();
    return policy.canOpenOffsets(
        new SumSize(
            offers.getSize(),
            offers.countTrait(Offer.CHANGES_ENERGY),
            offers.countTrait(Offer.IS_EXPOSED),
            offers.countTrait(Offer.CHANGES_LOOKAHEAD),
            0,
            hidesDay ? offers.countTrait(MOVE) : 0));
  }
}
