package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.treeplan.node.storage.DurableFiles;

/**
 * A replica's one-time permission to format a new ledger. It is stored with the credentials, so an
 * empty data directory alone never looks like a new cluster. See journal/0020-replica-recovery.md.
 */
public final class BootstrapMarker {
  private static final String FILE_NAME = "bootstrap";

  private BootstrapMarker() {}

  public static void create(Path credentialsDirectory) throws IOException {
    DurableFiles.writeAtomically(
        credentialsDirectory.resolve(FILE_NAME),
        "Permits formatting a new ledger. The replica deletes this file on first start.\n"
            .getBytes(StandardCharsets.UTF_8));
  }

  static boolean exists(Path credentialsDirectory) {
    return Files.exists(credentialsDirectory.resolve(FILE_NAME));
  }

  static void delete(Path credentialsDirectory) throws IOException {
    Path file = credentialsDirectory.resolve(FILE_NAME);
    try {
      DurableFiles.deleteRecursively(file);
    } catch (IOException e) {
      throw new IOException("cannot delete " + file + "; delete it manually", e);
    }
  }
}
