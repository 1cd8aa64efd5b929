package org.treeplan.node.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * A Raft configuration. During a change, a quorum is a majority of both lists.
 *
 * @param index of the log entry that holds it, or -1
 * @param previous empty unless the voters are changing
 */
public record Voters(long index, List<Peer> current, List<Peer> previous) {
  /** A replica's number and its Raft {@code host:port}, which is empty if it is unknown. */
  public record Peer(int number, String address) {
    static Peer of(RaftPeer peer) {
      return new Peer(
          LocalReplica.getReplicaIndex(peer.getId()),
          peer.getAddress() == null ? "" : peer.getAddress());
    }

    static Peer of(ReplicaRecord replica) {
      return new Peer(replica.number(), replica.raftAddress());
    }

    RaftPeer toRaftPeer() {
      return RaftPeer.newBuilder()
          .setId(LocalReplica.getPeerId(number))
          .setAddress(address)
          .build();
    }
  }

  /** Returns the voters of a log without a configuration entry. */
  static Voters createInitial(int initialReplicaCount) {
    return ofNumbers(IntStream.range(0, initialReplicaCount).boxed().toList());
  }

  static Voters ofNumbers(List<Integer> numbers) {
    return new Voters(
        RaftLog.INVALID_LOG_INDEX,
        numbers.stream().map(number -> new Peer(number, "")).toList(),
        List.of());
  }

  static Voters of(RaftConfiguration configuration) {
    return new Voters(
        configuration.getLogEntryIndex(),
        toPeers(configuration.getCurrentPeers()),
        toPeers(configuration.getPreviousPeers()));
  }

  static Voters of(LogEntryProto entry) {
    RaftConfigurationProto configuration = entry.getConfigurationEntry();
    return new Voters(
        entry.getIndex(),
        toPeers(ProtoUtils.toRaftPeers(configuration.getPeersList())),
        toPeers(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
  }

  private static List<Peer> toPeers(Collection<RaftPeer> peers) {
    return peers.stream().map(Peer::of).sorted(Comparator.comparingInt(Peer::number)).toList();
  }

  boolean isChanging() {
    return !previous.isEmpty();
  }

  boolean isSoleVoter(int replica) {
    return !isChanging() && current.size() == 1 && isCurrent(replica);
  }

  /** Returns whether both configurations have the same sole voter. */
  boolean repeatsSoleVoter(Voters other) {
    return current.stream()
        .anyMatch(peer -> isSoleVoter(peer.number()) && other.isSoleVoter(peer.number()));
  }

  boolean isCurrent(int replica) {
    return current.stream().anyMatch(peer -> peer.number() == replica);
  }

  boolean isPrevious(int replica) {
    return previous.stream().anyMatch(peer -> peer.number() == replica);
  }

  Stream<Peer> streamPeers() {
    return Stream.concat(current.stream(), previous.stream());
  }

  /** Returns the numbers in either list. */
  SortedSet<Integer> listNumbers() {
    return new TreeSet<>(streamPeers().map(Peer::number).toList());
  }

  boolean isQuorum(Set<Integer> replicas) {
    return 2 * countMembers(current, replicas) > current.size()
        && (!isChanging() || 2 * countMembers(previous, replicas) > previous.size());
  }

  /** Returns whether nothing can be committed or elected without one of {@code replicas}. */
  boolean intersectsEveryQuorum(Set<Integer> replicas) {
    return !isChanging() && 2 * countMembers(current, replicas) >= current.size();
  }

  /** Returns whether a quorum has as many replicas with one voter less. */
  boolean allowsDemotion() {
    return !isChanging() && current.size() > 1 && current.size() % 2 == 1;
  }

  Voters withVoter(Peer peer) {
    return new Voters(index, Stream.concat(current.stream(), Stream.of(peer)).toList(), List.of());
  }

  Voters withoutVoter(int replica) {
    return new Voters(
        index, current.stream().filter(peer -> peer.number() != replica).toList(), List.of());
  }

  List<RaftPeer> toRaftPeers() {
    return current.stream().map(Peer::toRaftPeer).toList();
  }

  private static long countMembers(List<Peer> peers, Set<Integer> replicas) {
    return peers.stream().filter(peer -> replicas.contains(peer.number())).count();
  }
}
