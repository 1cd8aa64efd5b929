package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.ledgerapi.RunView;

/** Kills one process early in the optimization, until the run is final. */
final class ProcessKill implements FaultSchedule {
  /** A commit this soon after the kill may have been in flight, so it does not prove a recovery. */
  private static final Duration IN_FLIGHT_WINDOW = Duration.ofMillis(100);

  enum Target {
    /** The root's host. */
    ROOT,
    LEADER,
    /** A follower, whose gateway serves its share of the hosts. */
    GATEWAY
  }

  private final LocalCluster cluster;
  private final Target kind;
  private @Nullable ProcessEntry target;
  private Instant killTime = Instant.MAX;
  private int minIterationCount = Integer.MAX_VALUE;
  private Optional<Instant> iterationTime = Optional.empty();

  ProcessKill(LocalCluster cluster, Target kind) {
    this.cluster = cluster;
    this.kind = kind;
  }

  @Override
  public void injectDueFaults(RunView status) throws IOException, InterruptedException {
    String rootId = status.tree().rootAgentId();
    if (target == null && rootId != null) {
      target = findTarget(rootId);
      killTime = Instant.now();
      cluster.killProcess(target);
    } else if (iterationTime.isEmpty() && Instant.now().minus(IN_FLIGHT_WINDOW).isAfter(killTime)) {
      // A new root counts from the last round.
      minIterationCount = Math.min(minIterationCount, status.tree().iterationCount());
      iterationTime =
          Optional.of(Instant.now())
              .filter(now -> status.tree().iterationCount() > minIterationCount);
    }
  }

  @Override
  public void clearFaults() throws IOException, InterruptedException {
    if (target == null) {
      throw new IllegalStateException("the run was final before a process was killed");
    }
    cluster.restartProcess(target);
  }

  @Override
  public Set<String> getOfflineAgentIds() {
    return target == null || target.agentIds() == null ? Set.of() : Set.copyOf(target.agentIds());
  }

  private ProcessEntry findTarget(String rootId) throws IOException, InterruptedException {
    ProcessEntry leader = cluster.findLeader();
    return switch (kind) {
      case ROOT -> cluster.getManifest().findHost(rootId);
      case LEADER -> leader;
      case GATEWAY ->
          cluster.getManifest().listProcesses(Role.LEDGER).stream()
              .filter(replica -> !replica.name().equals(leader.name()))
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
