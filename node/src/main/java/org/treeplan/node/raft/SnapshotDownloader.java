package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;

/**
 * Downloads the leader's snapshot for a running follower whose next entry is purged. Ratis's own
 * transfer keeps the whole snapshot in the leader's heap and does not sync it. Calls are serial.
 */
final class SnapshotDownloader {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownloader.class);

  /** The leader repeats its notification without a delay of its own. */
  private static final long POLL_NANOS = 20_000_000;

  private final ReplicaClient client;
  private final LogDirectory directory;
  private final Consumer<Throwable> failureHandler;
  private CompletableFuture<LogPosition> download =
      CompletableFuture.completedFuture(LogPosition.EMPTY);

  SnapshotDownloader(
      ReplicaClient client, ReplicaStorage storage, Consumer<Throwable> failureHandler) {
    this.client = client;
    this.failureHandler = failureHandler;
    directory = new LogDirectory(storage.getStaging().root().resolve("download"));
  }

  /**
   * Returns a verified and synced snapshot that includes {@code minIndex}, or starts to download
   * one.
   */
  Optional<Path> pollSnapshot(int leader, long minIndex) {
    if (download.isDone()) {
      LogPosition position = download.join();
      if (position.index() >= minIndex) {
        download = CompletableFuture.completedFuture(LogPosition.EMPTY);
        return Optional.of(
            directory
                .getSnapshotDirectory()
                .resolve(
                    SimpleStateMachineStorage.getSnapshotFileName(
                        position.term(), position.index())));
      }
      download =
          CompletableFuture.supplyAsync(
              () -> downloadSnapshot(leader), task -> new Thread(task, "raft-download").start());
    }
    LockSupport.parkNanos(POLL_NANOS);
    return Optional.empty();
  }

  private LogPosition downloadSnapshot(int leader) {
    try {
      LogPosition position = LogTransfer.downloadSnapshot(client, leader, directory);
      LOG.info("Downloaded the snapshot at index {} from replica {}", position.index(), leader);
      return position;
    } catch (CorruptLogException | StatusRuntimeException e) {
      LOG.warn("Cannot download the snapshot from replica {}: {}", leader, e.getMessage());
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    } catch (IOException | RuntimeException e) {
      failureHandler.accept(e);
    }
    return LogPosition.EMPTY;
  }
}
