package org.treeplan.testkit.fault;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.testkit.fleet.LocalFleetCluster;

/** Kills, pauses and partitions the operator's processes of a fleet cluster, one at a time. */
final class FleetFaults implements Closeable {
  private static final int MIN_FAULT_MILLIS = 2_000;
  private static final int MAX_FAULT_MILLIS = 6_000;

  private enum Fault {
    KILL_LEADER,
    PAUSE_LEADER,
    PARTITION_LEADER,
    KILL_GATEWAY,
    PAUSE_GATEWAY
  }

  private final LocalFleetCluster cluster;
  private final ProcessFaults processes;
  private final NetworkFaults network;
  private final Random random;

  /** Restarts the replicas behind proxies, and delays all that the homes send. */
  FleetFaults(LocalFleetCluster cluster, int roundTripMillis, Random random)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.random = random;
    processes = new ProcessFaults(cluster);
    network = new NetworkFaults(cluster.getReplicas(), processes);
    network.installRaftProxies();
    cluster.callHosts(
        (fleet, client) ->
            client.sendRequest(
                "PUT",
                "/v1/faults/links",
                new LinkFaultInjector.Request(null, roundTripMillis, null, 0)));
  }

  /** Injects and heals each kind of fault once, in a random order. */
  void injectEachFault() throws IOException, InterruptedException {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    for (Fault fault : faults) {
      sleepRandomTime();
      ProcessEntry target = chooseTarget(fault);
      System.out.println(fault + " " + target.name());
      switch (fault) {
        case KILL_LEADER, KILL_GATEWAY -> {
          processes.killProcesses(List.of(target));
          sleepRandomTime();
        }
        case PAUSE_LEADER, PAUSE_GATEWAY -> {
          processes.pauseProcess(target);
          sleepRandomTime();
          processes.resumeProcess(target);
        }
        case PARTITION_LEADER -> {
          network.isolateProcess(target, NetworkFaults.Direction.BOTH);
          sleepRandomTime();
          network.resetLinks(0);
        }
      }
      processes.recoverProcesses(cluster.listGateways());
    }
  }

  @Override
  public void close() {
    network.close();
    processes.close();
  }

  /** Without standalone gateways, a gateway's fault hits a random replica. */
  private ProcessEntry chooseTarget(Fault fault) throws InterruptedException {
    if (fault == Fault.KILL_GATEWAY || fault == Fault.PAUSE_GATEWAY) {
      List<ProcessEntry> standalone = cluster.getManifest().listProcesses(Role.GATEWAY);
      List<ProcessEntry> gateways = standalone.isEmpty() ? cluster.listGateways() : standalone;
      return gateways.get(random.nextInt(gateways.size()));
    }
    AtomicReference<ProcessEntry> leader = new AtomicReference<>();
    Polling.waitUntil(
        "the ledger has a leader",
        () -> {
          leader.set(cluster.findLeader());
          return true;
        });
    return Objects.requireNonNull(leader.get());
  }

  private void sleepRandomTime() throws InterruptedException {
    Thread.sleep(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
  }
}
