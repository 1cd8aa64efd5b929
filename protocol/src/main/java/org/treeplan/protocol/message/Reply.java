package org.treeplan.protocol.message;

import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.TokenTable;

/** The ledger's answer to a {@link Request}. */
public sealed interface Reply {
  record Done() implements Reply {}

  record Refused(RefusedException.Reason reason, String message) implements Reply {
    public RefusedException toException() {
      return new RefusedException(reason, message);
    }
  }

  record Opened(String id) implements Reply {}

  record Spec(RunSpec spec) implements Reply {}

  record Agents(List<PublicAgent> agents) implements Reply {}

  /** The immutable, public part of an enrollment. */
  record PublicAgent(int number, byte[] publicKey, long dailyWattHours) {}

  record Hosts(List<HostRecord> hosts) implements Reply {}

  /** The head of a run. Deadlines are durations because a root's wall clock is not trusted. */
  record Progress(
      Optional<Round> latestRound,
      long roundId,
      int admittedBatchCount,
      long millisUntilStart,
      long millisUntilFinal)
      implements Reply {}

  record RootState(
      int epoch,
      Progress progress,
      long[] standardTotal,
      long[] total,
      TokenTable tokens,
      List<JoinBatch> joinBatches,
      Optional<byte[]> checkpoint,
      TreeHealth lastHealth)
      implements Reply {}

  /** The tokens of the host's agents that are on the run's roster. */
  record Tokens(
      long run,
      String runId,
      RunRequest request,
      int round,
      boolean isFinal,
      int[] agents,
      long[] dailyWattHours,
      TokenTable tokens)
      implements Reply {}

  /** The plan set digest of an agent's recorded join, if the run is unfinished and has one. */
  record Join(Optional<Long> digest) implements Reply {}

  record Backups(List<Command.Backup> backups) implements Reply {}
}
