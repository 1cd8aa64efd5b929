package org.treeplan.node.transport;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.SoftwareReport;

/** The software versions of a transport's peers. Thread-safe. */
final class PeerVersions {
  /** Bounds a report, since each host names its own version. Further ones are merged. */
  static final int MAX_GROUP_COUNT = 16;

  /** Exceeds the longest interval between the attempts of a refused host. */
  private static final long REFUSAL_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Map<Integer, String> versionsByPeer = new HashMap<>();
  private final Map<String, BitSet> connectedHosts = new TreeMap<>();
  private final Map<String, BitSet> refusedHosts = new TreeMap<>();

  /** Oldest first. */
  private final Map<Integer, Long> refusalNanosByHost = new LinkedHashMap<>();

  synchronized void addPeer(int peer, String version) {
    removePeer(peer);
    versionsByPeer.put(peer, version);
    addHost(connectedHosts, peer, version);
    removeHost(refusedHosts, peer);
  }

  synchronized void removePeer(int peer) {
    versionsByPeer.remove(peer);
    removeHost(connectedHosts, peer);
  }

  /** Records a peer that has sent the HELLO of another {@code wireVersion}. */
  synchronized void recordRefusal(int peer, int wireVersion, long nowNanos) {
    removeHost(refusedHosts, peer);
    addHost(refusedHosts, peer, "wire-" + wireVersion);
    refusalNanosByHost.remove(peer);
    refusalNanosByHost.put(peer, nowNanos);
  }

  synchronized Optional<String> findVersion(int peer) {
    return Optional.ofNullable(versionsByPeer.get(peer));
  }

  synchronized SoftwareReport createReport(long nowNanos) {
    List<Integer> expired =
        refusalNanosByHost.entrySet().stream()
            .takeWhile(refusal -> nowNanos - refusal.getValue() > REFUSAL_EXPIRY_NANOS)
            .map(Map.Entry::getKey)
            .toList();
    for (int host : expired) {
      refusalNanosByHost.remove(host);
      removeHost(refusedHosts, host);
    }
    return new SoftwareReport(
        PeerInfo.LOCAL.softwareVersion(),
        Stream.concat(streamGroups(connectedHosts, true), streamGroups(refusedHosts, false))
            .toList());
  }

  private static Stream<SoftwareReport.HostGroup> streamGroups(
      Map<String, BitSet> groups, boolean isCompatible) {
    return groups.entrySet().stream()
        .map(
            group ->
                new SoftwareReport.HostGroup(
                    group.getKey(), isCompatible, (BitSet) group.getValue().clone()));
  }

  private static void addHost(Map<String, BitSet> groups, int peer, String version) {
    if (Peers.isHost(peer)) {
      String key =
          groups.size() < MAX_GROUP_COUNT || groups.containsKey(version) ? version : "other";
      groups.computeIfAbsent(key, unused -> new BitSet()).set(peer);
    }
  }

  private static void removeHost(Map<String, BitSet> groups, int peer) {
    if (Peers.isHost(peer)) {
      groups.values().forEach(hosts -> hosts.clear(peer));
      groups.values().removeIf(BitSet::isEmpty);
    }
  }
}
