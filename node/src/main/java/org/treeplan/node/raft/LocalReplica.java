package org.treeplan.node.raft;

import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.Daemon;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.JavaUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaHealth.Role;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.raft.ReplicaProtocol.Submission;
import org.treeplan.node.raft.ReplicaProtocol.TermReport;
import org.treeplan.node.raft.ReplicaProtocol.VoterChange;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * This process's Ratis server. It listens without a Raft group, so it neither votes nor
 * acknowledges entries until {@link #startRaft}. Thread-safe.
 */
final class LocalReplica implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplica.class);
  private static final long CLOSE_TIMEOUT_SECONDS = 20;
  private static final String PEER_PREFIX = "replica-";
  private static final long PURGE_TIMEOUT_MILLIS = 10_000;

  private final RaftConfig config;
  private final SyncTracker syncTracker = new SyncTracker(this::getFlushIndex);
  private final DurableReplyInterceptor appends =
      new DurableReplyInterceptor(syncTracker::getSyncedIndex);
  private final ReplicaClient client;
  private final ReplicaStorage storage;
  private final SnapshotStore snapshots;
  private final LogRepair logRepair;
  private final StateMachineAdapter stateMachine;
  private final Supplier<List<ReplicaRecord>> members;
  private final RaftServer server;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callIds = new AtomicLong();
  private final long bootNonce = new SecureRandom().nextLong();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile LogSummary storedLog;
  private volatile Optional<LogSummary> supersedingLog = Optional.empty();
  private volatile String recoveryDetail = "starting";
  private volatile boolean isDiskStalled;
  private volatile RaftServer.@Nullable Division division;

  LocalReplica(
      RaftConfig config,
      Credentials credentials,
      Supplier<List<ReplicaRecord>> members,
      ReplicaStorage storage,
      ReplicaClient client,
      ReplicatedLog.StateMachine state,
      Runnable flushListener)
      throws IOException {
    this.config = config;
    this.storage = storage;
    this.client = client;
    storedLog = storage.inspectLog(BootstrapMarker.exists(config));
    this.members = members;
    storedLog.voters().stream().flatMap(Voters::streamPeers).forEach(client::addPeer);
    snapshots = new SnapshotStore(storage);
    logRepair = new LogRepair(storage, syncTracker::getSyncedIndex, () -> storedLog.history());
    stateMachine =
        new StateMachineAdapter(
            state,
            snapshots,
            new SnapshotDownloader(client, storage, failure::complete),
            storage,
            syncTracker,
            flushListener,
            failure::complete);

    var parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(parameters, ReplicaClient.createTlsConfig(credentials));
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, types) ->
            builder
                .permitKeepAliveTime(ReplicaClient.KEEPALIVE_SECONDS / 2, TimeUnit.SECONDS)
                .intercept(appends)
                .intercept(new CommitIndexInterceptor())
                .intercept(new VoteReplyInterceptor())
                .intercept(
                    new SnapshotOfferInterceptor(
                        () -> getControl().division().getRaftLog().getLastCommittedIndex(),
                        syncTracker::getSyncedIndex,
                        stateMachine::getAppliedIndex))
                .intercept(new HeartbeatReplyInterceptor())
                .intercept(
                    new RecoveryInterceptor(
                        () -> division != null && !getVoters().isSoleVoter(config.replicaIndex())))
                .addService(ReplicaService.createDefinition(this, client, storage)));
    RaftProperties properties = RatisSettings.createProperties(config);
    // Ratis starts every group that it finds in its storage directory; this one contains none.
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.getStaging().root().toFile()));
    server =
        RaftServer.newBuilder()
            .setServerId(getPeerId(config.replicaIndex()))
            .setStateMachine(stateMachine)
            .setProperties(properties)
            .setParameters(parameters)
            .build();
  }

  static RaftPeerId getPeerId(int replicaIndex) {
    return RaftPeerId.valueOf(PEER_PREFIX + replicaIndex);
  }

  static int getReplicaIndex(RaftPeerId peer) {
    return Integer.parseInt(peer.toString().substring(PEER_PREFIX.length()));
  }

  static List<RaftPeer> createPeers(RaftConfig config) {
    return config.replicas().stream().map(Voters.Peer::of).map(Voters.Peer::toRaftPeer).toList();
  }

  void startListening() throws IOException {
    // The first address of a peer takes effect, so the configuration overrides those in the log.
    server.getServerRpc().addRaftPeers(createPeers(config));
    ExitUtils.disableSystemExit();
    try {
      server.start();
    } catch (ExitUtils.ExitException e) {
      throw new IOException(
          "Cannot listen on Raft address "
              + config.bindHost()
              + ":"
              + config.getPort()
              + "; check that the port is free",
          e);
    }
  }

  /** Joins the Raft group, without the right to vote for another replica in {@code log.term()}. */
  RaftControl startRaft(LogSummary log) throws IOException {
    RaftGroupId groupId = RaftGroupId.valueOf(storage.assignGroup(log.history()));
    storage.getLog().writeTerm(log.term(), server.getId());
    storage.getLog().writeSnapshotConfiguration();
    storage.getLog().syncDirectories();
    log.voters().stream().flatMap(Voters::streamPeers).forEach(client::updatePeer);
    List<RaftPeer> initialVoters =
        IntStream.range(0, config.initialReplicaCount())
            .mapToObj(number -> client.getPeer(number).toRaftPeer())
            .toList();
    storedLog = log;
    supersedingLog = Optional.empty();
    BootstrapMarker.delete(config);
    RaftServerConfigKeys.setStorageDir(
        server.getProperties(), List.of(storage.getGroupParent().toFile()));
    RaftControl.requireSuccess(
        server.groupManagement(
            GroupManagementRequest.newAdd(
                clientId,
                server.getId(),
                callIds.incrementAndGet(),
                RaftGroup.valueOf(groupId, initialVoters),
                false)));
    var control = new RaftControl(server.getDivision(groupId), appends);
    Voters voters = control.getVoters();
    int number = config.replicaIndex();
    if (voters.isChanging() && voters.isCurrent(number) != voters.isPrevious(number)) {
      control.enableVoting();
    }
    division = control.division();
    return control;
  }

  /** Stops this replica if it is a sole voter whose log {@code other} supersedes. */
  void checkSuperseded(LogSummary other) {
    boolean isRunning = division != null;
    // The last change is known only once the last configuration entry is applied.
    if ((!isRunning || getVoters().index() <= stateMachine.getAppliedIndex())
        && SoleVoterRule.isSuperseded(config.replicaIndex(), summarizeLog(), other)) {
      supersedingLog = Optional.of(other);
      if (isRunning) {
        failure.complete(
            new SupersededLogException("another replica has the ledger's later voters"));
      }
    }
  }

  /** Archives a superseded log, and returns whether there was one. Ratis must not be running. */
  boolean archiveIfSuperseded() throws IOException {
    Optional<LogSummary> later = supersedingLog;
    if (later.isEmpty() || storedLog.condition() != LogCondition.INTACT) {
      return false;
    }
    BootstrapMarker.delete(config);
    storedLog =
        new LogSummary(
            LogCondition.MISSING,
            0,
            LogPosition.EMPTY,
            ReplicaProtocol.History.ORIGINAL,
            later.get().voters(),
            Optional.empty(),
            List.of());
    LOG.warn(
        "The log names replica {} as the only voter, but the ledger has gained others since. It was moved to {}, and the replica recovers from the others",
        config.replicaIndex(),
        storage.archiveLog());
    return true;
  }

  /** Throws {@link IllegalStateException} until Raft has started. */
  RaftControl getControl() {
    RaftServer.Division running = division;
    if (running == null) {
      throw new IllegalStateException("replica " + config.replicaIndex() + " is recovering");
    }
    return new RaftControl(running, appends);
  }

  /** Returns the latest voters that this replica knows. */
  Voters getVoters() {
    RaftServer.Division running = division;
    if (running == null) {
      return storedLog.voters().orElse(Voters.createInitial(config.initialReplicaCount()));
    }
    Voters voters = Voters.of(running.getRaftConf());
    return snapshots
        .findAppliedChange()
        .map(VoterChange::voters)
        .filter(applied -> applied.index() > voters.index())
        .orElse(voters);
  }

  /** Throws {@link IllegalStateException} until Raft has started. */
  TermReport getTermReport() {
    long term = getControl().getTerm();
    return new TermReport(config.replicaIndex(), storedLog.history().restoreId(), term);
  }

  /** Appends {@code submission}; the future fails unless this replica leads until it commits. */
  synchronized CompletableFuture<Receipt> submit(Submission submission) {
    byte[] payload = submission.payload();
    long submissionId = bootNonce + callIds.incrementAndGet();
    try {
      for (int offset = 0; ; offset += Envelope.MAX_CHUNK_BYTES) {
        int end = Math.min(payload.length, offset + Envelope.MAX_CHUNK_BYTES);
        var envelope =
            new Envelope(
                submission.kind(),
                System.currentTimeMillis(),
                stateMachine.getAppliedIndex(),
                submissionId,
                offset,
                payload.length,
                Arrays.copyOfRange(payload, offset, end));
        var reply =
            server.submitClientRequestAsync(
                RaftClientRequest.newBuilder()
                    .setClientId(clientId)
                    .setServerId(server.getId())
                    .setGroupId(getControl().getGroupId())
                    .setCallId(callIds.incrementAndGet())
                    .setMessage(Message.valueOf(envelope.encode()))
                    .setType(RaftClientRequest.writeRequestType())
                    .build());
        if (end == payload.length) {
          return reply.thenApply(LocalReplica::decodeReceipt);
        }
      }
    } catch (IOException | IllegalStateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Receipt decodeReceipt(RaftClientReply reply) {
    RaftControl.requireSuccess(reply);
    ByteString content = reply.getMessage().getContent();
    if (content.isEmpty()) {
      throw new IllegalStateException("the leader rejected a chunk of the command");
    }
    return StateMachineAdapter.RECEIPT_CODEC.decode(content.toByteArray());
  }

  /** Syncs a newly written snapshot, if any, and asks Ratis to purge the log up to it. */
  void compactLog() throws IOException {
    if (snapshots.syncSnapshot()) {
      // If the request fails, the snapshot stays unpublished and the next call repeats it.
      var unused =
          server.snapshotManagementAsync(
              SnapshotManagementRequest.newCreate(
                  clientId,
                  server.getId(),
                  getControl().getGroupId(),
                  callIds.incrementAndGet(),
                  PURGE_TIMEOUT_MILLIS,
                  1));
    }
  }

  /** Throws if Ratis has closed the group, which is its response to an internal error. */
  void requireAlive() throws IOException {
    RaftServer.Division running = division;
    if (running != null && !running.getInfo().isAlive()) {
      throw new IOException("Ratis closed the Raft group after the error logged above");
    }
  }

  /** Returns the future of the first fatal error; completing it marks the replica as failed. */
  CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  private long getFlushIndex() {
    RaftServer.Division running = division;
    return running == null ? RaftLog.INVALID_LOG_INDEX : running.getRaftLog().getFlushIndex();
  }

  StateMachineAdapter getStateMachine() {
    return stateMachine;
  }

  LogRepair getLogRepair() {
    return logRepair;
  }

  /** Returns whether this replica leads and has applied every entry of the earlier terms. */
  boolean isLeaderReady() {
    RaftServer.Division running = division;
    return running != null && !failure.isDone() && running.getInfo().isLeaderReady();
  }

  void setRecoveryDetail(String detail) {
    recoveryDetail = detail;
  }

  /** Returns the number of the replica that this one regards as the leader. */
  OptionalInt findLeader() {
    RaftServer.Division running = division;
    RaftPeerId leader =
        running == null || failure.isDone() || running.getInfo().isCandidate()
            ? null
            : running.getInfo().getLeaderId();
    return leader == null ? OptionalInt.empty() : OptionalInt.of(getReplicaIndex(leader));
  }

  Role getRole() {
    RaftServer.Division running = division;
    if (failure.isDone()) {
      return Role.FAILED;
    }
    if (running == null) {
      return Role.RECOVERING;
    }
    DivisionInfo info = running.getInfo();
    if (info.isLeader()) {
      return Role.LEADER;
    }
    RaftPeerId leader = info.getLeaderId();
    return leader == null || info.isCandidate() || leader.equals(server.getId())
        ? Role.CANDIDATE
        : Role.FOLLOWER;
  }

  void setDiskStalled(boolean isStalled) {
    isDiskStalled = isStalled;
  }

  ReplicaHealth getHealth() {
    Role role = getRole();
    boolean isVoter = getVoters().isCurrent(config.replicaIndex());
    String detail =
        switch (role) {
          case RECOVERING -> recoveryDetail;
          case CANDIDATE ->
              !isVoter
                  ? "it is no voter; unless it was removed, a leader adds it once both are running and connected"
                  : "no quorum has elected a leader; check that a majority of the replicas is running and connected";
          case FAILED ->
              supersedingLog.isPresent()
                  ? "its log is outdated; it restarts, and recovers from the other replicas"
                  : "stopped after "
                      + JavaUtils.unwrapCompletionException(failure.join())
                      + "; check the free space ("
                      + (config.dataDirectory().toFile().getUsableSpace() >> 20)
                      + " MiB now) and the disk of "
                      + config.dataDirectory()
                      + ", then restart the replica";
          default ->
              isDiskStalled
                  ? "its log is not being synced; check the disk of " + config.dataDirectory()
                  : "";
        };
    RaftServer.Division running = division;
    long term = running == null ? storedLog.term() : running.getInfo().getCurrentTerm();
    return new ReplicaHealth(
        config.replicaIndex(),
        config.getLocalRecord().raftAddress(),
        role,
        term,
        stateMachine.getAppliedIndex(),
        detail,
        isVoter);
  }

  /** See {@link ReplicaProtocol.ReportRequest#minTerm}. */
  ReplicaReport getReport(long minTerm) {
    if (minTerm > 0 && !getControl().raiseTerm(minTerm)) {
      throw new IllegalStateException(
          "replica " + config.replicaIndex() + " has not entered term " + minTerm);
    }
    return new ReplicaReport(
        bootNonce, summarizeLog(minTerm > 0), getHealth(), Optional.of(config.getLocalRecord()));
  }

  LogSummary summarizeLog() {
    return summarizeLog(false);
  }

  private LogSummary summarizeLog(boolean includesUnsynced) {
    RaftServer.Division running = division;
    if (running == null) {
      return storedLog;
    }
    boolean isDamaged = logRepair.isDamaged();
    LogPosition last =
        isDamaged
            ? LogPosition.EMPTY
            : findLastPosition(running.getRaftLog(), includesUnsynced || getRole() == Role.LEADER);
    return new LogSummary(
        isDamaged ? LogCondition.CORRUPT : LogCondition.INTACT,
        running.getInfo().getCurrentTerm(),
        last,
        storedLog.history(),
        Optional.of(getVoters()),
        Stream.concat(storedLog.lastChange().stream(), snapshots.findAppliedChange().stream())
            .max(Comparator.comparing(VoterChange::getPosition)),
        isLeaderReady() ? members.get().stream().map(ReplicaRecord::number).toList() : List.of());
  }

  /**
   * A leader may still commit its unsynced entries with the acknowledgment of a replica that has
   * rebooted since. Other replicas usually omit theirs, which a stalled disk could never provide.
   */
  private LogPosition findLastPosition(RaftLog log, boolean includesUnsynced) {
    TermIndex synced = includesUnsynced ? null : log.getTermIndex(syncTracker.getSyncedIndex());
    return Stream.concat(
            Stream.ofNullable(synced != null ? synced : log.getLastEntryTermIndex()),
            Stream.ofNullable(snapshots.getLatestSnapshot())
                .map(SingleFileSnapshotInfo::getTermIndex))
        .map(LogPosition::of)
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.EMPTY);
  }

  /** Ratis's own close can deadlock (RATIS-2719), which must not keep the process from exiting. */
  @Override
  public void close() throws IOException {
    Daemon closer =
        Daemon.newBuilder()
            .setName("raft-close")
            .setRunnable(() -> IOUtils.cleanup(LOG, server))
            .build();
    closer.start();
    Uninterruptibles.joinUninterruptibly(closer, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (closer.isAlive()) {
      throw new IOException("Ratis has not stopped after " + CLOSE_TIMEOUT_SECONDS + " s");
    }
  }
}
