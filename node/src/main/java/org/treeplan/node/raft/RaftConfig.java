package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.treeplan.node.config.LedgerConfig;

/**
 * The settings of one replica's log.
 *
 * @param addresses the Raft {@code host:port} of every replica, by replica index
 * @param credentialsDirectory holds the replica's TLS credentials and its {@link BootstrapMarker}
 */
public record RaftConfig(
    int replicaIndex,
    List<String> addresses,
    String bindHost,
    Path dataDirectory,
    Path credentialsDirectory) {
  public RaftConfig {
    addresses = List.copyOf(addresses);
    Objects.checkIndex(replicaIndex, addresses.size());
  }

  public static RaftConfig read(Path configDirectory, Path dataDirectory) throws IOException {
    LedgerConfig config = LedgerConfig.read(configDirectory);
    return new RaftConfig(
        config.replicaIndex(),
        listAddresses(config),
        config.getReplica().raftAddress().toBindAddress().getHostString(),
        dataDirectory,
        configDirectory);
  }

  public static List<String> listAddresses(LedgerConfig config) {
    return config.cluster().replicas().stream()
        .map(replica -> replica.raftAddress().toString())
        .toList();
  }

  int getPort() {
    String address = addresses.get(replicaIndex);
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }
}
