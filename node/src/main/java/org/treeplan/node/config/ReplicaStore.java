package org.treeplan.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * Stores the replicas that a host or a gateway has learned from the ledger, in both of its
 * directories: the configuration may be read-only, and the data may be lost. A copy applies only to
 * the configured replicas that it has replaced, so an edit of the configuration takes precedence.
 */
public record ReplicaStore(ClusterConfig cluster, Path configDirectory, Path dataDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);
  private static final String FILE_NAME = "replicas.json";

  record Content(int version, List<ReplicaRecord> configured, List<ReplicaRecord> current) {}

  /** Returns the copy with the newest replica, or an empty list if the configured ones apply. */
  public List<ReplicaRecord> readReplicas() {
    return Stream.of(dataDirectory, configDirectory)
        .flatMap(directory -> readCopy(directory.resolve(FILE_NAME)).stream())
        .max(
            Comparator.comparingInt(
                replicas -> replicas.stream().mapToInt(ReplicaRecord::number).max().orElse(-1)))
        .orElse(List.of());
  }

  /** Blocks until the copies are durable, and logs each failure. */
  public void writeReplicas(List<ReplicaRecord> replicas) {
    var content = new Content(ConfigFiles.VERSION, cluster.listReplicaRecords(), replicas);
    writeCopy(dataDirectory.resolve(FILE_NAME), content);
    if (Files.isWritable(configDirectory)) {
      writeCopy(configDirectory.resolve(FILE_NAME), content);
    }
  }

  private Optional<List<ReplicaRecord>> readCopy(Path file) {
    try {
      return ConfigFiles.readFileIfPresent(file, Content.class)
          .filter(content -> cluster.listReplicaRecords().equals(content.configured()))
          .map(Content::current)
          // Parses the addresses, so that a damaged one is reported here.
          .filter(replicas -> !cluster.withReplicas(replicas).replicas().isEmpty());
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring {}, which the ledger will replace: {}", file, e.toString());
      return Optional.empty();
    }
  }

  private static void writeCopy(Path file, Content content) {
    try {
      ConfigFiles.writeFile(file, content);
    } catch (IOException e) {
      LOG.warn("Cannot store the list of replicas in {}: {}", file, e.toString());
    }
  }
}
