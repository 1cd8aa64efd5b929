package org.treeplan.protocol.host;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.treeplan.protocol.member.AgentHistory;

/**
 * What a host has learned about the runs of one date.
 *
 * @param rounds the latest of each recent run, newest first
 * @param histories by ascending agent number; most agents need none
 * @param answeredRuns the keys of the runs in which an enrolled home may have replied
 */
public record KnownRounds(
    List<KnownRound> rounds, List<AgentHistory> histories, List<Long> answeredRuns) {
  public static final KnownRounds NONE = new KnownRounds(List.of());

  /** A restore of the ledger can put an earlier result in force again. */
  private static final int MAX_FINAL_ROUND_COUNT = 4;

  public KnownRounds(List<KnownRound> rounds) {
    this(rounds, List.of(), List.of());
  }

  /**
   * Returns the round to follow. A repeat run replaces a result once it is final, which a
   * disconnected host infers from the cutoff.
   */
  public Optional<KnownRound> findInForce(long nowMillis) {
    return rounds.stream()
        .filter(round -> round.isFinal() || nowMillis >= round.request().cutoffMillis())
        .findFirst()
        .or(() -> rounds.stream().findFirst());
  }

  public Optional<KnownRound> findRound(long run) {
    return rounds.stream().filter(round -> round.run() == run).findFirst();
  }

  public AgentHistory getHistory(int agent) {
    AgentHistory empty = AgentHistory.createEmpty(agent);
    int index =
        Collections.binarySearch(histories, empty, Comparator.comparingInt(AgentHistory::agent));
    return index < 0 ? empty : histories.get(index);
  }

  /** Returns a time at or before the opening of the date's first run, if a round is known. */
  public Optional<Long> findEarliestOpeningMillis() {
    boolean isTruncated =
        rounds.stream().filter(KnownRound::isFinal).count() >= MAX_FINAL_ROUND_COUNT;
    return rounds.stream()
        .map(round -> isTruncated ? 0 : round.openedAtMillis())
        .min(Long::compare);
  }

  boolean hasFinalRound(long run) {
    return findRound(run).filter(KnownRound::isFinal).isPresent();
  }

  /**
   * Replaces the round of the same run. A final round that is fetched again keeps the time from
   * which it has been in force.
   */
  public KnownRounds withRound(KnownRound round) {
    SortedMap<Long, KnownRound> newestFirst = new TreeMap<>(Comparator.reverseOrder());
    rounds.forEach(known -> newestFirst.put(known.run(), known));
    newestFirst.merge(
        round.run(),
        round,
        (known, added) -> known.isFinal() ? added.withConfirmation(known.confirmation()) : added);
    newestFirst.values().stream()
        .filter(KnownRound::isFinal)
        .skip(MAX_FINAL_ROUND_COUNT)
        .findFirst()
        .ifPresent(obsolete -> newestFirst.tailMap(obsolete.run()).clear());
    return new KnownRounds(List.copyOf(newestFirst.values()), histories, answeredRuns);
  }

  public KnownRounds withHistories(List<AgentHistory> added) {
    Map<Integer, AgentHistory> merged = new TreeMap<>();
    Stream.concat(histories.stream(), added.stream())
        .forEach(history -> merged.merge(history.agent(), history, AgentHistory::merge));
    return new KnownRounds(rounds, List.copyOf(merged.values()), answeredRuns);
  }

  KnownRounds withAnsweredRun(long run) {
    return new KnownRounds(
        rounds,
        histories,
        Stream.concat(answeredRuns.stream(), Stream.of(run)).distinct().toList());
  }

  /** Drops the rounds of the runs with the keys {@code runs}, which the ledger has lost. */
  public KnownRounds withLostRuns(Set<Long> runs) {
    return new KnownRounds(
        rounds.stream().filter(round -> !runs.contains(round.run())).toList(),
        histories,
        answeredRuns);
  }
}
