package org.treeplan.migration.frozen.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The offers {@code reversals}, of which each undoes some of the committed {@code groups}. */
record JointReversal(OfferTable reversals, List<OfferTable> groups) {
  /** Every subset of the groups is compared. */
  private static final int MAX_GROUP_COUNT = 8;

  /**
   * Returns the offers as one split, whose outside is what remains of their sum plus those of all
   * groups. It is empty if fewer homes remain with a subset of the groups.
   */
  Optional<ReleasedOffers.Split> findSplit() {
    if (groups.size() > MAX_GROUP_COUNT) {
      return Optional.empty();
    }
    Map<Integer, long[]> idsByAgent = collectIds();
    int all = (1 << groups.size()) - 1;
    for (long mask :
        new long[] {Offer.LOAD_ID_MASK, Offer.ENERGY_ID_MASK, Offer.LOOKAHEAD_ID_MASK}) {
      long minCount = countRemaining(idsByAgent, all, mask);
      if (IntStream.range(0, all)
          .anyMatch(
              subset -> minCount > 0 && countRemaining(idsByAgent, subset, mask) < minCount)) {
        return Optional.empty();
      }
    }
    OfferTable.Builder remaining = new OfferTable.Builder();
    idsByAgent.forEach(
        (agent, ids) -> {
          long id = combineIds(ids, all);
          if ((id & Offer.LOAD_ID_MASK) != 0) {
            remaining.add(
                agent,
                id,
                ((id & Offer.ENERGY_ID_MASK) == 0 ? Offer.MOVES_LOAD : Offer.CHANGES_ENERGY)
                    | ((id & Offer.LOOKAHEAD_ID_MASK) == 0 ? 0 : Offer.CHANGES_LOOKAHEAD));
          }
        });
    return Optional.of(new ReleasedOffers.Split(reversals, remaining.build(), true));
  }

  /** Returns each agent's id in every group and then in {@code reversals}, or 0 without one. */
  private Map<Integer, long[]> collectIds() {
    Map<Integer, long[]> idsByAgent = new TreeMap<>();
    for (int index = 0; index <= groups.size(); index++) {
      OfferTable offers = index < groups.size() ? groups.get(index) : reversals;
      for (int row = 0; row < offers.getSize(); row++) {
        idsByAgent
                .computeIfAbsent(offers.agents()[row], unused -> new long[groups.size() + 1])[
                index] =
            offers.ids()[row];
      }
    }
    return idsByAgent;
  }

  private long countRemaining(Map<Integer, long[]> idsByAgent, int subset, long mask) {
    return idsByAgent.values().stream()
        .filter(ids -> (combineIds(ids, subset) & mask) != 0)
        .count();
  }

  /** {@code subset} has one bit per group. */
  private long combineIds(long[] ids, int subset) {
    long id = ids[groups.size()];
    for (int index = 0; index < groups.size(); index++) {
      id ^= (subset & (1 << index)) == 0 ? 0 : ids[index];
    }
    return id;
  }
}
