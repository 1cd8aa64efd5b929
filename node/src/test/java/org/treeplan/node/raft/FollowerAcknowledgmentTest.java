package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends entries to a Ratis follower with the ledger's settings while its fsync is blocked. */
@Timeout(60)
class FollowerAcknowledgmentTest {
  @TempDir Path directory;
  private final RaftGroupId groupId = RaftGroupId.randomId();
  private final CompletableFuture<Void> fsync = new CompletableFuture<>();
  private final List<ServerSocket> silentPeers = new ArrayList<>();
  private TestCluster cluster;
  private RaftServer server;
  private RaftLog log;
  private ManagedChannel channel;

  @BeforeEach
  void startFollower() throws IOException {
    cluster = new TestCluster(directory, 3);
    RaftConfig config = cluster.getConfig(0);
    for (int peer : List.of(1, 2)) {
      silentPeers.add(
          new ServerSocket(cluster.getConfig(peer).getPort(), 0, InetAddress.getLoopbackAddress()));
    }
    RaftProperties properties = RatisSettings.createProperties(config);
    RaftServerConfigKeys.setStorageDir(properties, List.of(config.dataDirectory().toFile()));
    var parameters = new Parameters();
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, types) ->
            builder
                .intercept(new DurableReplyInterceptor(() -> log.getFlushIndex()))
                .intercept(new CommitIndexInterceptor()));
    server =
        RaftServer.newBuilder()
            .setServerId(LocalReplica.getPeerId(0))
            .setGroup(RaftGroup.valueOf(groupId, LocalReplica.createPeers(config)))
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachine(
                new BaseStateMachine() {
                  @Override
                  public CompletableFuture<Void> flush(long index) {
                    return fsync;
                  }
                })
            .build();
    server.start();
    log = server.getDivision(groupId).getRaftLog();
    channel =
        NettyChannelBuilder.forTarget(config.addresses().get(0))
            .proxyDetector(target -> null)
            .usePlaintext()
            .build();
  }

  @AfterEach
  void stopFollower() throws IOException {
    fsync.complete(null);
    channel.shutdownNow();
    for (ServerSocket peer : silentPeers) {
      peer.close();
    }
    server.close();
    cluster.close();
  }

  @Test
  void newLeadersEntryIsStoredAlthoughItsIndexIsBeingWritten() throws Exception {
    var first = sendEntry(1);
    waitUntil(() -> log.getNextIndex() == 1);
    var second = sendEntry(2);
    assertReplyAwaitsFsync(second);
    first.get();
    assertThat(log.getLastEntryTermIndex()).isEqualTo(TermIndex.valueOf(2, 0));
  }

  @Test
  void resentEntryIsNotAcknowledgedBeforeItIsSynced() throws Exception {
    var first = sendEntry(1);
    waitUntil(() -> log.getNextIndex() == 1);
    assertReplyAwaitsFsync(sendEntry(1));
    first.get();
  }

  /** A candidate appends only once its election has timed out, and releases its lock meanwhile. */
  @Test
  void entryIsNotAcknowledgedAfterAVoteForAReplicaWithoutIt() throws Exception {
    fsync.complete(null);
    assertThat(requestVote(3)).isFalse(); // Opens the connection; replica 3 is no member.
    DivisionInfo info = server.getDivision(groupId).getInfo();
    waitUntil(info::isCandidate);
    var reply = sendEntry(1);
    waitUntil(() -> info.getLeaderId() != null);
    assertThat(requestVote(2)).isFalse();
    assertThat(reply.get().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  /** A heartbeat has no previous entry while a batch is in transit. */
  @Test
  void heartbeatDoesNotCommitTheFirstEntryOfAnEarlierLeader() throws Exception {
    fsync.complete(null);
    sendEntry(1).get();

    sendAppend(createAppend(2).setLeaderCommit(0)).get();

    assertThat(sendEntry(2).get().getResult())
        .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    assertThat(log.getLastEntryTermIndex()).isEqualTo(TermIndex.valueOf(2, 0));
  }

  @Test
  void firstBatchDoesNotCommitTheEntryAfterIt() throws Exception {
    fsync.complete(null);
    sendAppend(createAppend(1).addEntries(createEntry(1, 0)).addEntries(createEntry(1, 1))).get();

    sendAppend(createAppend(2).addEntries(createEntry(1, 0)).setLeaderCommit(1)).get();

    assertThat(log.getLastCommittedIndex()).isZero();
  }

  /** Asks for a vote in {@code term} for replica {@code term}, whose log is empty. */
  private boolean requestVote(int term) {
    return RaftServerProtocolServiceGrpc.newBlockingStub(channel)
        .requestVote(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(term))
                .setCandidateTerm(term)
                .build())
        .getServerReply()
        .getSuccess();
  }

  private RaftRpcRequestProto.Builder createHeader(int sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(LocalReplica.getPeerId(sender).toByteString())
        .setReplyId(server.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId));
  }

  private void assertReplyAwaitsFsync(CompletableFuture<AppendEntriesReplyProto> reply)
      throws Exception {
    assertThatThrownBy(() -> reply.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    fsync.complete(null);
    assertThat(reply.get().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  /** Sends the entry at index 0 from the leader of {@code term}, which is replica {@code term}. */
  private CompletableFuture<AppendEntriesReplyProto> sendEntry(int term) {
    return sendAppend(createAppend(term).addEntries(createEntry(term, 0)));
  }

  private AppendEntriesRequestProto.Builder createAppend(int term) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(createHeader(term))
        .setLeaderTerm(term)
        .setLeaderCommit(-1);
  }

  private static LogEntryProto.Builder createEntry(int term, int index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setMetadataEntry(MetadataProto.getDefaultInstance());
  }

  private CompletableFuture<AppendEntriesReplyProto> sendAppend(
      AppendEntriesRequestProto.Builder request) {
    var reply = new CompletableFuture<AppendEntriesReplyProto>();
    RaftServerProtocolServiceGrpc.newStub(channel)
        .appendEntries(new FutureObserver<>(reply))
        .onNext(request.build());
    return reply;
  }
}
