package org.treeplan.testkit.fault;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.tls.Certificates;

/** Delays links and partitions processes silently. Clients still reach every process. */
final class NetworkFaults implements Closeable {
  enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private final LocalCluster cluster;
  private final ProcessFaults processes;
  private volatile BiPredicate<ProcessEntry, ProcessEntry> isBlocked = (sender, receiver) -> false;
  private final RaftProxies proxies =
      new RaftProxies((sender, receiver) -> isBlocked.test(sender, receiver));
  private boolean hasProxies;
  private int hostDelayMillis;

  NetworkFaults(LocalCluster cluster, ProcessFaults processes) {
    this.cluster = cluster;
    this.processes = processes;
  }

  /** Extends partitions to the Raft links. The first call restarts the replicas. */
  void installRaftProxies() throws IOException, InterruptedException {
    if (!hasProxies) {
      hasProxies = true;
      List<ProcessEntry> replicas = cluster.getManifest().listProcesses(Role.LEDGER);
      proxies.rewriteConfigs(replicas);
      processes.killProcesses(replicas);
      processes.recoverProcesses(replicas);
    }
  }

  void isolateProcess(ProcessEntry process, Direction direction)
      throws IOException, InterruptedException {
    isBlocked =
        (sender, receiver) ->
            !sender.equals(receiver)
                && ((direction != Direction.INBOUND && sender.equals(process))
                    || (direction != Direction.OUTBOUND && receiver.equals(process)));
    sendLinkFaults();
  }

  /** Ends any partition, and sets the delay of all that hosts send. */
  void resetLinks(int delayMillis) throws IOException, InterruptedException {
    isBlocked = (sender, receiver) -> false;
    hostDelayMillis = delayMillis;
    sendLinkFaults();
  }

  @Override
  public void close() {
    proxies.close();
  }

  private void sendLinkFaults() throws IOException, InterruptedException {
    List<ProcessEntry> entries = cluster.getManifest().processes();
    for (ProcessEntry sender : entries) {
      List<Integer> droppedPeers =
          entries.stream()
              .filter(receiver -> isBlocked.test(sender, receiver))
              .map(this::getPeerNumber)
              .toList();
      cluster
          .getClient(sender)
          .sendRequest(
              "PUT",
              "/v1/faults/links",
              new LinkFaultInjector.Request(
                  droppedPeers, sender.role() == Role.HOST ? hostDelayMillis : 0, null, 0));
    }
  }

  private int getPeerNumber(ProcessEntry process) {
    int index = cluster.getManifest().listProcesses(process.role()).indexOf(process);
    return process.role() == Role.HOST ? index : Certificates.getReplicaPeer(index);
  }
}
