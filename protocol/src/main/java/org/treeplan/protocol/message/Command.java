package org.treeplan.protocol.message;

import java.time.Duration;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.NodeInput;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * An entry of the replicated log. Applying one a second time changes nothing. A host may send only
 * {@link StoreBackups} and {@link StoreFloor}.
 */
public sealed interface Command extends Request {
  record OpenRun(RunRequest request) implements Command {}

  /**
   * States the lowest {@code min_movers} that all agents of {@code host} accept. It is refused if
   * one with a higher {@code number} has been applied.
   */
  record StoreFloor(int host, int minMovers, long number) implements Command {}

  /**
   * One attempt at an operator's request. If {@code id} has an outcome, it only returns that.
   *
   * @param tokenHash the credential that must still be valid
   * @param change empty to store a refusal as the outcome
   */
  record Write(long id, String tokenHash, Optional<Change> change) implements Command {}

  /** What an operator's request changes. */
  sealed interface Change extends Command {}

  record Administer(RegistryCommand command) implements Change {}

  /** Opens a delivery run for the ISO {@code date}, unless one has {@code nonce}. */
  record OpenDelivery(long nonce, String date, long cutoffMillis) implements Change {}

  /** Applies each of {@code redemptions} by itself. The reply is {@link Reply.Outcomes}. */
  record RedeemInvitations(List<RegistryCommand.Redeem> redemptions) implements Command {}

  /** Stores an operator setting; an empty {@code value} removes it. */
  record PutSetting(String key, String value) implements Command {}

  /**
   * Stores {@code settings} and opens {@code requests} atomically, unless the ledger's revision has
   * changed. A request with the nonce of a joining run replaces that run and takes its id.
   *
   * @param grid replaces the stored grid before the runs open
   * @param runRevision the expected revision of the runs' phases, or 0 for any
   */
  record Reconfigure(
      long revision,
      List<PutSetting> settings,
      List<RunRequest> requests,
      Optional<GridDefinition> grid,
      List<NodeInput> nodeInputs,
      long runRevision)
      implements Change {
    public Reconfigure(
        long revision,
        List<PutSetting> settings,
        List<RunRequest> requests,
        Optional<GridDefinition> grid) {
      this(revision, settings, requests, grid, List.of(), 0);
    }

    public Reconfigure(long revision, List<PutSetting> settings, List<RunRequest> requests) {
      this(revision, settings, requests, Optional.empty());
    }

    public Reconfigure withRunRevision(long expected) {
      return new Reconfigure(revision, settings, requests, grid, nodeInputs, expected);
    }

    public Reconfigure withNodeInputs(List<NodeInput> changes) {
      return new Reconfigure(revision, settings, requests, grid, changes, runRevision);
    }
  }

  /** Finalizes a run if the leader's time stamp says that it is due. */
  record FinalizeIfDue(long run) implements Command {}

  /**
   * Gives up the {@link Deposit} of round {@code id}, if it is still pending. Until then or its
   * commit, the run is not closed, finalized or opened again, as the plans of its update are no
   * longer novel.
   */
  record DiscardDeposit(long run, long id) implements Command {}

  /**
   * Gives a final run the leader's time stamp as its {@code finalized_at}. It is sent after the
   * final entry has been applied, whose own time stamp precedes its commit.
   */
  record ConfirmFinal(long run) implements Command {}

  /**
   * Makes the agent with number {@code agent} the root of the epoch after {@code previousEpoch}.
   *
   * @param nonce drawn by that agent; the first is the homes' share of the placement seed
   */
  record ClaimEpoch(long run, int previousEpoch, int agent, long nonce) implements Command {}

  /** Ignored unless the run is unfinished, so the attendance of a final run never changes. */
  record RecordAttendance(long run, AttendanceUpdate update) implements Command {}

  /**
   * Replaces each agent's backup for {@code date}, unless the stored one has as high a number.
   *
   * @param date an ISO date, or {@link #DEVICES}
   * @param run the key of the closed run whose counted plans the backups have, or {@link #NO_RUN}
   */
  record StoreBackups(String date, long run, List<Backup> backups) implements Command {
    /** Stands for the date of the backups of devices. It precedes all others, and never expires. */
    public static final String DEVICES = "0000-01-01";

    public static final long NO_RUN = 0;
    private static final int MAX_DAYS_AHEAD = 8;

    /** Returns whether the ledger takes a backup for {@code date} that belongs to no run. */
    public static boolean isAccepted(String date, long nowMillis) {
      return !hasExpired(date, nowMillis) && countDaysAhead(date, nowMillis) <= MAX_DAYS_AHEAD;
    }

    /** By then, the next day's noon has passed in every time zone. A result can last longer. */
    public static boolean hasExpired(String date, long nowMillis) {
      return !date.equals(DEVICES) && countDaysAhead(date, nowMillis) < -1;
    }

    private static long countDaysAhead(String date, long nowMillis) {
      return LocalDate.parse(date).toEpochDay()
          - Math.floorDiv(nowMillis, Duration.ofDays(1).toMillis());
    }
  }

  /**
   * An agent's counted plan and state, encrypted to itself.
   *
   * @param number exceeds that of the agent's earlier backups, and is at least the ledger's time in
   *     milliseconds; 0 for one of an earlier format
   * @param statement about its token in the command's run. The ledger does not return it
   */
  record Backup(int agent, long number, byte[] ciphertext, Optional<Statement> statement) {
    public Backup(int agent, long number, byte[] ciphertext) {
      this(agent, number, ciphertext, Optional.empty());
    }
  }

  /** A command that is refused unless {@code epoch} is the current epoch of an unfinished run. */
  sealed interface Fenced extends Command {
    long run();

    int epoch();
  }

  /**
   * Precedes the poll of round 0. It freezes the previous date's load after midnight, and ends each
   * open run of that date that could still change it.
   */
  record FreezePreviousDate(long run, int epoch) implements Fenced {}

  /**
   * Before round 0, sets the horizon of the epochs that follow.
   *
   * @param lookaheadZones the zones that count load after midnight; empty to exclude the lookahead
   */
  record SetHorizon(long run, int epoch, BitSet lookaheadZones) implements Fenced {}

  /**
   * Precedes the root's disclosure of a total, and appends that to the date's seen totals.
   *
   * @param id of the round that will have these tokens; greater than every earlier id of the run
   * @param baseId the id of the latest round, or 0 without one
   * @param updates the tokens that differ from those of the latest round
   * @param hasLostRun whether homes know of a run of the date that a restore has cut
   * @param deposit lets a later epoch commit the round
   */
  record RecordTokens(
      long run,
      int epoch,
      long id,
      long baseId,
      List<TokenUpdate> updates,
      boolean hasLostRun,
      Optional<Deposit> deposit)
      implements Fenced {}

  /**
   * A sum, which must match the tokens that are recorded for its round.
   *
   * @param blinding the sum of the blinding values in all tokens
   * @param addedLimitWatts the rise of the summed power limits of the joined agents
   * @param zoneBlindings see {@link RoundProposal}
   */
  record RoundContent(
      long[] total,
      long blinding,
      long addedLimitWatts,
      ZoneTotals zoneTotals,
      long[] zoneBlindings) {
    public List<long[]> listZoneTotals() {
      return zoneTotals.splitTotal(total);
    }
  }

  /**
   * Commits round 0 with the tokens that are recorded under {@code id}. The ledger adds the
   * standard profiles of the agents that are not in it.
   */
  record CommitJoins(long run, int epoch, long id, RoundContent joins) implements Fenced {}

  /**
   * Proposes the next round. Unless tokens are recorded under {@code id}, it must have the totals
   * of the latest round.
   *
   * @param id greater than the id of every iteration in this round
   * @param baseId the id of the round that this one extends, or 0 for an inherited result
   * @param checkpoint opaque to the ledger
   * @param updatedAgents the roster indexes that an update or an opt-out's move has changed
   */
  record CommitRound(
      long run,
      int epoch,
      long id,
      long baseId,
      RoundContent content,
      int iterationCount,
      Optional<Certificate> certificate,
      byte[] checkpoint,
      Optional<StopReport> stopReport,
      BitSet updatedAgents)
      implements Fenced {}

  /** Replaces the figures that a conditional run reports of its withheld total. */
  record RecordAssessment(long run, int epoch, Assessment assessment) implements Fenced {}

  /**
   * Cancels a conditional run without a round. Otherwise makes the latest round the last one, so
   * that hosts can back it up before the final entry.
   */
  record CloseRun(long run, int epoch) implements Fenced {}

  /** Finalizes a run that ends at convergence, or that the next date has closed. */
  record FinalizeRun(long run, int epoch) implements Fenced {}

  /**
   * The entry that a restore appends to a backup's log. It abandons every active run.
   *
   * @param restoreId random, and new for every restore; it has no order
   */
  record MarkRestored(long restoreId) implements Command {}

  /** The wall clock of the replica with index {@code replica}. */
  record ReportClock(int replica, int replicaCount, long millis) implements Command {}

  /** Applies the retention periods, and erases the removed agents that no retained run lists. */
  record EraseRemovedAgents() implements Command {}
}
