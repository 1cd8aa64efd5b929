package org.treeplan.node.raft;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.node.raft.ReplicaProtocol.ReadIndex;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.raft.ReplicaProtocol.Submission;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The replicated log on embedded Apache Ratis. Futures fail with {@link RefusedException}, and
 * complete on a thread pool that Raft does not depend on. Thread-safe.
 */
public final class RatisLog implements ReplicatedLog, Closeable {
  static final int MAX_PENDING_BYTES = 128 << 20;
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);

  /** A former leader needs about eight syncs of its slow disk to apply a confirmed read. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_APPLY_TIMEOUT_COUNT = 3;
  private static final int PENDING_OVERHEAD_BYTES = 2048;

  /** The lowest replication throughput at which a large command does not time out. */
  private static final int MIN_BYTES_PER_MILLISECOND = 2048;

  private static final int CALLBACK_THREAD_COUNT = 2;

  private final RaftConfig config;
  private final ReplicaStorage storage;
  private final LocalReplica replica;
  private final ReplicaClient client;
  private final Supplier<List<ReplicaRecord>> members;
  private final LeaderRouter router;
  private final BarrierBatcher<ReadIndex> readBarriers;
  private final BarrierBatcher<Receipt> writeBarriers;
  private final Executor callbackExecutor = createExecutor("raft-callback", CALLBACK_THREAD_COUNT);
  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private final Thread supervisor;
  private volatile boolean closed;

  private RatisLog(
      RaftConfig config,
      ReplicaStorage storage,
      LocalReplica replica,
      ReplicaClient client,
      Supplier<List<ReplicaRecord>> members,
      Duration silenceTimeout) {
    this.members = members;
    supervisor = new Thread(() -> superviseReplica(silenceTimeout), "raft-supervisor");
    this.config = config;
    this.storage = storage;
    this.replica = replica;
    this.client = client;
    ScheduledExecutorService executor = createExecutor("raft-router", 1);
    router = new LeaderRouter(config.replicaIndex(), replica, client, executor);
    readBarriers = new BarrierBatcher<>(() -> router.getReadIndex(TIMEOUT), executor);
    writeBarriers =
        new BarrierBatcher<>(() -> router.submit(Submission.BARRIER, TIMEOUT), executor);
  }

  /**
   * Locks and verifies the data directory, listens, and recovers in the background. Until recovery
   * ends, requests fail with its status.
   *
   * @param listedReplicas returns the replicas in the applied state, or none if they are those of
   *     {@code config}
   */
  public static RatisLog start(
      RaftConfig config,
      ReplicatedLog.StateMachine stateMachine,
      Supplier<List<ReplicaRecord>> listedReplicas)
      throws IOException {
    return start(config, stateMachine, listedReplicas, () -> {}, VoterManager.SILENCE_TIMEOUT);
  }

  /**
   * The log thread calls {@code flushListener} before each sync; tests block it to stall the disk.
   */
  static RatisLog start(
      RaftConfig config,
      ReplicatedLog.StateMachine stateMachine,
      Supplier<List<ReplicaRecord>> listedReplicas,
      Runnable flushListener,
      Duration silenceTimeout)
      throws IOException {
    Credentials credentials = Credentials.read(config.credentialsDirectory());
    UUID groupId = ReplicaStorage.deriveGroupId(credentials, config.initialReplicaCount());
    ReplicaStorage storage = ReplicaStorage.open(config.dataDirectory(), groupId);
    var client =
        new ReplicaClient(config.replicas(), Optional.of(config.getLocalPeer()), credentials);
    Supplier<List<ReplicaRecord>> members =
        () -> {
          List<ReplicaRecord> listed = listedReplicas.get();
          return listed.isEmpty() ? config.replicas() : listed;
        };
    try {
      var replica =
          new LocalReplica(
              config, credentials, members, storage, client, stateMachine, flushListener);
      client.setCallerLog(replica::summarizeLog);
      replica.startListening();
      var log = new RatisLog(config, storage, replica, client, members, silenceTimeout);
      log.supervisor.setDaemon(true);
      log.supervisor.start();
      return log;
    } catch (IOException | RuntimeException e) {
      client.close();
      storage.close();
      throw e;
    }
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] command) {
    if (command.length > ReplicaProtocol.MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new RefusedException(
              RefusedException.Reason.INVALID,
              "The ledger command has "
                  + command.length
                  + " bytes; the limit is "
                  + ReplicaProtocol.MAX_COMMAND_BYTES));
    }
    return executeRequest(
        () -> {
          int byteCount = command.length + PENDING_OVERHEAD_BYTES;
          if (!pendingBytes.tryAcquire(byteCount)) {
            return CompletableFuture.failedFuture(
                createRefusal("pending commands exceed " + MAX_PENDING_BYTES + " bytes"));
          }
          return router
              .submit(
                  new Submission(EntryKind.COMMAND, command),
                  TIMEOUT.plusMillis(command.length / MIN_BYTES_PER_MILLISECOND))
              .whenComplete((receipt, error) -> pendingBytes.release(byteCount))
              .thenApply(Receipt::result);
        });
  }

  /** Needs no write; see {@link ReadIndexServer}. */
  @Override
  public CompletableFuture<@Nullable Void> awaitReadBarrier() {
    return awaitBarrier(() -> readBarriers.joinBatch().thenApply(ReadIndex::index));
  }

  @Override
  public CompletableFuture<@Nullable Void> awaitWriteBarrier() {
    return awaitBarrier(
        () -> writeBarriers.joinBatch().thenApply(receipt -> receipt.position().index()));
  }

  private CompletableFuture<@Nullable Void> awaitBarrier(
      Supplier<CompletableFuture<Long>> barrierIndex) {
    return this.<@Nullable Void>executeRequest(
        () ->
            barrierIndex
                .get()
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .<@Nullable Void>thenCompose(
                    index -> awaitApplied(index, MAX_APPLY_TIMEOUT_COUNT)));
  }

  /** A slow disk needs several syncs to reach {@code index}, so progress renews the timeout. */
  private CompletableFuture<@Nullable Void> awaitApplied(long index, int timeoutCount) {
    StateMachineAdapter stateMachine = replica.getStateMachine();
    long startIndex = stateMachine.getAppliedIndex();
    return stateMachine
        .awaitApplied(index)
        .copy()
        .orTimeout(APPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            timeout ->
                timeoutCount > 1 && stateMachine.getAppliedIndex() > startIndex
                    ? awaitApplied(index, timeoutCount - 1)
                    : CompletableFuture.<@Nullable Void>failedFuture(timeout));
  }

  @Override
  public boolean isLeader() {
    return !closed && replica.isLeaderReady();
  }

  /**
   * Completes when a fatal error has stopped the replica. The process should then exit, or start
   * the replica again after a {@link SupersededLogException}.
   */
  public CompletableFuture<IOException> awaitFailure() {
    return failure;
  }

  public ReplicaHealth getHealth() {
    return replica.getHealth();
  }

  /** Throws {@link IllegalStateException} until Raft has started. */
  RaftControl getControl() {
    return replica.getControl();
  }

  Voters getVoters() {
    return replica.getVoters();
  }

  /**
   * Asks every listed replica, and every removed one that still votes, for its health. Completes
   * within two seconds, in number order, and never fails.
   */
  public CompletableFuture<List<ReplicaHealth>> pollHealth() {
    List<ReplicaRecord> listed = members.get();
    return client
        .pollMembers(listed, replica.getVoters())
        .thenApply(
            reports -> {
              Voters voters =
                  ReplicaReport.findLatestVoters(reports.values()).orElseGet(replica::getVoters);
              Set<Integer> numbers = voters.listNumbers();
              listed.forEach(member -> numbers.add(member.number()));
              return numbers.stream()
                  .map(
                      number ->
                          getHealth(number, reports.get(number))
                              .withVoter(voters.listNumbers().contains(number)))
                  .toList();
            });
  }

  private ReplicaHealth getHealth(int number, @Nullable ReplicaReport report) {
    return report != null
        ? report.health()
        : new ReplicaHealth(
            number,
            client.getPeer(number).address(),
            ReplicaHealth.Role.UNREACHABLE,
            0,
            -1,
            "no answer; check the process and the network");
  }

  /** Makes every replica write a snapshot at the same index, so that recovery can reuse it. */
  public CompletableFuture<Receipt> requestSnapshot() {
    return submitSnapshotEntry(new Submission(EntryKind.SNAPSHOT, new byte[0]));
  }

  private CompletableFuture<Receipt> submitSnapshotEntry(Submission submission) {
    return router.submit(submission, Duration.ofMinutes(1));
  }

  private <T extends @Nullable Object> CompletableFuture<T> executeRequest(
      Supplier<CompletableFuture<T>> request) {
    var result = new CompletableFuture<T>();
    ReplicaHealth.Role role = replica.getRole();
    if (role == ReplicaHealth.Role.RECOVERING
        || role == ReplicaHealth.Role.FAILED
        || (role == ReplicaHealth.Role.CANDIDATE && !getHealth().isVoter())) {
      result.completeExceptionally(createRefusal(describeUnavailability()));
      return result;
    }
    var unused =
        request
            .get()
            .whenCompleteAsync(
                (value, error) -> {
                  if (error == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(
                        error instanceof RefusedException
                            ? error
                            : createRefusal(describeUnavailability()));
                  }
                },
                callbackExecutor);
    return result;
  }

  /** Contains no file path, because {@code /health} returns it without authentication. */
  private String describeUnavailability() {
    ReplicaHealth health = getHealth();
    if (health.role() == ReplicaHealth.Role.FAILED) {
      return "it has stopped; read its log output, check the free space, and restart the replica if it has exited";
    }
    return health.isServing()
        ? "no quorum confirmed the request in time; retry when a majority of the replicas is up"
        : health.detail();
  }

  private RefusedException createRefusal(String detail) {
    return new RefusedException(
        RefusedException.Reason.UNAVAILABLE,
        "Ledger replica " + config.replicaIndex() + " is unavailable: " + detail);
  }

  /** Recovers, starts Raft, and maintains the log until the replica fails or is closed. */
  private void superviseReplica(Duration silenceTimeout) {
    ScheduledExecutorService watchdogExecutor = createExecutor("raft-watchdog", 4);
    try {
      var votersFile = new VotersFile(config.credentialsDirectory());
      votersFile
          .readSummary(replica.summarizeLog())
          .ifPresent(
              later -> {
                later.voters().stream().flatMap(Voters::streamPeers).forEach(client::addPeer);
                replica.checkSuperseded(later);
              });
      RaftControl control =
          replica.startRaft(new Recovery(config, replica, storage, client).recoverLog());
      int number = config.replicaIndex();
      scheduleTask(
          watchdogExecutor,
          new Candidacy(number, replica, control)::updateCandidacy,
          0,
          FlushWatchdog.CHECK_INTERVAL_MILLIS);
      scheduleTask(
          watchdogExecutor,
          new VoterManager(number, replica, control, client, members, silenceTimeout)::updateVoters,
          0,
          VoterManager.CHECK_INTERVAL_MILLIS);
      scheduleTask(
          watchdogExecutor,
          new ConnectionWatchdog(control.division())::resetStaleConnections,
          ConnectionWatchdog.TIMEOUT_MILLIS,
          ConnectionWatchdog.TIMEOUT_MILLIS);
      scheduleTask(
          watchdogExecutor,
          new ElectionBackoff(control.division())::updateTimeout,
          0,
          ElectionBackoff.CHECK_INTERVAL_MILLIS);
      var policy = new SnapshotPolicy();
      StateMachineAdapter stateMachine = replica.getStateMachine();
      while (!replica.getFailure().isDone()) {
        replica.requireAlive();
        votersFile.writeIfChanged(replica.summarizeLog());
        if (policy.isSnapshotDue(
                stateMachine.getBytesSinceSnapshot(),
                Math.max(
                    stateMachine.getStateMachineStorage().getSnapshotBytes(),
                    stateMachine.getBulkBytes()))
            && isLeader()) {
          requestSnapshot().handle((receipt, error) -> true).get();
        }
        replica.compactLog();
        replica
            .getLogRepair()
            .repairIfDamaged(
                submission -> {
                  var unused = submitSnapshotEntry(submission);
                });
        Thread.sleep(1000);
      }
    } catch (Throwable e) {
      replica.getFailure().complete(e);
    }
    watchdogExecutor.shutdownNow();
    if (replica.getFailure().join() instanceof SupersededLogException superseded) {
      archiveLog(superseded);
      return;
    }
    var error =
        new IOException(
            "Ledger replica " + config.replicaIndex() + " " + getHealth().detail(),
            replica.getFailure().join());
    if (!closed) {
      LOG.error("{}", error.getMessage(), error.getCause());
      var unused = failure.completeAsync(() -> error, callbackExecutor);
      IOUtils.cleanup(LOG, replica);
    }
  }

  private void archiveLog(SupersededLogException cause) {
    IOException result = cause;
    try {
      replica.close();
      replica.archiveIfSuperseded();
    } catch (IOException e) {
      result = e;
    }
    var unused =
        CompletableFuture.completedFuture(result)
            .thenAcceptAsync(failure::complete, callbackExecutor);
  }

  /** An exception would otherwise end the repetition without a message. */
  private void scheduleTask(
      ScheduledExecutorService executor, Runnable task, long delayMillis, long intervalMillis) {
    var unused =
        executor.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (RuntimeException e) {
                if (!closed) {
                  LOG.warn("A periodic task of the replica failed, and is repeated", e);
                }
              }
            },
            delayMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  /** The threads end when idle, so requests that outlive {@link #close} still time out. */
  private static ScheduledExecutorService createExecutor(String name, int threadCount) {
    var executor =
        new ScheduledThreadPoolExecutor(threadCount, new DefaultThreadFactory(name, true));
    executor.setRemoveOnCancelPolicy(true);
    executor.setKeepAliveTime(1, TimeUnit.MINUTES);
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  @Override
  public void close() throws IOException {
    try {
      if (!closed) {
        new ShutdownPreparer(config.replicaIndex(), replica, client).prepareShutdown();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closeAtOnce();
    }
  }

  /** Stops without a message to the other replicas, as a crash does. */
  void closeAtOnce() throws IOException {
    closed = true;
    client.close();
    supervisor.interrupt();
    try (storage;
        replica) {
      supervisor.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
