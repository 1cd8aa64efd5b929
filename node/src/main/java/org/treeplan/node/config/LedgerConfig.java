package org.treeplan.node.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;

/**
 * The file {@code ledger.json}. A replica's configuration directory also holds its TLS credentials,
 * the CA key and the initial registry.
 */
public record LedgerConfig(int version, int replicaIndex, ClusterConfig cluster) {
  public static final String FILE_NAME = "ledger.json";

  public LedgerConfig {
    Arguments.requirePresent("cluster", cluster);
    Arguments.requireRange("replica_index", replicaIndex, 0, cluster.replicas().size() - 1);
  }

  public static LedgerConfig read(Path configDirectory) throws IOException {
    return ConfigFiles.readFile(configDirectory.resolve(FILE_NAME), LedgerConfig.class);
  }

  public void write(Path configDirectory) throws IOException {
    ConfigFiles.writeFile(configDirectory.resolve(FILE_NAME), this);
  }

  /** Returns this replica's addresses. */
  @JsonIgnore
  public ClusterConfig.Replica getReplica() {
    return cluster.replicas().get(replicaIndex);
  }

  /** Generates a TLS key for this replica, certified for the names in its addresses. */
  public Credentials issueCredentials(CertificateAuthority authority) {
    return authority.issueCredentials(
        Certificates.getReplicaPeer(replicaIndex),
        List.of(getReplica().apiAddress().host(), getReplica().raftAddress().host()));
  }
}
