package org.treeplan.protocol.host;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.treeplan.protocol.member.SentOffset;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.token.Token;

/**
 * What a host has learned about the runs of one date, newest first: each run's latest round, and
 * the earlier rounds that its agents have followed during the delivery day.
 *
 * @param lostRounds those of runs that the ledger has abandoned or lost in a restore. No agent
 *     follows them
 * @param sentOffsets those of the enrolled agents, in all runs
 */
public record KnownRounds(
    List<KnownRound> rounds, List<KnownRound> lostRounds, List<SentOffset> sentOffsets) {
  public static final KnownRounds NONE = new KnownRounds(List.of());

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

  boolean hasFinalRound(long run) {
    return findRound(run).filter(KnownRound::isFinal).isPresent();
  }

  /**
   * Adds the latest round of a run, and drops the earlier runs on which no instruction can depend.
   */
  public KnownRounds withRound(KnownRound round) {
    // A later run can have inherited a token. That of an earlier, lost run is equal only by chance.
    Stream<KnownRound> laterRounds =
        lostRounds.stream().filter(lost -> lost.openedAtMillis() >= round.openedAtMillis());
    KnownRound added =
        round.withoutKnownTokens(Stream.concat(rounds.stream(), laterRounds).toList());
    Optional<KnownRound> earlier = findRound(added.run());
    KnownRound merged = earlier.map(added::mergeEarlier).orElse(added);
    Optional<KnownRound> replaced =
        earlier.filter(known -> known.countFixedSlots() == merged.countFixedSlots());
    return new KnownRounds(
        Stream.concat(
                Stream.of(merged),
                rounds.stream()
                    .filter(
                        known ->
                            !replaced.equals(Optional.of(known)) && !isObsolete(known, merged)))
            .sorted(Comparator.comparingLong(KnownRound::run).reversed())
            .toList(),
        lostRounds.stream().filter(lost -> lost.run() != added.run()).toList(),
        sentOffsets);
  }

  KnownRounds withOffsets(List<SentOffset> added) {
    return new KnownRounds(
        rounds,
        lostRounds,
        Stream.concat(sentOffsets.stream(), added.stream()).distinct().toList());
  }

  private static boolean isObsolete(KnownRound known, KnownRound added) {
    return added.isFinal()
        && known.run() < added.run()
        && added.countFixedSlots() == 0
        && added.request().amendment().filter(Amendment::freezesNextDay).isEmpty()
        && added.request().getAncestors().stream()
            .noneMatch(ancestor -> ancestor.run() == known.run());
  }

  /** Moves the rounds of the runs with the keys {@code runs} to {@link #lostRounds}. */
  public KnownRounds withLostRuns(Set<Long> runs) {
    return new KnownRounds(
        rounds.stream().filter(round -> !runs.contains(round.run())).toList(),
        Stream.concat(
                rounds.stream().filter(round -> runs.contains(round.run())), lostRounds.stream())
            .toList(),
        sentOffsets);
  }
}
