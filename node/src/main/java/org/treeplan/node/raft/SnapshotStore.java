package org.treeplan.node.raft;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.VoterChange;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * Stores snapshots in three steps: the state machine thread captures one, a background thread
 * writes and syncs it, and the state machine thread publishes it by renaming.
 */
final class SnapshotStore extends SimpleStateMachineStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
  private static final int BUFFER_BYTES = 1 << 16;

  private record Capture(ReplicatedLog.Snapshot snapshot, LogPosition position) {}

  private final ReplicaStorage storage;
  private final Path stagingDirectory;
  private volatile @Nullable Capture unwrittenCapture;
  private volatile @Nullable Path syncedFile;
  private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
  private volatile boolean awaitsReload;

  /** The last applied {@link VoterChange}, which the next snapshot stores. */
  private volatile @Nullable LogEntryProto configurationEntry;

  SnapshotStore(ReplicaStorage storage) {
    this.storage = storage;
    stagingDirectory = storage.getStaging().root();
  }

  /**
   * While there is no snapshot, the superclass lists the directory on each call: once per entry.
   */
  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  @Override
  public @Nullable SingleFileSnapshotInfo loadLatestSnapshot() {
    latestSnapshot = super.loadLatestSnapshot();
    return latestSnapshot;
  }

  void applyConfiguration(LogEntryProto entry) {
    if (findAppliedChange()
        .filter(change -> change.voters().repeatsSoleVoter(Voters.of(entry)))
        .isEmpty()) {
      configurationEntry = entry;
    }
  }

  Optional<VoterChange> findAppliedChange() {
    return Optional.ofNullable(configurationEntry).map(VoterChange::of);
  }

  long getSnapshotBytes() {
    SingleFileSnapshotInfo latest = getLatestSnapshot();
    return latest == null ? 0 : latest.getFile().getPath().toFile().length();
  }

  /** Captures {@code state}, or returns false if the previous capture is not yet written. */
  boolean captureSnapshot(ReplicatedLog.StateMachine state, LogPosition position) {
    if (unwrittenCapture != null) {
      return false;
    }
    ReplicatedLog.Snapshot content = state.captureSnapshot();
    LogEntryProto header = configurationEntry;
    unwrittenCapture =
        new Capture(
            output -> {
              if (header != null) {
                SnapshotHeader.writeHeader(output, header);
              }
              content.writeTo(output);
            },
            position);
    return true;
  }

  private Path writeSnapshot(ReplicatedLog.Snapshot snapshot, LogPosition position)
      throws IOException {
    long startNanos = System.nanoTime();
    Path file =
        Files.createDirectories(stagingDirectory)
            .resolve(getSnapshotFileName(position.term(), position.index()));
    try (var output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES)) {
      snapshot.writeTo(output);
    }
    LOG.info(
        "Wrote a snapshot of {} bytes at index {} in {} ms",
        Files.size(file),
        position.index(),
        (System.nanoTime() - startNanos) / 1_000_000);
    return file;
  }

  /** Stores a captured snapshot, and returns whether one is ready for {@link #publishSnapshot}. */
  boolean syncSnapshot() throws IOException {
    Capture capture = unwrittenCapture;
    if (capture != null && syncedFile == null) {
      Path file = writeSnapshot(capture.snapshot(), capture.position());
      unwrittenCapture = null;
      MD5FileUtil.saveMD5File(file.toFile(), SnapshotDigest.computeDigest(file));
      DurableFiles.syncFile(file);
      syncedFile = file;
    }
    return syncedFile != null;
  }

  /** Makes the synced snapshot the latest and returns its index, or -1 if it is superseded. */
  synchronized long publishSnapshot() throws IOException {
    Path file = syncedFile;
    if (file == null) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    syncedFile = null;
    SingleFileSnapshotInfo latest = getLatestSnapshot();
    long index = getTermIndexFromSnapshotFile(file.toFile()).getIndex();
    if (awaitsReload || (latest != null && latest.getIndex() >= index)) {
      Files.delete(MD5FileUtil.getDigestFileForFile(file.toFile()).toPath());
      Files.delete(file);
      return RaftLog.INVALID_LOG_INDEX;
    }
    moveIntoLog(file);
    loadLatestSnapshot();
    return index;
  }

  /** Stores a synced snapshot from the leader, which {@link #readSnapshot} must load next. */
  synchronized void installSnapshot(Path file) throws IOException {
    moveIntoLog(file);
    awaitsReload = true;
  }

  boolean isAwaitingReload() {
    return awaitsReload;
  }

  private void moveIntoLog(Path file) throws IOException {
    for (Path source : List.of(MD5FileUtil.getDigestFileForFile(file.toFile()).toPath(), file)) {
      DurableFiles.moveAtomically(
          source, storage.getLog().getSnapshotDirectory().resolve(source.getFileName()));
    }
  }

  /** Synchronized, because it deletes a digest file whose snapshot is not yet beside it. */
  @Override
  public synchronized void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    super.cleanupOldSnapshots(policy);
  }

  /** Loads the latest snapshot, if any, into {@code state} and returns its position. */
  Optional<TermIndex> readSnapshot(ReplicatedLog.StateMachine state) throws IOException {
    SingleFileSnapshotInfo latest = loadLatestSnapshot();
    if (latest == null) {
      return Optional.empty();
    }
    Path file = latest.getFile().getPath();

    try (var input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
      configurationEntry = SnapshotHeader.readHeader(input).orElse(null);
      state.readSnapshot(input);
    }
    awaitsReload = false;
    return Optional.of(latest.getTermIndex());
  }
}
