package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/** The committed rounds of one run, from which any round's tokens follow. Mutable. */
record RoundLog(List<Entry> entries, List<JoinBatch> joinBatches) {
  /**
   * A round with the tokens that changed in it.
   *
   * @param admittedBatchCount how many {@code joinBatches} it includes. Only ledger format 3
   *     recorded joins apart from the rounds
   */
  record Entry(Round round, long id, int admittedBatchCount, List<TokenUpdate> updates) {}

  RoundLog copy() {
    return new RoundLog(new ArrayList<>(entries), new ArrayList<>(joinBatches));
  }

  Optional<Entry> findLatest() {
    return entries.isEmpty() ? Optional.empty() : Optional.of(entries.get(entries.size() - 1));
  }

  /** Returns the id that the next round must name as its base. */
  long getLatestId() {
    return findLatest().map(Entry::id).orElse(0L);
  }

  int getAdmittedBatchCount() {
    return findLatest().map(Entry::admittedBatchCount).orElse(joinBatches.size());
  }

  List<Round> listRounds() {
    return entries.stream().map(Entry::round).toList();
  }

  void appendRound(Round round, long id, int admittedBatchCount, List<TokenUpdate> updates) {
    entries.add(
        new Entry(
            round,
            id,
            admittedBatchCount,
            updates.stream().map(TokenUpdate::withoutTags).toList()));
  }

  void finalizeLatest() {
    Entry latest = entries.remove(entries.size() - 1);
    appendRound(
        latest.round().toFinal(), latest.id(), latest.admittedBatchCount(), latest.updates());
  }

  /** Returns the tokens at the roster {@code indexes} as of round {@code roundNumber}. */
  TokenTable replayTokens(int roundNumber, int[] indexes) {
    int from = Arrays.stream(indexes).min().orElse(0);
    int to = Arrays.stream(indexes).max().orElse(0) + 1;
    TokenTable tokens = TokenTable.create(to - from);
    int batchIndex = 0;
    for (Entry entry : entries.subList(0, roundNumber + 1)) {
      for (; batchIndex < entry.admittedBatchCount(); batchIndex++) {
        tokens.apply(joinBatches.get(batchIndex).tokens(), from);
      }
      entry.updates().forEach(update -> tokens.apply(update, from));
    }
    return tokens.select(Arrays.stream(indexes).map(index -> index - from).toArray());
  }

  /**
   * Returns whether the tokens of earlier rounds are retained. Without joins there are none to
   * retain.
   */
  boolean canReplay() {
    return !joinBatches.isEmpty()
        || entries.stream().anyMatch(entry -> !entry.updates().isEmpty())
        || entries.stream()
            .map(Entry::round)
            .allMatch(round -> round.standardProfileCount() == round.agentCount());
  }

  long estimateBytes() {
    long roundBytes =
        entries.stream()
            .map(Entry::round)
            .mapToLong(
                round ->
                    (long) Long.BYTES * (round.total().length + round.zoneTotals().words().length))
            .sum();
    return roundBytes
        + Stream.concat(
                joinBatches.stream().map(JoinBatch::tokens),
                entries.stream().flatMap(entry -> entry.updates().stream()))
            .mapToLong(
                update ->
                    update.agents().length() / Byte.SIZE
                        + update.ciphertexts().length
                        + (long) Long.BYTES * update.digests().length)
            .sum();
  }

  /** Keeps only the public part of round 0 and of the final round. */
  void discardEarlierRounds() {
    entries.removeIf(entry -> entry.round().number() > 0 && !entry.round().isFinal());
    entries.replaceAll(entry -> new Entry(entry.round(), entry.id(), 0, List.of()));
    joinBatches.clear();
  }
}
