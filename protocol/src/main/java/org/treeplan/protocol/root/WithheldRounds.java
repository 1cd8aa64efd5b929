package org.treeplan.protocol.root;

import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;

/** The rounds that the root has announced, until the coordinator asks for a later one. */
final class WithheldRounds {
  private final NavigableMap<Integer, RoundProposal> roundsByNumber = new TreeMap<>();
  private int lastNumber;

  RoundNotice addRound(RoundProposal round, RoundNotice.Source source) {
    roundsByNumber.put(++lastNumber, round);
    return new RoundNotice(lastNumber, source, round.certificate(), round.stopReport(), false);
  }

  void discardRound(int number) {
    roundsByNumber.remove(number);
  }

  Optional<RoundProposal> revealRound(int number) {
    roundsByNumber.headMap(number).clear();
    return findRound(number);
  }

  Optional<RoundProposal> findRound(int number) {
    return Optional.ofNullable(roundsByNumber.get(number));
  }
}
