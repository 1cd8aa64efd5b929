package org.treeplan.node.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Administers this replica's running Raft group. A future fails if Ratis refuses the request.
 * Thread-safe.
 */
record RaftControl(RaftServer.Division division, DurableReplyInterceptor appends) {
  private static final ClientId CLIENT_ID = ClientId.randomId();

  Voters getVoters() {
    return Voters.of(division.getRaftConf());
  }

  long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  /** Replaces {@code expected} by {@code next}. Ratis first lets a new voter catch up. */
  CompletableFuture<?> changeVoters(Voters expected, Voters next) {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(expected.toRaftPeers())
            .setServersInNewConf(next.toRaftPeers())
            .build();
    return sendRequest(
        () ->
            getServer()
                .setConfigurationAsync(
                    new SetConfigurationRequest(
                        CLIENT_ID,
                        division.getId(),
                        getGroupId(),
                        CallId.getAndIncrement(),
                        arguments)));
  }

  /** Hands the leadership to {@code successor}, or with null to the winner of an election. */
  CompletableFuture<?> transferLeadership(@Nullable RaftPeerId successor) {
    return sendRequest(
        () ->
            getServer()
                .transferLeadershipAsync(
                    new TransferLeadershipRequest(
                        CLIENT_ID,
                        division.getId(),
                        getGroupId(),
                        CallId.getAndIncrement(),
                        successor,
                        2 * RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS)));
  }

  CompletableFuture<?> setElectionsPaused(boolean isPaused) {
    long callId = CallId.getAndIncrement();
    return sendRequest(
        () ->
            getServer()
                .leaderElectionManagementAsync(
                    isPaused
                        ? LeaderElectionManagementRequest.newPause(
                            CLIENT_ID, division.getId(), getGroupId(), callId)
                        : LeaderElectionManagementRequest.newResume(
                            CLIENT_ID, division.getId(), getGroupId(), callId)));
  }

  /**
   * Makes this voter a follower in {@code term}, if its own is lower, by a vote request that it
   * rejects. Returns whether it will append no entry from a leader of an earlier term.
   */
  boolean raiseTerm(long term) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader(getVoters().toRaftPeers().get(0).getId()))
            .setCandidateTerm(term)
            .build();
    return appends.runBetweenAppends(
            () -> {
              if (getTerm() < term) {
                try {
                  getServer().requestVote(request);
                } catch (IOException e) {
                  throw new CompletionException(e);
                }
              }
            })
        && getTerm() >= term;
  }

  /**
   * Lets a replica vote that has started on a change which adds or removes it. Ratis waits for a
   * leader's heartbeat then, although the election of that leader may need this vote.
   */
  void enableVoting() throws IOException {
    long term = getTerm();
    getServer()
        .appendEntries(
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(division.getId()))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .build());
    var unused = raiseTerm(term + 1); // Ends the term in which it now regards itself as the leader.
  }

  private RaftRpcRequestProto.Builder createHeader(RaftPeerId sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(sender.toByteString())
        .setReplyId(division.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(getGroupId()));
  }

  private static CompletableFuture<?> sendRequest(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
    try {
      return request.get().thenAccept(RaftControl::requireSuccess);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  static void requireSuccess(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw new CompletionException(reply.getException());
    }
  }

  private RaftServer getServer() {
    return division.getRaftServer();
  }

  RaftGroupId getGroupId() {
    return division.getMemberId().getGroupId();
  }
}
