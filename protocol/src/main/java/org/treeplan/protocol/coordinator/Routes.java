package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/** Which gateway serves each host, as the gateways have reported it to this replica. */
final class Routes {
  /** No gateway has this peer number. */
  static final int NONE = 0;

  private record Report(BitSet hosts, long receivedNanos) {}

  private final Scheduler scheduler;
  private final Map<Integer, Report> reportsByGateway = new TreeMap<>();

  /** The time for which this replica has listened. Its own stalls are no silence of a gateway. */
  private long listenedNanos;

  private final BitSet connectedHosts = new BitSet();
  private int[] gatewaysByHost = {};
  private long[] lastActiveNanos = {};

  Routes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** A host that two gateways report belongs to the one that has heard from it last. */
  void recordPresence(int gateway, Message.Presence presence) {
    Report previous = reportsByGateway.put(gateway, new Report(presence.hosts(), listenedNanos));
    BitSet changed = previous == null ? new BitSet() : previous.hosts();
    changed.xor(presence.hosts());
    changed.or(presence.activeHosts());
    if (changed.length() > gatewaysByHost.length) {
      gatewaysByHost = Arrays.copyOf(gatewaysByHost, 2 * changed.length());
      lastActiveNanos = Arrays.copyOf(lastActiveNanos, gatewaysByHost.length);
    }
    long nowNanos = scheduler.getNanoTime();
    presence.activeHosts().stream().forEach(host -> lastActiveNanos[host] = nowNanos);
    changed.stream()
        .forEach(
            host -> setGateway(host, presence.hosts().get(host) ? gateway : findReporter(host)));
  }

  void removeGateway(int gateway) {
    Report report = reportsByGateway.remove(gateway);
    if (report != null) {
      report.hosts().stream().forEach(host -> setGateway(host, findReporter(host)));
    }
  }

  /**
   * Must be called every {@code tickNanos}. A gateway sends no report while it writes a poll to
   * each of its hosts.
   */
  void removeSilentGateways(long tickNanos) {
    listenedNanos += tickNanos;
    reportsByGateway.entrySet().stream()
        .filter(
            entry ->
                listenedNanos - entry.getValue().receivedNanos()
                    > Timeouts.PRESENCE_EXPIRY_NANOS
                        + Timeouts.computeQueueingNanos(entry.getValue().hosts().cardinality()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeGateway);
  }

  /** Returns the gateway of {@code host}, or {@link #NONE}. */
  int getGateway(int host) {
    return host < gatewaysByHost.length ? gatewaysByHost[host] : NONE;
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
    Report report = reportsByGateway.get(gateway);
    return report != null && !report.hosts().isEmpty();
  }

  /** Returns the hosts that have a gateway, which the caller must not modify. */
  BitSet getConnectedHosts() {
    return connectedHosts;
  }

  private void setGateway(int host, int gateway) {
    gatewaysByHost[host] = gateway;
    connectedHosts.set(host, gateway != NONE);
  }

  private int findReporter(int host) {
    return Stream.concat(Stream.of(getGateway(host)), reportsByGateway.keySet().stream())
        .filter(
            gateway -> {
              Report report = reportsByGateway.get(gateway);
              return report != null && report.hosts().get(host);
            })
        .findFirst()
        .orElse(NONE);
  }
}
