package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.run.OwnZones;
import org.treeplan.protocol.run.RunArchive;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/** The ledger's answer to a {@link Request}. */
public sealed interface Reply {
  /**
   * Returns the reply to the host whose agents have the rows [{@code start}, {@code end}) of this
   * one.
   */
  default Reply selectRows(int start, int end, int[] fallbackWatts) {
    return this;
  }

  record Done() implements Reply {}

  record Refused(RefusedException.Reason reason, String message) implements Reply {
    public RefusedException toException() {
      return new RefusedException(reason, message);
    }
  }

  /** The outcome of each item of a command, in their order. */
  record Outcomes(List<Outcome> outcomes) implements Reply {}

  record Outcome(Optional<Refused> refusal) {}

  record Opened(String id) implements Reply {}

  /**
   * A run's definition, with one row for each agent of the host that is on the roster.
   *
   * @param spec equal for all hosts, and incomplete until {@link #createHostSpec}
   * @param firstEnrolledHost lower host numbers are stand-ins
   * @param seedCommitment see {@link Grant}
   * @param indexes by row, the roster index
   * @param zones by row; like {@code zoneRanks} empty without a grid
   * @param inheritedTokens by row, the token in the result that is amended; otherwise empty
   * @param recordedRuns the keys of the date's runs that no restore has lost or abandoned
   */
  record Spec(
      RunSpec spec,
      int firstEnrolledHost,
      byte[] seedCommitment,
      int[] indexes,
      int[] zones,
      int[] zoneRanks,
      TokenTable inheritedTokens,
      long[] recordedRuns)
      implements Reply {
    @Override
    public Reply selectRows(int start, int end, int[] fallbackWatts) {
      UnaryOperator<int[]> select =
          column -> column.length == 0 ? column : Arrays.copyOfRange(column, start, end);
      return new Spec(
          spec,
          firstEnrolledHost,
          seedCommitment,
          select.apply(indexes),
          select.apply(zones),
          select.apply(zoneRanks),
          inheritedTokens.getSize() == 0
              ? inheritedTokens
              : inheritedTokens.select(IntStream.range(start, end).toArray()).withoutTags(),
          recordedRuns);
    }

    /**
     * Returns the run as host number {@code host} sees it: right about its own agents, the lowest
     * of which has {@code firstAgentNumber}, and about the indexes and hosts of the others, but not
     * about their numbers or zones.
     */
    public RunSpec createHostSpec(int host, int firstAgentNumber) {
      Roster roster = spec.roster();
      int standInCount = new RosterIndex(roster, firstEnrolledHost).getStandInCount();
      if (host >= firstEnrolledHost && standInCount < roster.getAgentCount()) {
        // Without a row, the numbers must not include that of this host's agent.
        roster =
            indexes.length > 0
                ? roster.restoreNumber(indexes[0], firstAgentNumber)
                : roster.restoreNumber(standInCount, firstAgentNumber + 1);
      }
      return spec.withAgents(
          roster,
          spec.runGrid()
              .toHostCopy(new OwnZones(indexes.length > 0 ? indexes[0] : 0, zones, zoneRanks)));
    }
  }

  record Agents(List<PublicAgent> agents) implements Reply {}

  /**
   * The public part of an enrollment. Only the agent's own host gets {@code minMoversFloor} and
   * {@code hasBackups}, which saves a new home the query for its backups.
   */
  record PublicAgent(
      int number, byte[] publicKey, boolean isRemoved, int minMoversFloor, boolean hasBackups) {}

  record Hosts(List<HostRecord> hosts, int firstEnrolledHost) implements Reply {}

  /** The ascending hash codes of the fingerprints of all revoked TLS keys. */
  record RevokedKeys(int[] hashes) implements Reply {
    public static RevokedKeys read(Registry registry) {
      return new RevokedKeys(
          registry.streamRevokedKeys().mapToInt(String::hashCode).sorted().toArray());
    }

    public boolean mayContain(String keyFingerprint) {
      return Arrays.binarySearch(hashes, keyFingerprint.hashCode()) >= 0;
    }
  }

  /**
   * The peers at which a host may connect.
   *
   * @param replicas empty while they are the configured ones
   * @param configuredReplicas those in the configuration of the answering replica; only for a
   *     gateway
   */
  record Gateways(
      List<GatewayRecord> gateways,
      List<ReplicaRecord> replicas,
      List<ReplicaRecord> configuredReplicas)
      implements Reply {
    public Gateways(List<GatewayRecord> gateways, List<ReplicaRecord> replicas) {
      this(gateways, replicas, List.of());
    }

    public Gateways withConfiguredReplicas(List<ReplicaRecord> configured) {
      return new Gateways(gateways, replicas, configured);
    }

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
   * @param dayOnlyRows the agents of zones with {@link LookaheadMode#DAY_ONLY}
   * @param firstCountedSlots by row, the first slot in which the total has the agent. It is 0
   *     unless an amendment with frozen slots has added the agent to the roster
   * @param isLookaheadFrozen see {@link Runs}
   * @param archive present for a converted run, whose tokens only the migration module can read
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
      BitSet dayOnlyRows,
      int[] firstCountedSlots,
      boolean isLookaheadFrozen,
      Optional<RunArchive> archive)
      implements Reply {
    @Override
    public Reply selectRows(int start, int end, int[] hostFallbackWatts) {
      int[] rows = IntStream.range(start, end).toArray();
      return new Tokens(
          run,
          runId,
          request,
          round,
          isFinal,
          Arrays.copyOfRange(agents, start, end),
          Arrays.copyOfRange(dailyWattHours, start, end),
          tokens.select(rows).withoutTags(),
          openedAtMillis,
          totalWatts,
          isLast,
          backedUpRows.get(start, end),
          hostFallbackWatts,
          initialTotalWatts,
          dayOnlyRows.get(start, end),
          Arrays.copyOfRange(firstCountedSlots, start, end),
          isLookaheadFrozen,
          archive.map(all -> all.selectRows(rows)));
    }
  }

  /**
   * An agent's standing in a run.
   *
   * @param hasStarted whether plans may have been polled for round 0
   * @param hasGateClosed whether plans may have been polled for the update at gate closure
   * @param isOpen whether the agent is on the roster and further rounds are possible
   * @param token the agent's committed or inherited token, unless it is at its standard profile
   * @param firstRun see {@link RunRequest#getFirstRun}
   */
  record Join(
      long run,
      long openedAtMillis,
      boolean hasStarted,
      boolean hasGateClosed,
      boolean isOpen,
      Optional<Token> token,
      long firstRun)
      implements Reply {}

  /**
   * The runs of one date.
   *
   * @param runs the keys of those that are not abandoned
   * @param result the key of the final run that stands for the date
   * @param isLookaheadFrozen whether the next date counts on this date's load after midnight, which
   *     no further round changes
   */
  record Runs(long[] runs, Optional<Long> result, boolean isLookaheadFrozen) implements Reply {}

  record Backups(List<Command.Backup> backups) implements Reply {}

  /**
   * The {@code dates} for which any of the requested agents has a backup.
   *
   * @param maxNumber the highest number of those backups, or 0
   */
  record BackupDates(List<String> dates, long maxNumber) implements Reply {}
}
