package org.treeplan.protocol.host;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a host has learned about the runs of one date: one round per run, the newest run first. */
public record KnownRounds(List<KnownRound> rounds) {
  public static final KnownRounds NONE = new KnownRounds(List.of());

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

  Optional<KnownRound> findRound(long run) {
    return rounds.stream().filter(round -> round.run() == run).findAny();
  }

  /**
   * Replaces the round of the run of {@code added}, and drops the runs that the ledger no longer
   * lists.
   */
  KnownRounds withRound(KnownRound added, Set<Long> listedRuns) {
    // Only the first restoration can tell an old disk's plans from a later revision.
    KnownRound merged =
        rounds.stream()
            .filter(
                known ->
                    known.run() == added.run()
                        && known.restoredPlans().size() >= added.restoredPlans().size())
            .findAny()
            .map(known -> added.copyWith(added.confirmation(), known.restoredPlans()))
            .orElse(added);
    return new KnownRounds(
        Stream.concat(
                Stream.of(merged.preserveRecommendations(findRound(added.run()))),
                rounds.stream()
                    .filter(
                        known ->
                            known.run() != added.run()
                                && (listedRuns.contains(known.run())
                                    || added.request().getAncestors().stream()
                                        .anyMatch(ancestor -> ancestor.run() == known.run()))))
            .sorted(Comparator.comparingLong(KnownRound::run).reversed())
            .toList());
  }
}
