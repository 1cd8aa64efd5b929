package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.run.Certificate;
import org.treeplan.migration.frozen.run.JoinBatch;
import org.treeplan.migration.frozen.run.Round;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.StopReport;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.migration.frozen.run.TokenUpdate;

/** The committed rounds of one run, from which any round's tokens follow. Mutable. */
record RoundLog(List<Entry> entries, List<JoinBatch> joinBatches) {
  /**
   * A round with the tokens that changed in it.
   *
   * @param admittedBatchCount how many {@code joinBatches} it includes. Only ledger format 3
   *     recorded joins apart from the rounds
   */
  record Entry(Round round, long id, int admittedBatchCount, List<TokenUpdate> updates) {}

  /** A validated round, apart from its totals and tokens. */
  record Commit(
      long id,
      int admittedBatchCount,
      List<TokenUpdate> updates,
      int iterationCount,
      Optional<Certificate> certificate,
      Optional<StopReport> stopReport) {}

  /** Returns the commit of a round 0 that no search has produced. */
  Commit createInitialCommit(List<TokenUpdate> updates) {
    return new Commit(0, joinBatches.size(), updates, 0, Optional.empty(), Optional.empty());
  }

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
    return findLatest().map(Entry::admittedBatchCount).orElse(0);
  }

  List<Round> listRounds() {
    return entries.stream().map(Entry::round).toList();
  }

  void appendRound(
      RunSpec spec, Commit commit, List<long[]> totals, TokenTable tokens, long elapsedMillis) {
    long previousMillis = findLatest().map(entry -> entry.round().elapsedMillis()).orElse(0L);
    Round round =
        new Round(
            spec.id(),
            entries.size(),
            commit.iterationCount(),
            false,
            Math.max(previousMillis, elapsedMillis),
            Aggregate.sum(totals),
            commit.certificate(),
            tokens.getSize(),
            tokens.getSize() - tokens.countJoined(),
            spec.runGrid().packTotals(totals),
            commit.stopReport());
    List<TokenUpdate> updates = commit.updates().stream().map(TokenUpdate::withoutTags).toList();
    entries.add(new Entry(round, commit.id(), commit.admittedBatchCount(), updates));
  }

  /**
   * Passes the tokens of {@code agentCount} agents in each round before the final one, with its
   * number, to {@code consumer}.
   */
  void replayTokens(int agentCount, ObjIntConsumer<TokenTable> consumer) {
    TokenTable tokens = TokenTable.create(agentCount);
    int batchIndex = 0;
    for (Entry entry : entries) {
      for (; batchIndex < entry.admittedBatchCount(); batchIndex++) {
        tokens.apply(joinBatches.get(batchIndex).tokens());
      }
      entry.updates().forEach(tokens::apply);
      if (!entry.round().isFinal()) {
        consumer.accept(tokens.copy(), entry.round().number());
      }
    }
  }

  void finalizeLatest() {
    Entry last = entries.remove(entries.size() - 1);
    entries.add(
        new Entry(last.round().toFinal(), last.id(), last.admittedBatchCount(), last.updates()));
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
