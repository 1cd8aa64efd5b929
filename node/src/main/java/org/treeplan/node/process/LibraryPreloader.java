package org.treeplan.node.process;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bouncycastle.util.io.pem.PemReader;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.BlockingArrayQueue;
import org.treeplan.node.crypto.NativeProvider;
import org.treeplan.node.http.Json;

/**
 * Initializes libraries concurrently that a node's start would initialize in turn
 * (journal/0400-cold-solve.md).
 */
public final class LibraryPreloader {
  private LibraryPreloader() {}

  /**
   * Returns when all are initialized. The classes of one library share a thread, because
   * initializers that depend on each other could deadlock.
   */
  public static void loadLibraries() {
    CompletableFuture.allOf(
            initializeClasses(NodeProcess.class),
            initializeClasses(Json.class),
            initializeClasses(NativeProvider.class),
            initializeClasses(PemReader.class),
            initializeClasses(Epoll.class, OpenSsl.class),
            initializeClasses(BlockingArrayQueue.class, Server.class, HttpConfiguration.class))
        .join();
  }

  private static CompletableFuture<?> initializeClasses(Class<?>... types) {
    return CompletableFuture.runAsync(
        () -> List.of(types).forEach(LibraryPreloader::initializeClass),
        task -> new Thread(task, "preload").start());
  }

  private static void initializeClass(Class<?> type) {
    try {
      Class.forName(type.getName());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }
}
