package org.treeplan.node.raft;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Lets a follower commit only entries that the leader's request has verified. Without a previous
 * entry, Ratis takes index 0 for it, and commits one entry too many. If that one is from another
 * leader, the follower never accepts its replacement. See journal/2652-unverified-commit.md.
 */
final class CommitIndexInterceptor implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      @SuppressWarnings("unchecked") // The copy has the type of the message.
      public void onMessage(Q message) {
        super.onMessage(
            message instanceof AppendEntriesRequestProto append && !append.hasPreviousLog()
                ? (Q) limitCommitIndex(append)
                : message);
      }
    };
  }

  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto append) {
    int entryCount = append.getEntriesCount();
    long verifiedIndex =
        entryCount == 0 ? RaftLog.INVALID_LOG_INDEX : append.getEntries(entryCount - 1).getIndex();
    return append.toBuilder()
        .setLeaderCommit(Math.min(append.getLeaderCommit(), verifiedIndex))
        .build();
  }
}
