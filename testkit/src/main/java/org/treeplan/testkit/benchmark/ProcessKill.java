package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.FleetCluster;

/** Kills one process early in the optimization, until the run is final. */
final class ProcessKill implements FaultSchedule {
  /** A commit this soon after the kill may have been in flight, so it does not prove a recovery. */
  private static final Duration IN_FLIGHT_WINDOW = Duration.ofMillis(100);

  enum Target {
    /** The root's host. */
    ROOT,
    LEADER,
    /** A standalone gateway, or else a follower, whose gateway serves its share of the hosts. */
    GATEWAY
  }

  private interface ProcessAction {
    void applyTo(ProcessEntry process) throws IOException, InterruptedException;
  }

  private final ClusterClient cluster;
  private final Target kind;
  private final ProcessAction kill;
  private final ProcessAction restart;
  private final IntSupplier countDisconnectedHomes;
  private @Nullable ProcessEntry target;
  private Instant killTime = Instant.MAX;
  private int minIterationCount = Integer.MAX_VALUE;
  private Optional<Instant> iterationTime = Optional.empty();
  private double reconnectionMillis = Double.POSITIVE_INFINITY;

  ProcessKill(LocalCluster cluster, Target kind) {
    this(cluster, kind, cluster::killProcess, cluster::restartProcess, () -> 0);
  }

  ProcessKill(FleetCluster cluster, Target kind) {
    this(
        cluster,
        kind,
        cluster::killProcess,
        cluster::restartProcess,
        cluster::countDisconnectedHomes);
  }

  private ProcessKill(
      ClusterClient cluster,
      Target kind,
      ProcessAction kill,
      ProcessAction restart,
      IntSupplier countDisconnectedHomes) {
    this.cluster = cluster;
    this.kind = kind;
    this.kill = kill;
    this.restart = restart;
    this.countDisconnectedHomes = countDisconnectedHomes;
  }

  @Override
  public void injectDueFaults(RunView status) throws IOException, InterruptedException {
    String rootId = status.tree().rootAgentId();
    if (target == null && rootId != null) {
      target = findTarget(rootId);
      killTime = Instant.now();
      kill.applyTo(target);
    } else if (Instant.now().minus(IN_FLIGHT_WINDOW).isAfter(killTime)) {
      // A new root counts from the last round.
      minIterationCount = Math.min(minIterationCount, status.tree().iterationCount());
      if (iterationTime.isEmpty() && status.tree().iterationCount() > minIterationCount) {
        iterationTime = Optional.of(Instant.now());
      }
      if (Double.isInfinite(reconnectionMillis) && countDisconnectedHomes.getAsInt() == 0) {
        reconnectionMillis = (double) Duration.between(killTime, Instant.now()).toMillis();
      }
    }
  }

  @Override
  public void clearFaults() throws IOException, InterruptedException {
    if (target == null) {
      throw new IllegalStateException("the run was final before a process was killed");
    }
    restart.applyTo(target);
  }

  @Override
  public Set<String> getOfflineAgentIds() {
    return target == null || target.agentIds() == null ? Set.of() : Set.copyOf(target.agentIds());
  }

  Optional<ProcessEntry> findVictim() {
    return Optional.ofNullable(target);
  }

  /** Returns the time from the kill until every home of a fleet had a gateway again. */
  double getReconnectionMillis() {
    return reconnectionMillis;
  }

  private ProcessEntry findTarget(String rootId) throws IOException, InterruptedException {
    ProcessEntry leader = cluster.findLeader();
    return switch (kind) {
      case ROOT -> cluster.getManifest().findHost(rootId);
      case LEADER -> leader;
      case GATEWAY ->
          Stream.of(Role.GATEWAY, Role.LEDGER)
              .flatMap(role -> cluster.getManifest().listProcesses(role).stream())
              .filter(process -> !process.name().equals(leader.name()))
              .findFirst()
              .orElseThrow();
    };
  }

  /** Returns the time from the kill to the next reported iteration or commit. */
  double computeResumptionMillis(SolveResult result) {
    Instant startTime = Objects.requireNonNull(result.run().startedAt()).toInstant();
    return Stream.concat(
            iterationTime.stream(),
            result.rounds().stream().map(round -> startTime.plusMillis(round.elapsedMs())))
        .map(time -> Duration.between(killTime, time))
        .filter(delay -> delay.compareTo(IN_FLIGHT_WINDOW) > 0)
        .mapToDouble(Duration::toMillis)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
