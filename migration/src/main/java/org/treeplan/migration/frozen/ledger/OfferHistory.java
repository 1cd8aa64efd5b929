package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the offers that cancel against earlier offers of the same agents. */
final class OfferHistory {
  /** Of an agent's offers before its latest eight, only each one alone is compared. */
  private static final int MAX_COMBINATION_COUNT = (1 << 8) - 1;

  /** An offer's id XOR the agent's ids in the groups at {@code groupIndexes}. */
  private record Difference(long bits, BitSet groupIndexes) {
    Difference subtractOffer(long id, int groupIndex) {
      BitSet indexes = (BitSet) groupIndexes.clone();
      indexes.set(groupIndex);
      return new Difference(bits ^ id, indexes);
    }
  }

  private final OfferTable offers;

  /** The committed groups, oldest first, and then the uncommitted ones. */
  private final List<OfferTable> groups;

  private final int committedCount;
  private final Map<Integer, List<Difference>> differencesByRow = new HashMap<>();

  OfferHistory(OfferTable offers, List<OfferTable> committed, List<OfferTable> uncommitted) {
    this.offers = offers;
    groups = Stream.concat(committed.stream(), uncommitted.stream()).toList();
    committedCount = committed.size();
    Map<Integer, Integer> rowsByAgent = new HashMap<>();
    offers.streamRows().forEach(row -> rowsByAgent.put(offers.agents()[row], row));
    for (int index = groups.size() - 1; index >= 0 && offers.getSize() > 0; index--) {
      OfferTable group = groups.get(index);
      for (int groupRow = 0; groupRow < group.getSize(); groupRow++) {
        Integer row = rowsByAgent.get(group.agents()[groupRow]);
        if (row != null) {
          boolean isComparable = group.hasTrait(groupRow, Offer.HAS_ID_FIELDS);
          addEarlierOffer(row, isComparable ? group.ids()[groupRow] : offers.ids()[row], index);
        }
      }
    }
  }

  /** Returns the offers with the traits by which they can hide others. */
  OfferTable markRepetitions() {
    OfferTable.Builder marked = new OfferTable.Builder();
    for (int row = 0; row < offers.getSize(); row++) {
      int traits = offers.getTraits(row);
      if (!findCancellingGroups(row, Offer.ENERGY_ID_MASK, 0).isEmpty()) {
        traits &= ~Offer.CHANGES_ENERGY;
      }
      if (!hasNewLoad(row)) {
        traits &= ~Offer.MOVES_LOAD;
      }
      if (!findCancellingGroups(row, Offer.LOOKAHEAD_ID_MASK, 0).isEmpty()) {
        traits |= Offer.REPEATS_LOOKAHEAD;
      }
      marked.add(offers.agents()[row], offers.ids()[row], traits);
    }
    return marked.build();
  }

  boolean hasNewLoad(int row) {
    return findCancellingGroups(row, Offer.LOAD_ID_MASK, 0).isEmpty();
  }

  /**
   * Returns one split per set of offers that undo the same committed groups, in their load, energy
   * or lookahead. Outside are the homes in which the total then differs from the earlier one. The
   * sets are merged if that is a {@link JointReversal}.
   */
  List<ReleasedOffers.Split> splitReversals() {
    Map<List<BitSet>, OfferTable.Builder> offersByGroups = new LinkedHashMap<>();
    for (int row : offers.streamRows().filter(differencesByRow::containsKey).toArray()) {
      List<BitSet> key =
          List.of(
              findCancellingGroups(row, -1L, 0),
              findCancellingGroups(row, Offer.LOAD_ID_MASK, Offer.MOVES_LOAD),
              findCancellingGroups(row, Offer.ENERGY_ID_MASK, Offer.CHANGES_ENERGY),
              findCancellingGroups(row, Offer.LOOKAHEAD_ID_MASK, Offer.CHANGES_LOOKAHEAD));
      offersByGroups.computeIfAbsent(key, unused -> new OfferTable.Builder()).addRow(offers, row);
    }
    List<ReleasedOffers.Split> splits = new ArrayList<>();
    BitSet allUndone = new BitSet();
    offersByGroups.forEach(
        (key, builder) -> {
          BitSet undone = new BitSet();
          key.forEach(undone::or);
          if (!undone.isEmpty() && undone.length() <= committedCount) {
            OfferTable inside = builder.build();
            allUndone.or(undone);
            splits.add(new ReleasedOffers.Split(inside, listRemainingOffers(undone, inside), true));
          }
        });
    return splits.size() < 2
        ? splits
        : new JointReversal(
                splits.stream()
                    .map(ReleasedOffers.Split::inside)
                    .reduce(OfferTable.EMPTY, OfferTable::appendRows),
                allUndone.stream().mapToObj(groups::get).toList())
            .findSplit()
            .map(List::of)
            .orElse(splits);
  }

  /** Returns the other agents' latest offers, if those are in one of the {@code undone} groups. */
  private OfferTable listRemainingOffers(BitSet undone, OfferTable reversals) {
    Set<Integer> seenAgents = new HashSet<>();
    Arrays.stream(reversals.agents()).forEach(seenAgents::add);
    OfferTable.Builder remaining = new OfferTable.Builder();
    for (int index = groups.size() - 1; index >= undone.nextSetBit(0); index--) {
      OfferTable group = groups.get(index);
      for (int row = 0; row < group.getSize(); row++) {
        if (seenAgents.add(group.agents()[row]) && undone.get(index)) {
          remaining.addRow(group, row);
        }
      }
    }
    return remaining.build();
  }

  /** Returns no index if the offer lacks {@code trait}, or its bits in {@code idMask} are new. */
  private BitSet findCancellingGroups(int row, long idMask, int trait) {
    return differencesByRow.getOrDefault(row, List.of()).stream()
        .filter(difference -> offers.hasTrait(row, trait) && (difference.bits() & idMask) == 0)
        .map(Difference::groupIndexes)
        .findFirst()
        .orElseGet(BitSet::new);
  }

  private void addEarlierOffer(int row, long id, int groupIndex) {
    List<Difference> differences =
        differencesByRow.computeIfAbsent(row, unused -> new ArrayList<>());
    List<Difference> combined =
        differences.size() < MAX_COMBINATION_COUNT ? List.copyOf(differences) : List.of();
    differences.add(new Difference(offers.ids()[row], new BitSet()).subtractOffer(id, groupIndex));
    combined.forEach(difference -> differences.add(difference.subtractOffer(id, groupIndex)));
  }
}
