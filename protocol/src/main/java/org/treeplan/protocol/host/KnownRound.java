package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * What a host has learned about its agents in one run.
 *
 * @param confirmation empty if the tokens are from a poll, and so may never have been committed
 * @param totalWatts the total that determines the prices; empty if it is unknown
 * @param agents ascending agent numbers, one per token
 * @param restoredPlans the backups of agents that have lost the plans that their tokens name
 * @param initialTotalWatts the total of round 0; empty if it is unknown
 */
public record KnownRound(
    long run,
    String runId,
    long openedAtMillis,
    RunRequest request,
    Optional<Confirmation> confirmation,
    long[] totalWatts,
    int[] agents,
    TokenTable tokens,
    List<RestoredPlan> restoredPlans,
    long[] initialTotalWatts) {
  /** The ledger's statement, at {@code timeMillis} on its clock, that the tokens are committed. */
  public record Confirmation(int round, boolean isFinal, long timeMillis) {}

  /**
   * A backup from the ledger.
   *
   * @param outdatedDigest the plan set that an old disk presents as the latest, which is no
   *     revision
   */
  public record RestoredPlan(Command.Backup backup, Optional<Long> outdatedDigest) {}

  public boolean isFinal() {
    return confirmation.filter(Confirmation::isFinal).isPresent();
  }

  public Optional<Token> findToken(int agent) {
    int row = Arrays.binarySearch(agents, agent);
    return row < 0 ? Optional.empty() : Optional.of(tokens.get(row));
  }

  KnownRound toFinal(long timeMillis) {
    return copyWith(
        confirmation.map(last -> new Confirmation(last.round(), true, timeMillis)), restoredPlans);
  }

  KnownRound copyWith(Optional<Confirmation> newConfirmation, List<RestoredPlan> newRestoredPlans) {
    return new KnownRound(
        run,
        runId,
        openedAtMillis,
        request,
        newConfirmation,
        totalWatts,
        agents,
        tokens,
        newRestoredPlans,
        initialTotalWatts);
  }

  /**
   * A round that a host learns during the delivery day must not change what it has recommended for
   * the elapsed slots. Such a round keeps the prices of the run's {@code earlier} one, or else
   * freezes those slots.
   */
  KnownRound preserveRecommendations(Optional<KnownRound> earlier) {
    long timeMillis = confirmation.map(Confirmation::timeMillis).orElse(0L);
    if (request.amendment().isEmpty()
        || timeMillis <= Math.max(request.dayStartMillis(), request.cutoffMillis())) {
      return this;
    }
    long begunCount = 1 + (timeMillis - request.dayStartMillis()) / (1000L * request.slotSeconds());
    int frozenCount =
        Math.max(
            request.getFrozenSlotCount(),
            (int) Math.min(begunCount, request.getDaySlotCount() - 1));
    Optional<KnownRound> priced =
        earlier.filter(known -> known.totalWatts.length == totalWatts.length);
    return new KnownRound(
        run,
        runId,
        openedAtMillis,
        request.withFrozenSlotCount(
            priced.map(known -> known.request.getFrozenSlotCount()).orElse(frozenCount)),
        confirmation,
        priced.map(KnownRound::totalWatts).orElse(totalWatts),
        agents,
        tokens,
        restoredPlans,
        initialTotalWatts);
  }
}
