package org.treeplan.protocol.root;

import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.privacy.ZoneLoads;

/** The rounds that the root has announced, until the coordinator asks for a later one. */
final class WithheldRounds {
  private final NavigableMap<Integer, RoundProposal> roundsByNumber = new TreeMap<>();
  private int lastNumber;

  RoundNotice addRound(RoundProposal round, RoundNotice.Shifts shifts, WorkingTotals totals) {
    roundsByNumber.put(++lastNumber, round);
    boolean isPrivate = totals.spec().request().tree().toOpeningPolicy().isPrivate();
    return new RoundNotice(
        lastNumber,
        shifts,
        totals.batches().size(),
        isPrivate ? totals.concatSketches() : new long[0],
        isPrivate ? totals.listLoads() : ZoneLoads.ROUND_ZERO,
        round.certificate());
  }

  Optional<RoundProposal> revealRound(int number) {
    roundsByNumber.headMap(number).clear();
    return Optional.ofNullable(roundsByNumber.get(number));
  }
}
