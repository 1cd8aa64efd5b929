package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import org.treeplan.protocol.member.FollowRule;
import org.treeplan.protocol.member.RoundTotal;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunArchive;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * What a host has learned about its agents in one run. A row is an index into {@code agents}.
 *
 * @param totalWatts the total that determines the prices; empty if it is unknown
 * @param agents ascending agent numbers, one per token
 * @param initialTotalWatts the total of round 0; empty if it is unknown
 * @param dayOnlyRows the agents whose plans count as if they ended at midnight
 * @param archive present for a converted run
 */
public record KnownRound(
    long run,
    String runId,
    long openedAtMillis,
    RunRequest request,
    Confirmation confirmation,
    long[] totalWatts,
    int[] agents,
    TokenTable tokens,
    long[] initialTotalWatts,
    BitSet dayOnlyRows,
    Optional<RunArchive> archive) {
  /** Creates a round of a run that is not converted. */
  public KnownRound(
      long run,
      String runId,
      long openedAtMillis,
      RunRequest request,
      Confirmation confirmation,
      long[] totalWatts,
      int[] agents,
      TokenTable tokens,
      long[] initialTotalWatts,
      BitSet dayOnlyRows) {
    this(
        run,
        runId,
        openedAtMillis,
        request,
        confirmation,
        totalWatts,
        agents,
        tokens,
        initialTotalWatts,
        dayOnlyRows,
        Optional.empty());
  }

  /**
   * The ledger's statement, at {@code timeMillis} on its clock, that the tokens are committed.
   *
   * @param roundsByRow each token's round, or -1 if none is known; empty if all are of {@code
   *     round}
   */
  public record Confirmation(int round, boolean isFinal, long timeMillis, int[] roundsByRow) {
    public Confirmation(int round, boolean isFinal, long timeMillis) {
      this(round, isFinal, timeMillis, new int[0]);
    }
  }

  /** Returns the round of {@code reply}, which has arrived at the ledger's {@code timeMillis}. */
  public static KnownRound create(Reply.Tokens reply, long timeMillis) {
    return new KnownRound(
        reply.run(),
        reply.runId(),
        reply.openedAtMillis(),
        reply.request(),
        new Confirmation(reply.round(), reply.isFinal(), timeMillis),
        reply.totalWatts(),
        reply.agents(),
        reply.tokens().withoutTags(),
        reply.initialTotalWatts(),
        reply.dayOnlyRows(),
        reply.archive());
  }

  public boolean isFinal() {
    return confirmation.isFinal();
  }

  /** Returns the round of the token of {@code agent}, which may have missed the last polls. */
  public Optional<Integer> findRoundNumber(int agent) {
    int row = findRow(agent);
    int[] rounds = confirmation.roundsByRow();
    return Optional.of(row < 0 || rounds.length == 0 ? confirmation.round() : rounds[row])
        .filter(round -> round >= 0);
  }

  public Optional<Token> findToken(int agent) {
    int row = findRow(agent);
    return row < 0 ? Optional.empty() : Optional.of(tokens.get(row));
  }

  public Optional<RoundTotal> findTotal() {
    return totalWatts.length == request.getSlotCount()
        ? Optional.of(new RoundTotal(request.search().objective(), totalWatts))
        : Optional.empty();
  }

  /** See {@link FollowRule#isCapped}. False if the total of {@code slot} is unknown. */
  public boolean isCapped(int slot, long addedWatts) {
    return findTotal()
        .filter(total -> slot < total.watts().length)
        .filter(total -> FollowRule.isCapped(request, total, slot, addedWatts))
        .isPresent();
  }

  /** Returns whether the run ignores that its day has begun, as a fresh run does. */
  public boolean replansElapsedSlots() {
    return request.getFrozenSlotCount() == 0 && request.cutoffMillis() > request.dayStartMillis();
  }

  boolean isDayOnly(int agent) {
    int row = findRow(agent);
    return row >= 0 && dayOnlyRows.get(row);
  }

  KnownRound toFinal(long timeMillis) {
    return withConfirmation(new Confirmation(confirmation.round(), true, timeMillis));
  }

  KnownRound withConfirmation(Confirmation other) {
    return new KnownRound(
        run,
        runId,
        openedAtMillis,
        request,
        other,
        totalWatts,
        agents,
        tokens,
        initialTotalWatts,
        dayOnlyRows,
        archive);
  }

  int findRow(int agent) {
    return Arrays.binarySearch(agents, agent);
  }
}
