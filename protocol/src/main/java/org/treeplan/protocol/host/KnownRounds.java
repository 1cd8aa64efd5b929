package org.treeplan.protocol.host;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.treeplan.protocol.token.Token;

/**
 * What a host has learned about the runs of one date, newest first: each run's latest round, and
 * the earlier rounds that its agents have followed during the delivery day.
 */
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
    return rounds.stream().filter(round -> round.run() == run).findFirst();
  }

  /** Returns the round that was in force before {@code round}. */
  Optional<KnownRound> findPrevious(KnownRound round) {
    return rounds.stream().dropWhile(known -> !known.equals(round)).skip(1).findFirst();
  }

  /**
   * Returns the backup of the plan that {@code token} names, which an amendment inherits with the
   * token. Only the first restoration can tell an old disk's plans from a later revision.
   */
  Optional<KnownRound.RestoredPlan> findRestoredPlan(int agent, Token token) {
    return rounds.stream()
        .filter(round -> round.hasToken(agent, token))
        .flatMap(round -> round.restoredPlans().stream())
        .filter(restored -> restored.backup().agent() == agent)
        .reduce((newer, older) -> older);
  }

  /** Adds the latest round of a run, and drops the runs that the ledger no longer lists. */
  public KnownRounds withRound(KnownRound added, Set<Long> listedRuns) {
    Optional<KnownRound> earlier = findRound(added.run());
    KnownRound merged = earlier.map(added::mergeEarlier).orElse(added);
    Optional<KnownRound> replaced =
        earlier.filter(known -> known.countFixedSlots() == merged.countFixedSlots());
    return new KnownRounds(
        Stream.concat(
                Stream.of(merged),
                rounds.stream()
                    .filter(known -> !replaced.equals(Optional.of(known)))
                    .filter(
                        known ->
                            known.run() == added.run()
                                || listedRuns.contains(known.run())
                                || added.request().getAncestors().stream()
                                    .anyMatch(ancestor -> ancestor.run() == known.run())))
            .sorted(Comparator.comparingLong(KnownRound::run).reversed())
            .toList());
  }
}
