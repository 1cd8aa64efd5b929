package org.treeplan.protocol.admission;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The offsets of one date that may have been opened but are not committed, by agent number. Those
 * of one group have been in exactly the same batches, so no linear combination of the batches
 * separates them. Immutable.
 */
public record ReleasedOffers(List<OfferTable> groups) {
  public static final ReleasedOffers NONE = new ReleasedOffers(List.of());

  private record Key(int agent, long id) {
    Key(OfferTable table, int row) {
      this(table.agents()[row], table.ids()[row]);
    }
  }

  /**
   * How a set of offers divides one group.
   *
   * @param inside the group's offers that are in the set
   * @param outside the others
   * @param isReleased false for the offers that are in no group; {@code outside} is then empty
   */
  record Split(OfferTable inside, OfferTable outside, boolean isReleased) {}

  /** Returns the groups after the release of {@code batch}. Repeating it changes nothing. */
  public ReleasedOffers addBatch(OfferTable batch) {
    return new ReleasedOffers(
        splitGroups(batch).stream()
            .flatMap(split -> Stream.of(split.inside(), split.outside()))
            .filter(group -> group.getSize() > 0)
            .toList());
  }

  /** Drops each group in which every agent {@code hasNewAnchor}, as its offsets cannot recur. */
  public ReleasedOffers removeCommitted(IntPredicate hasNewAnchor) {
    return new ReleasedOffers(
        groups.stream()
            .filter(
                group ->
                    !Arrays.stream(group.agents())
                        .allMatch(agent -> agent >= 0 && hasNewAnchor.test(agent)))
            .toList());
  }

  boolean hasUnknownOffer(int trait) {
    return groups.stream().anyMatch(group -> group.hasUnknownOffer(trait));
  }

  OfferTable findOffersOf(int[] agents) {
    Set<Integer> numbers = Arrays.stream(agents).boxed().collect(Collectors.toSet());
    return groups.stream()
        .map(group -> group.filterRows(row -> numbers.contains(group.agents()[row])))
        .reduce(OfferTable.EMPTY, OfferTable::appendRows);
  }

  /** Returns one split per group, and then one for the {@code offers} that are in no group. */
  List<Split> splitGroups(OfferTable offers) {
    if (groups.isEmpty()) {
      return List.of(new Split(offers, OfferTable.EMPTY, false));
    }
    Map<Key, Integer> ungroupedRows = new LinkedHashMap<>();
    offers.streamRows().forEach(row -> ungroupedRows.put(new Key(offers, row), row));
    List<Split> splits = new ArrayList<>();
    Set<Integer> releasedAgents = new HashSet<>();
    for (OfferTable group : groups) {
      OfferTable.Builder inside = new OfferTable.Builder();
      OfferTable.Builder outside = new OfferTable.Builder();
      for (int row = 0; row < group.getSize(); row++) {
        releasedAgents.add(group.agents()[row]);
        (ungroupedRows.remove(new Key(group, row)) == null ? outside : inside).addRow(group, row);
      }
      splits.add(new Split(inside.build(), outside.build(), true));
    }
    // A released offset that has been revised may have the same energy, which then cancels.
    OfferTable.Builder ungrouped = new OfferTable.Builder();
    ungroupedRows.forEach(
        (key, row) -> {
          int cancelledTraits = releasedAgents.contains(key.agent()) ? Offer.CHANGES_ENERGY : 0;
          ungrouped.add(key.agent(), key.id(), (byte) (offers.traits()[row] & ~cancelledTraits));
        });
    splits.add(new Split(ungrouped.build(), OfferTable.EMPTY, false));
    return splits;
  }
}
