package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.storage.FileOwners;

/**
 * A replica's one-time permission to format a new ledger, without which an empty data directory is
 * a lost disk. It counts only where the first start can delete it: beside writable credentials, or
 * in the data directory. See journal/1321-read-only-configuration.md.
 */
public final class BootstrapMarker {
  private static final Logger LOG = LoggerFactory.getLogger(BootstrapMarker.class);
  private static final String FILE_NAME = "bootstrap";

  private BootstrapMarker() {}

  public static void create(Path directory) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(FILE_NAME),
        "Permits formatting a new ledger. The replica deletes this file on first start.\n"
            .getBytes(StandardCharsets.UTF_8));
  }

  /** Creates the marker in the data directory, for the user who owns the configuration. */
  public static void createForReadOnlyConfig(Path configDirectory, Path dataDirectory)
      throws IOException {
    FileOwners.createTraversableParents(dataDirectory);
    create(dataDirectory);
    FileOwners.transferFromRoot(dataDirectory, Set.of(FILE_NAME), configDirectory);
  }

  static boolean exists(RaftConfig config) {
    boolean exists = !listMarkers(config).isEmpty();
    if (!exists && Files.exists(config.credentialsDirectory().resolve(FILE_NAME))) {
      LOG.info(
          "{} is read-only, so this replica formats no ledger by itself. For a new cluster only, run 'treeplan bootstrap' at each replica and restart it.",
          config.credentialsDirectory());
    }
    return exists;
  }

  static void delete(RaftConfig config) throws IOException {
    for (Path file : listMarkers(config)) {
      try {
        DurableFiles.deleteRecursively(file);
      } catch (IOException e) {
        throw new IOException("cannot delete " + file + "; delete it manually", e);
      }
    }
  }

  private static List<Path> listMarkers(RaftConfig config) {
    return List.of(config.credentialsDirectory(), config.dataDirectory()).stream()
        .filter(Files::isWritable)
        .map(directory -> directory.resolve(FILE_NAME))
        .filter(Files::exists)
        .toList();
  }
}
