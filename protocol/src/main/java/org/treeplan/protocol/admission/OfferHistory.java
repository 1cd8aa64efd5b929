package org.treeplan.protocol.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the offers whose energy or lookahead cancels against earlier offers of the same agents. */
final class OfferHistory {
  /** Of an agent's offers before its latest eight, only each one alone is compared. */
  private static final int MAX_COMBINATION_COUNT = (1 << 8) - 1;

  private OfferHistory() {}

  /** Returns {@code offers} with the traits that remain beside the {@code earlier} groups. */
  static OfferTable markRepetitions(OfferTable offers, List<OfferTable> earlier) {
    Map<Integer, Integer> rowsByAgent = new HashMap<>();
    offers.streamRows().forEach(row -> rowsByAgent.put(offers.agents()[row], row));
    // Per row, the offer's id XOR each combination of the agent's earlier ids.
    Map<Integer, List<Long>> differencesByRow = new HashMap<>();
    for (int index = earlier.size() - 1; index >= 0; index--) {
      OfferTable group = earlier.get(index);
      for (int groupRow = 0; groupRow < group.getSize(); groupRow++) {
        Integer row = rowsByAgent.get(group.agents()[groupRow]);
        if (row != null) {
          long id =
              group.hasTrait(groupRow, Offer.HAS_ID_FIELDS)
                  ? group.ids()[groupRow]
                  : offers.ids()[row];
          List<Long> differences =
              differencesByRow.computeIfAbsent(row, unused -> new ArrayList<>());
          if (differences.size() < MAX_COMBINATION_COUNT) {
            differences.addAll(differences.stream().map(other -> other ^ id).toList());
          }
          differences.add(offers.ids()[row] ^ id);
        }
      }
    }
    byte[] traits = offers.traits().clone();
    differencesByRow.forEach(
        (row, differences) -> {
          if (differences.stream().anyMatch(bits -> (bits & Offer.ENERGY_ID_MASK) == 0)) {
            traits[row] &= ~Offer.CHANGES_ENERGY;
          }
          if (differences.stream().anyMatch(bits -> (bits & Offer.LOOKAHEAD_ID_MASK) == 0)) {
            traits[row] |= Offer.REPEATS_LOOKAHEAD;
          }
        });
    return new OfferTable(offers.agents(), offers.ids(), traits);
  }
}
