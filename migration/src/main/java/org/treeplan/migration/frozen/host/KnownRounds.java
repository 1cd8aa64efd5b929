package org.treeplan.migration.frozen.host;

import java.util.List;
import java.util.Optional;
import org.treeplan.migration.frozen.run.Token;

/**
 * What a host has learned about the runs of one date, newest first: each run's latest round, and
 * the earlier rounds that its agents have followed during the delivery day.
 *
 * @param lostRounds those of runs that the ledger has abandoned or lost in a restore. No agent
 *     follows them
 */
public record KnownRounds(List<KnownRound> rounds, List<KnownRound> lostRounds) {
  public static final KnownRounds NONE = new KnownRounds(List.of());

  public KnownRounds(List<KnownRound> rounds) {
    this(rounds, List.of());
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
}
