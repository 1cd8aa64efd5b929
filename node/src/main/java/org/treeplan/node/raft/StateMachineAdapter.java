package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/** Runs a {@link ReplicatedLog.StateMachine} on Ratis's state machine thread. */
final class StateMachineAdapter extends BaseStateMachine {
  static final Codec<Receipt> RECEIPT_CODEC = Codec.of(Receipt.class);

  /** Approximates Ratis's heap per entry, so that a log of small entries is compacted too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final ReplicatedLog.StateMachine delegate;
  private final SnapshotStore snapshots;
  private final SnapshotDownloader downloader;
  private final ReplicaStorage replicaStorage;
  private final SyncTracker syncTracker;
  private final Runnable flushListener;
  private final Consumer<Throwable> failureHandler;
  private final NavigableMap<Long, CompletableFuture<@Nullable Void>> appliedFutures =
      new TreeMap<>();
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final Map<TermIndex, RaftConfigurationProto> announcedConfigurations =
      new ConcurrentHashMap<>();
  private final List<Envelope> chunks = new ArrayList<>();
  private List<?> syncedDirectoryState = List.of();

  StateMachineAdapter(
      ReplicatedLog.StateMachine delegate,
      SnapshotStore snapshots,
      SnapshotDownloader downloader,
      ReplicaStorage replicaStorage,
      SyncTracker syncTracker,
      Runnable flushListener,
      Consumer<Throwable> failureHandler) {
    this.delegate = delegate;
    this.snapshots = snapshots;
    this.downloader = downloader;
    this.replicaStorage = replicaStorage;
    this.syncTracker = syncTracker;
    this.flushListener = flushListener;
    this.failureHandler = failureHandler;
  }

  long getAppliedIndex() {
    return getLastAppliedTermIndex().getIndex();
  }

  long getBulkBytes() {
    return delegate.getBulkBytes();
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot.get();
  }

  /** Completes on the state machine thread, once {@code index} is applied. */
  CompletableFuture<@Nullable Void> awaitApplied(long index) {
    synchronized (appliedFutures) {
      return index <= getAppliedIndex()
          ? CompletableFuture.<@Nullable Void>completedFuture(null)
          : appliedFutures.computeIfAbsent(index, key -> new CompletableFuture<>());
    }
  }

  @Override
  protected boolean updateLastAppliedTermIndex(TermIndex position) {
    boolean changed = super.updateLastAppliedTermIndex(position);
    synchronized (appliedFutures) {
      var reached = appliedFutures.headMap(position.getIndex(), true);
      reached.values().forEach(future -> future.complete(null));
      reached.clear();
    }
    return changed;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    var position = new LogPosition(entry.getTerm(), entry.getIndex());
    try {
      bytesSinceSnapshot.addAndGet((long) entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES);
      Envelope envelope = Envelope.decode(entry);
      byte[] payload = assemblePayload(envelope);
      Message reply = Message.EMPTY;
      if (payload != null) {
        // A resent request must not cause another snapshot.
        if (envelope.kind() == EntryKind.SNAPSHOT
            && bytesSinceSnapshot.get() >= snapshots.getSnapshotBytes() / 1000
            && snapshots.captureSnapshot(delegate, position)) {
          bytesSinceSnapshot.set(0);
        }
        byte[] result =
            envelope.kind() == EntryKind.COMMAND
                ? delegate.apply(payload, envelope.leaderTimeMillis())
                : new byte[0];
        reply =
            Message.valueOf(
                UnsafeByteOperations.unsafeWrap(
                    RECEIPT_CODEC.encode(new Receipt(position, result))));
      }
      updateLastAppliedTermIndex(position.term(), position.index());
      return CompletableFuture.completedFuture(reply);
    } catch (RuntimeException e) {
      failureHandler.accept(e);
      // A failed future would make Ratis continue with the next entry.
      throw new IllegalStateException("cannot apply the log entry at " + position, e);
    }
  }

  /** Ratis also announces a leader's uncommitted configuration when it offers a snapshot. */
  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    announcedConfigurations.put(TermIndex.valueOf(term, index), configuration);
  }

  /** Ratis has applied one of its own entries. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    RaftConfigurationProto configuration =
        announcedConfigurations.remove(TermIndex.valueOf(term, index));
    if (configuration != null) {
      snapshots.applyConfiguration(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setConfigurationEntry(configuration)
              .build());
    }
    super.notifyTermIndexUpdated(term, index);
  }

  /**
   * Returns the payload that {@code envelope} completes, or null. Interrupted payloads are dropped.
   */
  private byte @Nullable [] assemblePayload(Envelope envelope) {
    if (!chunks.isEmpty() && chunks.get(0).submissionId() != envelope.submissionId()) {
      chunks.clear();
    }
    if (envelope.chunk().length == envelope.payloadLength()) {
      return envelope.chunk();
    }
    chunks.add(envelope);
    if (chunks.stream().mapToInt(part -> part.chunk().length).sum() < envelope.payloadLength()) {
      return null;
    }
    byte[] payload = new byte[envelope.payloadLength()];
    chunks.forEach(
        part -> System.arraycopy(part.chunk(), 0, payload, part.offset(), part.chunk().length));
    chunks.clear();
    return payload;
  }

  /**
   * Ratis's log thread calls this before it acknowledges entries. Ratis syncs no directory and no
   * truncation, so a power loss could otherwise remove acknowledged entries or restore replaced
   * ones.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    flushListener.run();
    LogDirectory log = replicaStorage.getLog();
    try {
      if (syncTracker.finishTruncations()) {
        log.syncSegments();
      }
      Path directory = log.getSegmentDirectory();
      List<?> state = List.of(Files.getLastModifiedTime(directory), log.listDataFiles());
      if (!state.equals(syncedDirectoryState)) {
        DurableFiles.syncDirectory(directory);
        syncedDirectoryState = state;
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis calls this before the entries that replace those from {@code index} enter its cache. */
  @Override
  public CompletableFuture<Void> truncate(long index) {
    return syncTracker.beginTruncation(index);
  }

  /** A leader counts its flush index towards a majority, and appends only after this returns. */
  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, @Nullable RaftPeerId leader) {
    if (member.getPeerId().equals(leader)) {
      syncTracker.awaitValidFlushIndex();
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    syncTracker.recordLogFailure(cause);
    failureHandler.accept(cause);
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    snapshots.init(storage);
    reinitialize();
  }

  /**
   * Returns a completed future, with null until the download has finished. While a future is
   * pending Ratis rejects all entries, and a leader change can leave it in that state.
   */
  @Override
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstInLog) {
    try {
      long committedIndex =
          getServer().join().getDivision(getGroupId()).getRaftLog().getLastCommittedIndex();
      // Ratis offers a snapshot to every new voter, which has usually copied the log already.
      Optional<Path> file =
          snapshots.isAwaitingReload()
                  || !SnapshotOfferInterceptor.needsSnapshot(firstInLog.getIndex(), committedIndex)
              ? Optional.empty()
              : downloader.pollSnapshot(
                  LocalReplica.getReplicaIndex(
                      RaftPeerId.valueOf(role.getFollowerInfo().getLeaderInfo().getId().getId())),
                  firstInLog.getIndex() - 1);
      if (file.isPresent()) {
        snapshots.installSnapshot(file.get());
        return CompletableFuture.completedFuture(
            SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.get().toFile()));
      }
    } catch (IOException e) {
      failureHandler.accept(e);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void reinitialize() throws IOException {
    snapshots.readSnapshot(delegate).ifPresent(this::updateLastAppliedTermIndex);
    syncTracker.recordInstalledSnapshot(getAppliedIndex());
    chunks.clear();
    bytesSinceSnapshot.set(0);
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return snapshots.isAwaitingReload() ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public SnapshotStore getStateMachineStorage() {
    return snapshots;
  }

  /**
   * Snapshots are written by log entries; this call lets Ratis purge the log up to a synced one.
   */
  @Override
  public long takeSnapshot() throws IOException {
    try {
      return snapshots.publishSnapshot();
    } catch (IOException e) {
      failureHandler.accept(e);
      throw e;
    }
  }
}
