package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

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
   * Creates a round in which only the agents of {@code restoredPlans} are known to have a backup.
   */
  public KnownRound(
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
    this(
        run,
        runId,
        openedAtMillis,
        request,
        confirmation,
        totalWatts,
        agents,
        tokens,
        restoredPlans,
        initialTotalWatts,
        restoredPlans.stream()
            .mapToInt(plan -> Arrays.binarySearch(agents, plan.backup().agent()))
            .collect(BitSet::new, BitSet::set, BitSet::or));
  }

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
      boolean isFromWire5) {
    public Confirmation(
        int round, boolean isFinal, long timeMillis, int[] roundsByRow, boolean isOpen) {
      this(round, isFinal, timeMillis, roundsByRow, isOpen, true);
    }

    public Confirmation(int round, boolean isFinal, long timeMillis) {
      this(round, isFinal, timeMillis, new int[0], false);
    }
  }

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

  /**
   * Returns whether the token of {@code identity} has its shift or its anchor from {@code plans}.
   */
  public boolean countsPlans(AgentIdentity identity, PlanSet plans, List<PlanSet> versions) {
    return findToken(identity.getNumber()).stream()
        .flatMapToLong(token -> LongStream.of(token.digest(), token.getAnchorDigest()).distinct())
        .anyMatch(digest -> identity.namesPlans(request.getFirstRun(run), digest, plans, versions));
  }

  /** Drops the {@code followedRows} whose token one of the {@code stored} rounds has. */
  KnownRound withoutKnownTokens(List<KnownRound> stored) {
    BitSet rows = new BitSet();
    followedRows.stream()
        .filter(
            row ->
                stored.stream()
                    .noneMatch(
                        known ->
                            known.request.getFirstRun(known.run) == request.getFirstRun(run)
                                && !known.isOpenRepeatRun()
                                && known.hasToken(agents[row], tokens.get(row))))
        .forEach(rows::set);
    return copyWith(confirmation, restoredPlans, rows);
  }

  /** No agent follows such a round before its cutoff. */
  private boolean isOpenRepeatRun() {
    return !request.getAncestors().isEmpty()
        && confirmation.filter(Confirmation::isOpen).isPresent();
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

  KnownRound toFinal(long timeMillis) {
    return copyWith(
        confirmation.map(last -> new Confirmation(last.round(), true, timeMillis)),
        restoredPlans,
        followedRows);
  }

  private KnownRound copyWith(
      Optional<Confirmation> newConfirmation,
      List<RestoredPlan> newRestoredPlans,
      BitSet newFollowedRows) {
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
        initialTotalWatts,
        newFollowedRows);
  }

  /**
   * Returns this round with the first restoration of each agent. A final round that is fetched
   * again keeps the time from which it has been in force.
   */
  KnownRound mergeEarlier(KnownRound earlier) {
    Map<Integer, RestoredPlan> restored = new TreeMap<>();
    Stream.concat(earlier.restoredPlans.stream(), restoredPlans.stream())
        .forEach(plan -> restored.putIfAbsent(plan.backup().agent(), plan));
    return copyWith(
        earlier.isFinal() ? earlier.confirmation : confirmation,
        List.copyOf(restored.values()),
        earlier.followedRows.isEmpty() ? followedRows : earlier.followedRows);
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
