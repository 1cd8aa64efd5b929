package org.treeplan.protocol.gateway;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Knows which hosts a gateway serves, and reports the changes to the replicas
 * (journal/1521-presence-differences.md). A gateway without a leader reports no host.
 */
final class PresenceReporter {
  private static final long MIN_DELAY_NANOS = 10_000_000;

  /** Hosts that reconnect all at once would otherwise cause 100 reports a second per gateway. */
  private static final long MAX_DELAY_NANOS = 100_000_000;

  private static final long DELAY_NANOS_PER_HOST = 5_000;

  /** A software report has a bit per host of the cluster. Replicas keep it for 5 s. */
  private static final long MAX_SOFTWARE_INTERVAL_NANOS = 3_000_000_000L;

  private final Scheduler scheduler;
  private final Network<Message> network;
  private final BooleanSupplier hasLeader;
  private final BitSet hosts = new BitSet();
  private final BitSet activeHosts = new BitSet();
  private final BitSet reportedHosts = new BitSet();
  private final BitSet changedHosts = new BitSet();
  private long reportedHash;
  private int hostCount;
  private long nextSoftwareNanos;
  private boolean isScheduled;

  PresenceReporter(Scheduler scheduler, Network<Message> network, BooleanSupplier hasLeader) {
    this.scheduler = scheduler;
    this.network = network;
    this.hasLeader = hasLeader;
    nextSoftwareNanos = scheduler.getNanoTime();
  }

  /** Reports now, and then at {@link Timeouts#PRESENCE_INTERVAL_NANOS}. */
  void repeatReport() {
    scheduler.schedule(Timeouts.PRESENCE_INTERVAL_NANOS, this::repeatReport);
    scheduleReport();
  }

  boolean hasHost(int host) {
    return hosts.get(host);
  }

  int getHostCount() {
    return hostCount;
  }

  IntStream streamHosts() {
    return hosts.stream();
  }

  /** Records a message from {@code host}, which may be a new one. */
  void recordActivity(int host) {
    activeHosts.set(host);
    if (!hosts.get(host)) {
      hosts.set(host);
      hostCount++;
      scheduleReport();
    }
  }

  void removeHost(int host) {
    if (hosts.get(host)) {
      hosts.clear(host);
      activeHosts.clear(host);
      hostCount--;
      scheduleReport();
    }
  }

  void scheduleReport() {
    if (!isScheduled) {
      isScheduled = true;
      scheduler.schedule(
          Math.min(MAX_DELAY_NANOS, MIN_DELAY_NANOS + DELAY_NANOS_PER_HOST * hostCount),
          this::sendChanges);
    }
  }

  /** Sends {@code replica} the set to which the next changes apply. */
  void sendCompleteReport(int replica) {
    network.send(
        replica, Message.Presence.createComplete(reportedHosts.stream().toArray(), new int[0]));
  }

  private void sendChanges() {
    isScheduled = false;
    sendSoftwareIfDue();
    boolean reportsHosts = hasLeader.getAsBoolean();
    changedHosts.or(reportedHosts);
    if (reportsHosts) {
      changedHosts.xor(hosts);
    }
    reportedHosts.xor(changedHosts);
    int[] added = changedHosts.stream().filter(reportedHosts::get).toArray();
    int[] removed = changedHosts.stream().filter(host -> !reportedHosts.get(host)).toArray();
    reportedHash += sumHashes(added) - sumHashes(removed);
    int[] active = reportsHosts ? activeHosts.stream().toArray() : new int[0];
    sendToReplicas(new Message.Presence(false, added, removed, active, reportedHash));
    changedHosts.clear();
    activeHosts.clear();
  }

  private void sendSoftwareIfDue() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - nextSoftwareNanos >= 0) {
      nextSoftwareNanos =
          nowNanos
              + Math.min(
                  MAX_SOFTWARE_INTERVAL_NANOS, Timeouts.computeQueueingNanos(hosts.length()));
      network.createSoftwareReport().map(Message.Software::new).ifPresent(this::sendToReplicas);
    }
  }

  private static long sumHashes(int[] numbers) {
    return IntStream.of(numbers).mapToLong(Message.Presence::hashHost).sum();
  }

  private void sendToReplicas(Message message) {
    network.getReplicas().forEach(replica -> network.send(replica, message));
  }
}
