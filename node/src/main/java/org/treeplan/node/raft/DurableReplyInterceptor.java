package org.treeplan.node.raft;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Makes a follower's acknowledgment binding. Thread-safe.
 *
 * <ul>
 *   <li>The acknowledgment waits until the entries are synced. Ratis acknowledges a resent entry as
 *       soon as it finds the first copy in its cache. See journal/0021-ratis-log.md.
 *   <li>No vote and no other append comes between the check of a leader's term and the append of
 *       its entries. Ratis releases its own lock there. See journal/1300-append-after-a-vote.md.
 * </ul>
 */
final class DurableReplyInterceptor implements ServerInterceptor {
  private static final long VOTE_TIMEOUT_MILLIS = RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS / 2;

  private final LongSupplier syncedIndex;
  private final ReentrantLock appendLock = new ReentrantLock(true);

  DurableReplyInterceptor(LongSupplier syncedIndex) {
    this.syncedIndex = syncedIndex;
  }

  /** Runs {@code action} between two appends, or returns false if one has stalled. */
  boolean runBetweenAppends(Runnable action) {
    try {
      if (!appendLock.tryLock(VOTE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        return false;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
    try {
      action.run();
    } finally {
      releaseLock();
    }
    return true;
  }

  private void releaseLock() {
    if (appendLock.isHeldByCurrentThread()) {
      appendLock.unlock();
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(delayReplies(call), headers)) {
      private @Nullable RaftRpcRequestProto voteHeader;

      @Override
      public void onMessage(Q message) {
        if (message instanceof RequestVoteRequestProto vote) {
          voteHeader = vote.getServerRequest();
        }
        if (message instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0) {
          appendLock.lock();
        }
        try {
          super.onMessage(message);
        } finally {
          releaseLock();
        }
      }

      /** gRPC invokes a unary method here. */
      @Override
      public void onHalfClose() {
        if (voteHeader == null) {
          super.onHalfClose();
        } else if (!runBetweenAppends(super::onHalfClose)) {
          rejectVote(call, voteHeader);
        }
      }
    };
  }

  private <Q, R> ServerCall<Q, R> delayReplies(ServerCall<Q, R> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      public void sendMessage(R message) {
        releaseLock(); // Ratis may reply on the thread of the request, after its append.
        while (message instanceof AppendEntriesReplyProto reply
            && reply.getMatchIndex() > syncedIndex.getAsLong()) {
          if (isCancelled() || Thread.currentThread().isInterrupted()) {
            return;
          }
          LockSupport.parkNanos(SyncTracker.POLL_NANOS);
        }
        super.sendMessage(message);
      }
    };
  }

  @SuppressWarnings("unchecked") // The call's request is a RequestVoteRequestProto.
  private static <R> void rejectVote(ServerCall<?, R> call, RaftRpcRequestProto header) {
    call.sendHeaders(new Metadata());
    call.sendMessage(
        (R)
            RequestVoteReplyProto.newBuilder()
                .setServerReply(
                    RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId()))
                .build());
    call.close(Status.OK, new Metadata());
  }
}
