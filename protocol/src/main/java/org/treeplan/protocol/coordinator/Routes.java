package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/** Which gateway serves each host, as the gateways have reported it to this replica. */
final class Routes {
  /** No gateway has this peer number. */
  static final int NONE = 0;

  /** A gateway may be this many times slower than expected before it loses its hosts. */
  private static final int OVERLOAD_FACTOR = 6;

  /** This replica's copy of one gateway's hosts. */
  private static final class Report {
    final int gateway;
    final BitSet hosts = new BitSet();
    int hostCount;
    long hostsHash;
    long receivedNanos;

    Report(int gateway) {
      this.gateway = gateway;
    }
  }

  private final Scheduler scheduler;
  private final Map<Integer, Report> reportsByGateway = new TreeMap<>();
  private final BitSet connectedHosts = new BitSet();

  /** The time for which this replica has listened. Its own stalls are no silence of a gateway. */
  private long listenedNanos;

  /** When hosts last had a reason to reconnect. */
  private long outageNanos;

  private int[] gatewaysByHost = {};
  private long[] lastActiveNanos = {};

  Routes(Scheduler scheduler) {
    this.scheduler = scheduler;
    outageNanos = scheduler.getNanoTime();
  }

  /** Records that hosts may have lost their gateway, or that it may have had no leader. */
  void recordOutage() {
    outageNanos = scheduler.getNanoTime();
  }

  /** Returns whether a host without a gateway may still be reconnecting after an outage. */
  boolean hasRecentOutage() {
    return scheduler.getNanoTime() - outageNanos < Timeouts.MAX_LATENCY_NANOS;
  }

  /**
   * A host that two gateways report belongs to the one that has heard from it last.
   *
   * @return false if a change is missing, so that the gateway must send a complete report
   */
  boolean recordPresence(int gateway, Message.Presence presence) {
    Report report = reportsByGateway.computeIfAbsent(gateway, Report::new);
    report.receivedNanos = listenedNanos;
    if (presence.isComplete()) {
      BitSet missingHosts = (BitSet) report.hosts.clone();
      Arrays.stream(presence.addedHosts()).forEach(missingHosts::clear);
      missingHosts.stream().forEach(host -> removeHost(report, host));
    }
    for (int host : presence.removedHosts()) {
      removeHost(report, host);
    }
    for (int host : presence.addedHosts()) {
      addHost(report, host);
    }
    long nowNanos = scheduler.getNanoTime();
    for (int host : presence.activeHosts()) {
      addHost(report, host);
      gatewaysByHost[host] = gateway;
      lastActiveNanos[host] = nowNanos;
    }
    return report.hostsHash == presence.hostsHash();
  }

  void removeGateway(int gateway) {
    Report report = reportsByGateway.remove(gateway);
    if (report != null && report.hostCount > 0) {
      recordOutage();
      report.hosts.stream().forEach(host -> rerouteHost(host, gateway));
    }
  }

  /** Must be called every {@code tickNanos}. */
  void removeSilentGateways(long tickNanos) {
    listenedNanos += tickNanos;
    reportsByGateway.values().stream()
        .filter(report -> isOverdue(report, OVERLOAD_FACTOR))
        .toList()
        .forEach(report -> removeGateway(report.gateway));
  }

  /** Returns whether {@code gateway} has failed or is overloaded. It keeps its hosts for now. */
  boolean isSilent(int gateway) {
    Report report = reportsByGateway.get(gateway);
    return report == null || isOverdue(report, 1);
  }

  /** A gateway's report may be queued behind a poll to each of its hosts. */
  private boolean isOverdue(Report report, int queueingFactor) {
    return listenedNanos - report.receivedNanos
        > Timeouts.PRESENCE_EXPIRY_NANOS
            + Timeouts.computeQueueingNanos(queueingFactor * report.hostCount);
  }

  /** Returns the gateway of {@code host}, or {@link #NONE}. */
  int getGateway(int host) {
    return host < gatewaysByHost.length ? gatewaysByHost[host] : NONE;
  }

  /** Returns a live view of the hosts that have a gateway, which must not be modified. */
  BitSet getConnectedHosts() {
    return connectedHosts;
  }

  /**
   * Returns whether a gateway has reported a message from {@code host} since {@code sinceNanos}.
   */
  boolean isActiveSince(int host, long sinceNanos) {
    return host < lastActiveNanos.length && lastActiveNanos[host] - sinceNanos >= 0;
  }

  /** Returns the gateways that serve any host, in ascending order. */
  int[] listGateways() {
    return reportsByGateway.keySet().stream()
        .mapToInt(Integer::intValue)
        .filter(this::hasHosts)
        .toArray();
  }

  boolean hasHosts(int gateway) {
    return getHostCount(gateway) > 0;
  }

  int getHostCount(int gateway) {
    Report report = reportsByGateway.get(gateway);
    return report == null ? 0 : report.hostCount;
  }

  private void addHost(Report report, int host) {
    if (!report.hosts.get(host)) {
      report.hosts.set(host);
      report.hostCount++;
      report.hostsHash += Message.Presence.hashHost(host);
      if (host >= gatewaysByHost.length) {
        gatewaysByHost = Arrays.copyOf(gatewaysByHost, 2 * host + 1);
        lastActiveNanos = Arrays.copyOf(lastActiveNanos, gatewaysByHost.length);
      }
      gatewaysByHost[host] = report.gateway;
      connectedHosts.set(host);
    }
  }

  private void removeHost(Report report, int host) {
    if (report.hosts.get(host)) {
      report.hosts.clear(host);
      report.hostCount--;
      report.hostsHash -= Message.Presence.hashHost(host);
      rerouteHost(host, report.gateway);
    }
  }

  private void rerouteHost(int host, int lostGateway) {
    if (gatewaysByHost[host] == lostGateway) {
      gatewaysByHost[host] = findReporter(host);
      connectedHosts.set(host, gatewaysByHost[host] != NONE);
    }
  }

  private int findReporter(int host) {
    for (Report report : reportsByGateway.values()) {
      if (report.hosts.get(host)) {
        return report.gateway;
      }
    }
    return NONE;
  }
}
