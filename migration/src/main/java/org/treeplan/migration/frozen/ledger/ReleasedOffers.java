package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The offsets of one date that may have been opened but are not committed, by agent number. Those
 * of one group have been in exactly the same batches, so no linear combination of the batches
 * separates them. Immutable.
 *
 * @param reversals the offers that would undo the committed groups
 */
public record ReleasedOffers(List<OfferTable> groups, Reversals reversals) {
  public static final ReleasedOffers NONE = new ReleasedOffers(List.of(), Reversals.NONE);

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
    List<Split> splits = splitGroups(batch);
    List<OfferTable> next = new ArrayList<>();
    for (int index = 0; index < splits.size(); index++) {
      next.add(splits.get(index).inside());
      if (index < groups.size()) {
        next.add(splits.get(index).outside());
      }
    }
    next.removeIf(group -> group.getSize() == 0);
    return new ReleasedOffers(List.copyOf(next), reversals);
  }

  /**
   * Drops each group in which every agent {@code hasNewAnchor}. Only the offers of agents that
   * {@code wasAnchored} selects can be undone.
   */
  public ReleasedOffers removeCommitted(IntPredicate hasNewAnchor, IntPredicate wasAnchored) {
    List<OfferTable> uncommitted = new ArrayList<>();
    Reversals next = reversals;
    for (OfferTable group : groups) {
      if (Arrays.stream(group.agents()).allMatch(agent -> agent >= 0 && hasNewAnchor.test(agent))) {
        next = next.addCommitted(group, wasAnchored);
      } else {
        uncommitted.add(group);
      }
    }
    return new ReleasedOffers(List.copyOf(uncommitted), next);
  }

  boolean isEmpty() {
    return groups.isEmpty() && reversals.groups().isEmpty();
  }

  /**
   * Returns one split per group, and then one for the {@code offers} that are in no group. If all
   * of those are reversals, nothing new hides them, so they split the groups that they undo.
   */
  List<Split> splitGroups(OfferTable offers) {
    if (isEmpty()) {
      return List.of(new Split(offers, OfferTable.EMPTY, false));
    }
    Map<OfferTable.Key, Integer> rows = offers.indexRows();
    List<Split> splits = takeGroups(rows);
    OfferHistory history = createHistory(offers, rows);
    List<Split> undone = history.splitReversals();
    if (undone.stream().mapToInt(split -> split.inside().getSize()).sum() == rows.size()) {
      splits.addAll(undone);
    } else {
      splits.add(new Split(history.markRepetitions(), OfferTable.EMPTY, false));
    }
    return splits;
  }

  private OfferHistory createHistory(OfferTable offers, Map<OfferTable.Key, Integer> rows) {
    OfferTable selected = offers.selectRows(rows.values().stream().mapToInt(Integer::intValue));
    return new OfferHistory(selected, reversals.groups(), groups);
  }

  private List<Split> takeGroups(Map<OfferTable.Key, Integer> rows) {
    List<Split> splits = new ArrayList<>();
    groups.forEach(group -> splits.add(takeGroup(group, rows)));
    return splits;
  }

  /** Removes the offers of {@code group} from {@code rows}. */
  private static Split takeGroup(OfferTable group, Map<OfferTable.Key, Integer> rows) {
    OfferTable.Builder inside = new OfferTable.Builder();
    OfferTable.Builder outside = new OfferTable.Builder();
    group
        .streamRows()
        .forEach(
            row -> (rows.remove(group.getKey(row)) == null ? outside : inside).addRow(group, row));
    return new Split(inside.build(), outside.build(), true);
  }
}
