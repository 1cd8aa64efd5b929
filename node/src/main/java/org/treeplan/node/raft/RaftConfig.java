package org.treeplan.node.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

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

  int getPort() {
    String address = addresses.get(replicaIndex);
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }
}
