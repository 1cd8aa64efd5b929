package org.treeplan.protocol.message;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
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

  /**
   * A run's definition.
   *
   * @param firstEnrolledHost lower host numbers are stand-ins
   * @param seedCommitment see {@link Grant}
   * @param inheritingAgents in an amendment, the roster indexes of the host's agents
   * @param inheritedTokens their tokens in the result that is amended
   * @param recordedRuns the keys of the date's runs that no restore has lost or abandoned
   */
  record Spec(
      RunSpec spec,
      int firstEnrolledHost,
      byte[] seedCommitment,
      int[] inheritingAgents,
      TokenTable inheritedTokens,
      long[] recordedRuns,
      List<TokenTable> earlierSelections)
      implements Reply {}

  record Agents(List<PublicAgent> agents) implements Reply {}

  /** The public part of an enrollment. */
  record PublicAgent(int number, byte[] publicKey, boolean isRemoved) {}

  record Hosts(List<HostRecord> hosts, int firstEnrolledHost) implements Reply {}

  /**
   * The peers at which a host may connect.
   *
   * @param replicas empty while they are the configured ones
   */
  record Gateways(List<GatewayRecord> gateways, List<ReplicaRecord> replicas) implements Reply {
    public static Gateways read(Registry registry) {
      return new Gateways(registry.listGateways(), registry.getReplicaSet().replicas());
    }

    /** Returns a hash by which a peer detects that its copy is out of date. */
    public int computeHash() {
      return gateways.stream().mapToInt(gateway -> gateway.keyFingerprint().hashCode()).sum()
          + replicas.stream()
              .map(replica -> replica.number() + " " + replica.transportAddress())
              .collect(Collectors.joining(" "))
              .hashCode();
    }
  }

  /**
   * The tokens of the host's agents that are on the run's roster.
   *
   * @param isLast whether no round can follow this one
   * @param backedUpRows the indexes into {@code agents} that have a backup of the last round
   * @param initialTotalWatts the total of round 0
   * @param earlierTokens the starts of the runs since the first with frozen slots, oldest first. An
   *     amendment has at least its own
   * @param anchorRunIndexes by row: the index into {@code startMillisByRun} of the run that counted
   *     the anchor; empty without ancestors
   * @param startMillisByRun when each ancestor, oldest first, and then this run began to count
   *     plans
   */
  record Tokens(
      long run,
      String runId,
      RunRequest request,
      int round,
      boolean isFinal,
      int[] agents,
      long[] dailyWattHours,
      TokenTable tokens,
      long openedAtMillis,
      long[] totalWatts,
      boolean isLast,
      BitSet backedUpRows,
      int[] fallbackWatts,
      long[] initialTotalWatts,
      List<EarlierTokens> earlierTokens,
      long[] startMillisByRun,
      int[] anchorRunIndexes)
      implements Reply {}

  /**
   * An agent's standing in a run.
   *
   * @param hasStarted whether plans may have been polled for round 0
   * @param isOpen whether the agent is on the roster and further rounds are possible
   * @param digest the plan set digest of the agent's committed token, if it is anchored there
   * @param firstRun the key of the first ancestor, or {@code run} without one
   */
  record Join(
      long run,
      long openedAtMillis,
      boolean hasStarted,
      boolean isOpen,
      Optional<Long> digest,
      long firstRun)
      implements Reply {}

  /**
   * The runs of one date.
   *
   * @param runs the keys of those that are not abandoned
   * @param result the key of the final run that stands for the date
   */
  record Runs(long[] runs, Optional<Long> result) implements Reply {}

  record Backups(List<Command.Backup> backups) implements Reply {}
}
