package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.LocalFleetCluster;

/**
 * Adds to another schedule that a gateway is killed early in the optimization, until the run is
 * final.
 */
final class GatewayKill implements FaultSchedule {
  private static final int INJECTION_WINDOW_MILLIS = 2000;

  private final FaultSchedule otherFaults;
  private final LocalFleetCluster cluster;
  private final ProcessEntry target;
  private final Duration delay;
  private boolean isKilled;

  /** The target is any of the operator's processes, since each replica embeds a gateway. */
  GatewayKill(FaultSchedule otherFaults, LocalFleetCluster cluster, Random random) {
    this.otherFaults = otherFaults;
    this.cluster = cluster;
    List<ProcessEntry> gateways = cluster.listGateways();
    target = gateways.get(random.nextInt(gateways.size()));
    delay = Duration.ofMillis(random.nextInt(INJECTION_WINDOW_MILLIS));
  }

  @Override
  public void injectInitialFaults() throws IOException, InterruptedException {
    otherFaults.injectInitialFaults();
  }

  @Override
  public void injectDueFaults(RunView status) throws IOException, InterruptedException {
    otherFaults.injectDueFaults(status);
    if (!isKilled
        && Objects.requireNonNull(status.startedAt())
            .toInstant()
            .plus(delay)
            .isBefore(Instant.now())) {
      isKilled = true;
      System.out.println(
          "Killing " + target.name() + "; the leader is " + cluster.findLeader().name());
      cluster.killProcess(target);
    }
  }

  @Override
  public void clearFaults() throws IOException, InterruptedException {
    if (!isKilled) {
      throw new IllegalStateException("the run was final before " + target.name() + " was killed");
    }
    otherFaults.clearFaults();
    cluster.restartProcess(target);
  }

  @Override
  public Set<String> getOfflineAgentIds() {
    return otherFaults.getOfflineAgentIds();
  }
}
