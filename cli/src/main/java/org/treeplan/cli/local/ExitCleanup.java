package org.treeplan.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.treeplan.node.storage.DurableFiles;

/** Closes resources in reverse order, either when it is closed or on SIGINT or SIGTERM. */
public final class ExitCleanup implements Closeable {
  private final Deque<Closeable> resources = new ArrayDeque<>();

  public ExitCleanup() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "exit-cleanup"));
  }

  public synchronized <T extends Closeable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  public synchronized Path createTemporaryDirectory() throws IOException {
    Path directory = Files.createTempDirectory("treeplan-");
    resources.push(() -> deleteDirectory(directory));
    return directory;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (IOException | UncheckedIOException error) {
        System.err.println("treeplan: cleanup failed: " + error);
      }
    }
  }

  /** After a signal, other threads may still create files; the rename takes the tree from them. */
  private static void deleteDirectory(Path directory) throws IOException {
    while (Files.exists(directory)) {
      DurableFiles.deleteRecursively(Files.move(directory, Path.of(directory + ".deleted")));
    }
  }
}
