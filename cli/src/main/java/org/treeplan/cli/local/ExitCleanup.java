package org.treeplan.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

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
    return addResource(new TemporaryDirectory()).getPath();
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
}
