package org.treeplan.protocol.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides when the offers that replace those of one released group may be opened, although they
 * repeat its energy or its lookahead. Such a batch reveals no more than the replaced offers and the
 * differences from them, so both must be openable. See journal/1182-revised-released-offers.md.
 */
record RevisedBatchRule(BatchRule rule) {
  private static final int EXCLUDED_TRAITS =
      Offer.HAS_CARRY_OVER | Offer.OMITS_LOOKAHEAD | Offer.REPEATS_LOST_OFFSET | Offer.IS_EXPOSED;

  /** A few homes that change the energy or the lookahead must not keep out the others. */
  private static final List<Long> REPEATED_ID_MASKS =
      List.of(
          0L,
          Offer.ENERGY_ID_MASK,
          Offer.LOOKAHEAD_ID_MASK,
          Offer.ENERGY_ID_MASK | Offer.LOOKAHEAD_ID_MASK);

  /**
   * A batch of one group's agents.
   *
   * @param replaced the released offers of its agents; empty if it repeats a whole group
   */
  record Revision(OfferTable batch, OfferTable replaced) {}

  /** Returns the largest batch of the {@code available} offers within one group. */
  Optional<Revision> findRevision(OfferTable available) {
    if (rule.released().groups().isEmpty()) {
      return Optional.empty();
    }
    Map<Integer, Integer> rowsByAgent = indexReplacingOffers(available);
    return rule.released().groups().stream()
        .filter(group -> !group.hasUnknownOffer(0))
        .flatMap(
            group ->
                Stream.concat(
                    findRepetition(group, available).stream(),
                    REPEATED_ID_MASKS.stream()
                        .map(mask -> selectReplacements(group, available, rowsByAgent, mask))
                        .filter(this::hidesDifferences)))
        .filter(revision -> revision.batch().getSize() > 0 && rule.canOpen(revision.batch()))
        .max(Comparator.comparingInt(revision -> revision.batch().getSize()));
  }

  /** A group is recorded without the traits that it repeats, but its whole sum is not new. */
  private static Optional<Revision> findRepetition(OfferTable group, OfferTable available) {
    var keys = group.indexRows().keySet();
    OfferTable batch = available.filterRows(row -> keys.contains(available.getKey(row)));
    return Optional.of(new Revision(batch, OfferTable.EMPTY))
        .filter(unused -> batch.getSize() == group.getSize());
  }

  /** Omits the offers whose id differs from the released one in {@code repeatedIdMask}. */
  private Revision selectReplacements(
      OfferTable group,
      OfferTable available,
      Map<Integer, Integer> rowsByAgent,
      long repeatedIdMask) {
    IntPredicate isReplaced =
        row -> {
          Integer next = rowsByAgent.get(group.agents()[row]);
          return next != null
              && (group.getTraits(row) & (EXCLUDED_TRAITS | Offer.HAS_ID_FIELDS))
                  == (available.getTraits(next) & Offer.HAS_ID_FIELDS)
              && group.ids()[row] != available.ids()[next]
              && ((group.ids()[row] ^ available.ids()[next]) & repeatedIdMask) == 0;
        };
    OfferTable replaced =
        rule.selectInside(
            new ReleasedOffers.Split(
                group.filterRows(isReplaced), group.filterRows(isReplaced.negate()), true));
    OfferTable batch = available.selectRows(IntStream.of(replaced.agents()).map(rowsByAgent::get));
    return new Revision(batch, replaced);
  }

  /** Returns the rows whose agent is in one released group, and that undo no committed offer. */
  private Map<Integer, Integer> indexReplacingOffers(OfferTable available) {
    Map<Integer, Integer> groupCounts = new HashMap<>();
    rule.released().groups().stream()
        .flatMapToInt(group -> IntStream.of(group.agents()))
        .forEach(agent -> groupCounts.merge(agent, 1, Integer::sum));
    OfferTable marked =
        new OfferHistory(available, rule.released().reversals().groups(), List.of())
            .markRepetitions();
    Map<Integer, Integer> rowsByAgent = new HashMap<>();
    available
        .streamRows()
        .filter(row -> groupCounts.getOrDefault(available.agents()[row], 0) == 1)
        .filter(row -> (available.getTraits(row) & EXCLUDED_TRAITS) == 0)
        .filter(row -> getHidingTraits(marked, row) == getHidingTraits(available, row))
        .forEach(row -> rowsByAgent.put(available.agents()[row], row));
    return rowsByAgent;
  }

  private static int getHidingTraits(OfferTable offers, int row) {
    return offers.getTraits(row)
        & (Offer.CHANGES_ENERGY
            | Offer.MOVES_LOAD
            | (offers.hasTrait(row, Offer.REPEATS_LOOKAHEAD) ? 0 : Offer.CHANGES_LOOKAHEAD));
  }

  /** Each quantity must differ from the replaced offers in no home, or be new in enough. */
  private boolean hidesDifferences(Revision revision) {
    OfferTable batch = revision.batch();
    var history =
        new OfferHistory(batch, rule.released().reversals().groups(), rule.released().groups());
    OfferTable marked = history.markRepetitions();
    int minMovers = rule.policy().minMovers();
    boolean hidesEnergy = marked.countTrait(Offer.CHANGES_ENERGY) >= minMovers;
    // A new load with the same lookahead differs in the delivery day.
    long dayChangeCount =
        batch
            .streamRows()
            .filter(row -> batch.hasTrait(row, Offer.HAS_ID_FIELDS) && history.hasNewLoad(row))
            .filter(row -> !hasDifference(revision, row, Offer.LOOKAHEAD_ID_MASK))
            .count();
    long lookaheadChangeCount =
        marked
            .streamRows()
            .filter(row -> (getHidingTraits(marked, row) & Offer.CHANGES_LOOKAHEAD) != 0)
            .count();
    return (hidesEnergy || countDifferences(revision, Offer.ENERGY_ID_MASK) == 0)
        && (lookaheadChangeCount >= minMovers
            || countDifferences(revision, Offer.LOOKAHEAD_ID_MASK) == 0)
        && (hidesEnergy
            || dayChangeCount >= minMovers
            || countDifferences(revision, Offer.LOAD_ID_MASK) == 0);
  }

  private static long countDifferences(Revision revision, long idMask) {
    return revision
        .batch()
        .streamRows()
        .filter(row -> hasDifference(revision, row, idMask))
        .count();
  }

  /** The operator knows the offers without id fields, which are those of stand-ins. */
  private static boolean hasDifference(Revision revision, int row, long idMask) {
    return revision.batch().hasTrait(row, Offer.HAS_ID_FIELDS)
        && ((revision.batch().ids()[row] ^ revision.replaced().ids()[row]) & idMask) != 0;
  }
}
