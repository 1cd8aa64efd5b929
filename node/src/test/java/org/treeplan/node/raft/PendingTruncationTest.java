package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.util.ProtoUtils;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.tls.Credentials;

/** Replica 0 has two entries of term 1 on its stalled disk, and one of term 2 in its cache. */
@Timeout(60)
class PendingTruncationTest {
  @TempDir Path directory;
  private final RaftGroupId groupId = RaftGroupId.randomId();
  private final CompletableFuture<Void> diskResumed = new CompletableFuture<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private TestCluster cluster;
  private RaftServer.Division stalled;
  private ManagedChannel channel;

  @BeforeEach
  void overwriteEntriesOnStalledDisk() throws Exception {
    cluster = new TestCluster(directory, 3);
    resources.push(cluster);
    stalled = startReplica(0);
    RaftConfig config = cluster.getConfig(0);
    var tls = ReplicaClient.createTlsConfig(Credentials.read(config.credentialsDirectory()));
    channel =
        NettyChannelBuilder.forTarget(config.addresses().get(0))
            .proxyDetector(target -> null)
            .sslContext(GrpcUtil.buildSslContextForClient(tls))
            .build();
    resources.push(channel::shutdownNow);
    assertThat(sendEntries(1, 1).get().getMatchIndex()).isZero();

    stallLogThread();
    var unusedFirstReply = sendEntries(1, 2);
    waitUntil(() -> stalled.getRaftLog().getFlushIndex() == 1);
    var unusedSecondReply = sendEntries(2, 1);
    waitUntil(() -> TermIndex.valueOf(2, 0).equals(stalled.getRaftLog().getLastEntryTermIndex()));
  }

  @AfterEach
  void closeResources() throws Exception {
    diskResumed.complete(null);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void followerAcknowledgesResentEntryOnlyAfterSync() throws Exception {
    var reply = sendEntries(2, 1);
    assertAwaitsDisk(reply);
    assertThat(reply.get().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  @Test
  void leaderDoesNotCountReplacedEntriesTowardsMajority() throws Exception {
    // A vote restarts the election timer, which the unfinished appends had suspended.
    stalled
        .getRaftServer()
        .requestVote(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(2))
                .setCandidateTerm(3)
                .setCandidateLastEntry(TermIndex.valueOf(2, 0).toProto())
                .build());
    var follower = (StateMachineAdapter) startReplica(1).getStateMachine();
    waitUntil(() -> stalled.getInfo().isLeader());
    assertAwaitsDisk(follower.awaitApplied(1));
  }

  private void assertAwaitsDisk(CompletableFuture<?> future) throws Exception {
    assertThatThrownBy(() -> future.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    diskResumed.complete(null);
    future.get();
  }

  private RaftServer.Division startReplica(int index) throws IOException {
    RaftConfig config = cluster.getConfig(index);
    Credentials credentials = Credentials.read(config.credentialsDirectory());
    var storage = ReplicaStorage.open(config.dataDirectory(), groupId.getUuid());
    resources.push(storage);
    var client = new ReplicaClient(config.replicas(), Optional.empty(), credentials);
    resources.push(client);
    var replica =
        new LocalReplica(
            config, credentials, config::replicas, storage, client, new CommandSet(), () -> {});
    resources.push(replica);
    replica.startListening();
    return replica.startRaft(replica.summarizeLog()).division();
  }

  /** Holds the monitor that Ratis's log thread acquires after its next flush. */
  private void stallLogThread() {
    Object monitor =
        FieldSupport.extraction()
            .fieldValue("fileLogWorker.writeTasks", Object.class, stalled.getRaftLog());
    var acquired = new CompletableFuture<Void>();
    new Thread(
            () -> {
              synchronized (monitor) {
                acquired.complete(null);
                diskResumed.join();
              }
            })
        .start();
    acquired.join();
  }

  private RaftRpcRequestProto.Builder createHeader(int senderIndex) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(LocalReplica.getPeerId(senderIndex).toByteString())
        .setReplyId(stalled.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId));
  }

  /**
   * Sends entries from index 0 on a new stream. The leader of {@code term} is replica {@code term}.
   */
  private CompletableFuture<AppendEntriesReplyProto> sendEntries(int term, int entryCount) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(term))
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    for (int index = 0; index < entryCount; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setMetadataEntry(MetadataProto.getDefaultInstance()));
    }
    var reply = new CompletableFuture<AppendEntriesReplyProto>();
    RaftServerProtocolServiceGrpc.newStub(channel)
        .appendEntries(new FutureObserver<>(reply))
        .onNext(request.build());
    return reply;
  }
}
