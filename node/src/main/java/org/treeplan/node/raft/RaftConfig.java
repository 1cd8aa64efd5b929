package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * The settings of one replica's log.
 *
 * @param replicaIndex the number of this replica
 * @param initialReplicaCount the replicas with lower numbers were the first voters
 * @param replicas this replica and those that it contacts first; their addresses override the log's
 * @param credentialsDirectory holds the replica's TLS credentials and its {@link BootstrapMarker}
 */
public record RaftConfig(
    int replicaIndex,
    int initialReplicaCount,
    List<ReplicaRecord> replicas,
    String bindHost,
    Path dataDirectory,
    Path credentialsDirectory) {
  public RaftConfig {
    replicas = List.copyOf(replicas);
  }

  /** Configures one of the initial replicas of a log that has only Raft {@code addresses}. */
  public RaftConfig(
      int replicaIndex,
      List<String> addresses,
      String bindHost,
      Path dataDirectory,
      Path credentialsDirectory) {
    this(
        replicaIndex,
        addresses.size(),
        IntStream.range(0, addresses.size())
            .mapToObj(index -> new ReplicaRecord(index, "", "", addresses.get(index)))
            .toList(),
        bindHost,
        dataDirectory,
        credentialsDirectory);
  }

  public static RaftConfig read(Path configDirectory, Path dataDirectory) throws IOException {
    LedgerConfig config = LedgerConfig.read(configDirectory);
    return new RaftConfig(
        config.replicaIndex(),
        config.countInitialReplicas(),
        config.cluster().listReplicaRecords(),
        config.getReplica().raftAddress().toBindAddress().getHostString(),
        dataDirectory,
        configDirectory);
  }

  /** Returns the Raft addresses of {@link #replicas}. */
  public List<String> addresses() {
    return replicas.stream().map(ReplicaRecord::raftAddress).toList();
  }

  ReplicaRecord getLocalRecord() {
    return replicas.stream()
        .filter(replica -> replica.number() == replicaIndex)
        .findAny()
        .orElseThrow();
  }

  Voters.Peer getLocalPeer() {
    return Voters.Peer.of(getLocalRecord());
  }

  int getPort() {
    return Endpoint.parse(getLocalRecord().raftAddress()).port();
  }
}
