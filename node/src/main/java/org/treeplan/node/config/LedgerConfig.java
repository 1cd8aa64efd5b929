package org.treeplan.node.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * The file {@code ledger.json}. A replica's configuration directory also holds its TLS credentials,
 * the CA key and the initial registry.
 *
 * @param replicaIndex the number of this replica
 * @param cluster lists the replicas at the time when this one was created
 * @param initialReplicaCount the number of replicas that {@code treeplan init} created; null at
 *     those
 */
public record LedgerConfig(
    int version,
    int replicaIndex,
    ClusterConfig cluster,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer initialReplicaCount) {
  public static final String FILE_NAME = "ledger.json";

  public LedgerConfig {
    Arguments.requirePresent("cluster", cluster);
    List<Integer> numbers = listNumbers(cluster);
    if (!numbers.contains(replicaIndex)) {
      throw new IllegalArgumentException(
          "replica_index is " + replicaIndex + ", expected one of " + numbers);
    }
  }

  public LedgerConfig(int version, int replicaIndex, ClusterConfig cluster) {
    this(version, replicaIndex, cluster, null);
  }

  private static List<Integer> listNumbers(ClusterConfig cluster) {
    return cluster.listReplicaRecords().stream().map(ReplicaRecord::number).toList();
  }

  public int countInitialReplicas() {
    return Objects.requireNonNullElse(initialReplicaCount, cluster.replicas().size());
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
    return cluster.replicas().get(listNumbers(cluster).indexOf(replicaIndex));
  }

  /** Generates a TLS key for this replica, certified for the names in its addresses. */
  public Credentials issueCredentials(CertificateAuthority authority) {
    return authority.issueCredentials(
        Certificates.getReplicaPeer(replicaIndex),
        List.of(getReplica().apiAddress().host(), getReplica().raftAddress().host()));
  }
}
