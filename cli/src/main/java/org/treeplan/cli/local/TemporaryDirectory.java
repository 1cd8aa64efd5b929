package org.treeplan.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.treeplan.node.storage.DurableFiles;

/** An owner-only directory that is deleted when it is closed, or when this process is killed. */
final class TemporaryDirectory implements Closeable {
  /**
   * Standard input ends when this process dies. The second deletion removes files that child
   * processes wrote before their {@link ParentWatchdog} halted them.
   */
  private static final String CLEANUP_SCRIPT =
      "trap '' HUP INT TERM; read -r line; rm -rf -- \"$@\"; sleep 2; rm -rf -- \"$@\"";

  private final Path path = Files.createTempDirectory("treeplan-");
  private final Path renamedPath = Path.of(path + ".deleted");
  private final Process cleanupProcess;

  TemporaryDirectory() throws IOException {
    cleanupProcess =
        new ProcessBuilder(
                "sh",
                "-c",
                CLEANUP_SCRIPT,
                "treeplan-cleanup",
                path.toString(),
                renamedPath.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
  }

  Path getPath() {
    return path;
  }

  /** After a signal, other threads may still create files, so the tree is renamed first. */
  @Override
  public void close() throws IOException {
    while (Files.exists(path)) {
      DurableFiles.deleteRecursively(Files.move(path, renamedPath));
    }
    ProcessGroup.waitForExit(cleanupProcess.destroyForcibly().toHandle());
  }
}
