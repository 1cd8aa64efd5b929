package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.ledger.Command;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.Token;
import org.treeplan.migration.frozen.run.TokenTable;

/**
 * What a host has learned about its agents in one run.
 *
 * @param confirmation empty only for the working tokens that earlier releases stored
 * @param totalWatts the total that determines the prices; empty if it is unknown
 * @param agents ascending agent numbers, one per token
 * @param restoredPlans the backups of agents that have lost the plans that their tokens name
 * @param initialTotalWatts the total of round 0; empty if it is unknown
 * @param followedRows the indexes into {@code agents} whose backup proves that they followed their
 *     token before this disk knew it, so the disk is old or new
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
    long[] initialTotalWatts,
    BitSet followedRows) {

  /**
   * The ledger's statement, at {@code timeMillis} on its clock, that the tokens are committed.
   *
   * @param roundsByRow each token's round, or -1 if none is known; empty if all are of {@code
   *     round}
   * @param isOpen whether the run had yet to close, so that the host has not backed the tokens up
   * @param isFromWire5 whether a host of wire version 5 or later stored this
   */
  public record Confirmation(
      int round,
      boolean isFinal,
      long timeMillis,
      int[] roundsByRow,
      boolean isOpen,
      boolean isFromWire5) {}

  /**
   * A backup from the ledger.
   *
   * @param outdatedDigest the plan set that an old disk presents as the latest, which is no
   *     revision
   * @param outdatedRequestMillis its request time, which a new request changes
   */
  public record RestoredPlan(
      Command.Backup backup, Optional<Long> outdatedDigest, long outdatedRequestMillis) {}

  public boolean wasFollowedBy(int agent) {
    int row = Arrays.binarySearch(agents, agent);
    return row >= 0 && followedRows.get(row);
  }

  /** Such a release kept no record of its instructions, so only its rules continue them. */
  boolean isFromEarlierRelease() {
    return confirmation.filter(Confirmation::isFromWire5).isEmpty();
  }

  public boolean isFinal() {
    return confirmation.filter(Confirmation::isFinal).isPresent();
  }

  /** Returns the round of the token of {@code agent}, which may have missed the last polls. */
  public Optional<Integer> findRoundNumber(int agent) {
    int row = Arrays.binarySearch(agents, agent);
    return confirmation
        .map(
            known ->
                row < 0 || known.roundsByRow().length == 0
                    ? known.round()
                    : known.roundsByRow()[row])
        .filter(round -> round >= 0);
  }

  public Optional<Token> findToken(int agent) {
    int row = Arrays.binarySearch(agents, agent);
    return row < 0 ? Optional.empty() : Optional.of(tokens.get(row));
  }

  /** Ignores the tag, which the ledger drops from a final run. */
  boolean hasToken(int agent, Token token) {
    return findToken(agent)
        .filter(own -> own.iteration() == token.iteration() && own.digest() == token.digest())
        .isPresent();
  }

  /** Returns the slots that had ended when this host began to follow this round. */
  public int countElapsedSlots() {
    long learnedMillis = confirmation.map(Confirmation::timeMillis).orElse(0L);
    return countElapsedSlots(
        request, isFinal() ? learnedMillis : Math.max(learnedMillis, request.cutoffMillis()));
  }

  static int countElapsedSlots(RunRequest request, long millis) {
    long count = (millis - request.dayStartMillis()) / (1000L * request.slotSeconds());
    return (int) Math.max(0, Math.min(count, PlanSet.MAX_SLOT_COUNT));
  }

  /** Returns the first slots, in which this round changes no instruction. */
  int countFixedSlots() {
    return replansElapsedSlots() ? 0 : Math.max(request.getFrozenSlotCount(), countElapsedSlots());
  }

  /** Returns whether the run ignores that its day has begun, as a fresh run does. */
  public boolean replansElapsedSlots() {
    return request.getFrozenSlotCount() == 0 && request.cutoffMillis() > request.dayStartMillis();
  }
}
