package org.treeplan.migration.frozen.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.migration.frozen.run.Certificate;
import org.treeplan.migration.frozen.run.JoinBatch;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.StopReport;
import org.treeplan.migration.frozen.run.TokenUpdate;
import org.treeplan.migration.frozen.run.ZoneTotals;

/**
 * An entry of the replicated log. Applying one a second time changes nothing. A host may send only
 * {@link StoreBackups}.
 */
public sealed interface Command {
  record OpenRun(RunRequest request) implements Command {}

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
      long runRevision)
      implements Change {}

  /** Finalizes a run if the leader's time stamp says that it is due. */
  record FinalizeIfDue(long run) implements Command {}

  /**
   * Makes the agent with number {@code agent} the root of the epoch after {@code previousEpoch}.
   *
   * @param nonce drawn by that agent; the first is the homes' share of the placement seed
   */
  record ClaimEpoch(long run, int previousEpoch, int agent, long nonce) implements Command {}

  /** Ignored unless the run is unfinished, so the attendance of a final run never changes. */
  record RecordAttendance(long run, AttendanceUpdate update) implements Command {}

  record StoreBackups(long run, List<Backup> backups) implements Command {}

  /** An agent's final plan, encrypted to itself. */
  record Backup(int agent, byte[] ciphertext) {}

  /** A block of a snapshot. */
  record Backups(List<Backup> backups) {}

  /** A command that is refused unless {@code epoch} is the current epoch of an unfinished run. */
  sealed interface Fenced extends Command {
    long run();

    int epoch();
  }

  /** Before round 0, sets the horizon of the epochs that follow. */
  record SetHorizon(long run, int epoch, boolean includesLookahead) implements Fenced {}

  /** Precedes the release of the masks of one batch per zone, whose agents are agent numbers. */
  record ReleaseBatches(long run, int epoch, List<OfferTable> batches) implements Fenced {}

  /** Keeps {@code batches} for the amendments of the run. */
  record StoreBatches(long run, int epoch, List<SubtractedBatch> batches) implements Fenced {}

  /**
   * Adds {@code batch} to the result from which an amendment without rounds starts, at most once.
   */
  record AddStoredBatch(long run, int epoch, SubtractedBatch batch) implements Fenced {}

  /** Precedes the root's disclosure of a total. */
  record RecordSketches(long run, int epoch, long[] sketches) implements Fenced {}

  /** {@link ReleaseBatches} without the members, in a log of ledger format 4. */
  record OpenJoins(long run, int epoch) implements Fenced {}

  /**
   * A sum with the tokens that it must match.
   *
   * @param blinding the sum of the blinding values in all tokens
   * @param updates the tokens that have changed
   * @param addedLimitWatts the rise of the summed power limits of the joined agents
   * @param zoneBlindings for each zone, its part of {@code blinding}
   * @param addedOffsets for every zone, the batches that this round adds; empty without any
   */
  record RoundContent(
      long[] total,
      long blinding,
      List<TokenUpdate> updates,
      long addedLimitWatts,
      ZoneTotals zoneTotals,
      long[] zoneBlindings,
      ZoneTotals addedOffsets) {

    public List<long[]> listZoneTotals() {
      return zoneTotals.splitTotal(total);
    }
  }

  /** Commits round 0. The ledger adds the standard profiles of the agents that are not in it. */
  record CommitJoins(long run, int epoch, RoundContent joins) implements Fenced {}

  /**
   * Proposes the next round.
   *
   * @param id greater than the id of every iteration in this round
   * @param baseId the id of the round that this one extends; round 0 has id 0
   * @param hasRevisedShifts whether a member has told the coordinator that it cannot follow its
   *     shift, which elapsed slots can cause without new plans
   * @param countedRevisions the roster indexes whose latest plans this round is the first to count
   */
  record CommitRound(
      long run,
      int epoch,
      long id,
      long baseId,
      RoundContent content,
      int iterationCount,
      Optional<Certificate> certificate,
      Optional<StopReport> stopReport,
      boolean hasRevisedShifts,
      BitSet countedRevisions)
      implements Fenced {}

  /** Makes the latest round the last one, so that hosts can back it up before the final entry. */
  record CloseRun(long run, int epoch) implements Fenced {}

  /** Finalizes a run that has asked to end at convergence. */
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

  /** {@link OpenRun} in a log of ledger format 3. */
  record Format3Open(RunRequest request) implements Command {}

  /** A command on a run that occurs only in a log of ledger format 3. */
  sealed interface Format3 extends Command {
    long run();
  }

  record Format3Deadlines(long run) implements Format3 {}

  record Format3Claim(long run, int previousEpoch, int agent, long nonce) implements Format3 {}

  record Format3Joins(long run, int epoch, JoinBatch batch) implements Format3 {}

  record Format3Start(long run, int epoch) implements Format3 {}

  record Format3Round(
      long run,
      int epoch,
      long id,
      long baseId,
      int iterationCount,
      long[] total,
      int admittedBatchCount,
      List<TokenUpdate> updates,
      long tableChecksum,
      Optional<Certificate> certificate)
      implements Format3 {}

  record Format3Finalize(long run, int epoch) implements Format3 {}
}
