package org.treeplan.node.raft;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Delays a follower's acknowledgment until its entries are synced. Ratis acknowledges a resent
 * entry as soon as it finds the first copy in its cache. See journal/0021-ratis-log.md.
 */
record DurableReplyInterceptor(LongSupplier syncedIndex) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendMessage(R message) {
            while (message instanceof AppendEntriesReplyProto reply
                && reply.getMatchIndex() > syncedIndex.getAsLong()) {
              if (isCancelled() || Thread.currentThread().isInterrupted()) {
                return;
              }
              LockSupport.parkNanos(SyncTracker.POLL_NANOS);
            }
            super.sendMessage(message);
          }
        },
        headers);
  }
}
