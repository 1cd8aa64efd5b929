package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.TokenTable;

/**
 * The committed rounds of one run. An earlier round's tokens follow from the latest ones, so a run
 * stores only what its rounds have changed. Mutable.
 */
record RoundLog(List<Entry> entries) {
  /** The id of an entry whose replaced tokens are past retention. */
  private static final long DISCARDED_ID = -1;

  /**
   * A round with the means to undo it.
   *
   * @param changedAgents the roster indexes whose tokens differ from the previous round's
   * @param replacedTokens their tokens in the previous round, without tags
   */
  record Entry(Round round, long id, BitSet changedAgents, TokenTable replacedTokens) {
    static Entry withoutTokens(Round round, long id) {
      return new Entry(round, id, new BitSet(), TokenTable.create(0));
    }
  }

  /** A validated round, apart from its totals and tokens. */
  record Commit(
      long id,
      int iterationCount,
      Optional<Certificate> certificate,
      Optional<StopReport> stopReport) {
    /** Returns the commit of a round 0 that no search has produced. */
    static Commit createInitial(long id) {
      return new Commit(id, 0, Optional.empty(), Optional.empty());
    }
  }

  RoundLog copy() {
    return new RoundLog(new ArrayList<>(entries));
  }

  /**
   * Returns a copy in which each entry has the zone totals that {@code getTotals} gives for its
   * index.
   */
  RoundLog withZoneTotals(IntFunction<ZoneTotals> getTotals) {
    List<Entry> mapped = new ArrayList<>();
    for (Entry entry : entries) {
      Round round = entry.round.withZoneTotals(getTotals.apply(mapped.size()));
      mapped.add(new Entry(round, entry.id, entry.changedAgents, entry.replacedTokens));
    }
    return new RoundLog(mapped);
  }

  Optional<Entry> findLatest() {
    return entries.isEmpty() ? Optional.empty() : Optional.of(entries.get(entries.size() - 1));
  }

  /** Returns the id that the next round must name as its base. */
  long getLatestId() {
    return findLatest().map(Entry::id).orElse(0L);
  }

  List<Round> listRounds() {
    return entries.stream().map(Entry::round).toList();
  }

  void appendRound(
      RunSpec spec, Commit commit, List<long[]> totals, TokenChange change, long elapsedMillis) {
    long previousMillis = findLatest().map(entry -> entry.round().elapsedMillis()).orElse(0L);
    TokenTable tokens = change.after();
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
    entries.add(
        entries.isEmpty()
            ? Entry.withoutTokens(round, commit.id())
            : new Entry(
                round,
                commit.id(),
                change.agents(),
                change.before().select(change.agents().stream().toArray()).withoutTags()));
  }

  void finalizeLatest() {
    Entry last = entries.remove(entries.size() - 1);
    entries.add(
        new Entry(last.round().toFinal(), last.id(), last.changedAgents(), last.replacedTokens()));
  }

  /** Returns the tokens at the ascending roster {@code indexes} as of round {@code roundNumber}. */
  TokenTable selectTokens(TokenTable latest, int roundNumber, int[] indexes) {
    TokenTable tokens = latest.select(indexes);
    for (int index = entries.size() - 1;
        entries.get(index).round().number() > roundNumber;
        index--) {
      Entry entry = entries.get(index);
      int rank = 0;
      int end = 0;
      for (int row = 0; row < indexes.length; row++) {
        if (entry.changedAgents().get(indexes[row])) {
          rank += entry.changedAgents().get(end, indexes[row]).cardinality();
          end = indexes[row];
          tokens.set(row, entry.replacedTokens().get(rank));
        }
      }
    }
    return tokens.withoutTags();
  }

  /** Returns whether the tokens of the rounds before the latest are retained. */
  boolean hasEarlierTokens() {
    return entries.stream().allMatch(entry -> entry.id() != DISCARDED_ID);
  }

  long estimateBytes() {
    return entries.stream()
        .mapToLong(
            entry ->
                (long) Long.BYTES
                        * (entry.round().total().length
                            + entry.round().zoneTotals().words().length
                            + 2L * entry.replacedTokens().getSize())
                    + entry.changedAgents().length() / Byte.SIZE)
        .sum();
  }

  /** Keeps only the public part of round 0 and of the final round. */
  void discardEarlierRounds() {
    entries.removeIf(entry -> entry.round().number() > 0 && !entry.round().isFinal());
    entries.replaceAll(entry -> Entry.withoutTokens(entry.round(), DISCARDED_ID));
  }
}
