package org.treeplan.node.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.raft.RatisLog;
import org.treeplan.node.storage.DirectoryLock;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The log of a replica whose data may have an earlier format. It has the state converted before
 * anything reads it, and keeps a copy of the earlier log until the conversion is verified.
 */
public final class LedgerUpgrade implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerUpgrade.class);
  private static final String COPY_NAME = "raft-before-upgrade";

  /** An empty file, which says that the log has reached the current format. */
  private static final String MARKER_NAME = "format-" + LedgerFormat.VERSION;

  private final RatisLog log;
  private final MigratingStateMachine state;
  private final Path dataDirectory;
  private final AtomicBoolean isUnfinished;

  public LedgerUpgrade(RatisLog log, MigratingStateMachine state, Path dataDirectory) {
    this.log = log;
    this.state = state;
    this.dataDirectory = dataDirectory;
    isUnfinished = new AtomicBoolean(Files.notExists(dataDirectory.resolve(MARKER_NAME)));
  }

  /** Must precede the start of Raft on {@code dataDirectory}. */
  public static void copyEarlierLog(Path dataDirectory) throws IOException {
    Path logDirectory = dataDirectory.resolve("raft");
    Path copy = dataDirectory.resolve(COPY_NAME);
    if (Files.exists(logDirectory)
        && Files.notExists(dataDirectory.resolve(MARKER_NAME))
        && Files.notExists(copy)) {
      try (var unused = DirectoryLock.acquire(dataDirectory)) {
        DurableFiles.copyRecursively(logDirectory, copy);
      }
    }
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command) {
    return log.append(command);
  }

  @Override
  public CompletableFuture<@Nullable Void> awaitReadBarrier() {
    return log.awaitReadBarrier().<@Nullable Void>thenCompose(unused -> convertIfNeeded());
  }

  @Override
  public CompletableFuture<@Nullable Void> awaitWriteBarrier() {
    return log.awaitWriteBarrier().<@Nullable Void>thenCompose(unused -> convertIfNeeded());
  }

  @Override
  public boolean isLeader() {
    return log.isLeader() && !state.awaitsConversion();
  }

  private CompletableFuture<@Nullable Void> convertIfNeeded() {
    if (state.awaitsConversion()) {
      return log.append(MigratingStateMachine.createConversionEntry())
          .<@Nullable Void>thenCompose(unused -> awaitReadBarrier());
    }
    if (isUnfinished.getAndSet(false)) {
      var unused = CompletableFuture.runAsync(this::finishUpgrade);
    }
    return CompletableFuture.<@Nullable Void>completedFuture(null);
  }

  /** Until a snapshot replaces the earlier entries, each start converts them again. */
  private void finishUpgrade() {
    try {
      if (state.hasConverted()) {
        log.requestSnapshot().join();
      }
      DurableFiles.deleteRecursively(dataDirectory.resolve(COPY_NAME));
      DurableFiles.writeAtomically(dataDirectory.resolve(MARKER_NAME), new byte[0]);
    } catch (IOException | CompletionException e) {
      LOG.warn("The next start finishes the upgrade of {}: {}", dataDirectory, e.toString());
    }
  }
}
