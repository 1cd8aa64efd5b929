package org.treeplan.protocol.message;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.TokenUpdate;

/** An entry of the replicated log. Applying one a second time changes nothing. */
public sealed interface Command extends Request {
  record OpenRun(RunRequest request) implements Command {}

  record Administer(RegistryCommand command) implements Command {}

  /** Stores an operator setting; an empty {@code value} removes it. */
  record PutSetting(String key, String value) implements Command {}

  /** Starts or finalizes a run if the leader's time stamp says that it is due. */
  record ApplyDeadlines(long run) implements Command {}

  /**
   * Makes the agent with number {@code agent} the root of the epoch after {@code previousEpoch}.
   */
  record ClaimEpoch(long run, int previousEpoch, int agent, long nonce) implements Command {}

  record StoreBackups(long run, List<Backup> backups) implements Command {}

  /** An agent's final plan, encrypted to itself. */
  record Backup(int agent, byte[] ciphertext) {}

  /** A command that is refused unless {@code epoch} is the current epoch of an unfinished run. */
  sealed interface Fenced extends Command {
    long run();

    int epoch();
  }

  record RecordJoins(long run, int epoch, JoinBatch batch) implements Fenced {}

  /** Commits round 0 early because all agents have joined. */
  record StartRun(long run, int epoch) implements Fenced {}

  /**
   * Proposes the next round.
   *
   * @param id greater than the id of every iteration in this round
   * @param baseId the id of the round that this one extends; round 0 has id 0
   * @param admittedBatchCount how many of the recorded join batches {@code total} includes
   * @param updates the tokens that changed since the base
   * @param tableChecksum of the whole token table after this round
   * @param checkpoint the state of the root, opaque to the ledger
   */
  record CommitRound(
      long run,
      int epoch,
      long id,
      long baseId,
      int iterationCount,
      long[] total,
      int admittedBatchCount,
      List<TokenUpdate> updates,
      long tableChecksum,
      Optional<Certificate> certificate,
      byte[] checkpoint)
      implements Fenced {}

  /** Finalizes a converged run before its cutoff. */
  record FinalizeRun(long run, int epoch) implements Fenced {}

  /** The entry that a restore appends to a backup's log. It abandons every active run. */
  record MarkRestored() implements Command {}
}
