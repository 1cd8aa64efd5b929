package org.treeplan.node.raft;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Keeps the configuration in a leader's offer of a snapshot from racing with the entries that this
 * replica applies. Ratis writes both through one temporary file, and stops if they collide. It
 * makes such an offer to every new voter, which is replaying the log that it has copied.
 */
record SnapshotOfferInterceptor(LongSupplier committedIndex, LongSupplier appliedIndex)
    implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      @SuppressWarnings("unchecked") // The copy has the type of the message.
      public void onMessage(Q message) {
        if (!(message instanceof InstallSnapshotRequestProto offer)) {
          super.onMessage(message);
        } else if (offer.getNotification().getFirstAvailableTermIndex().getIndex()
            <= committedIndex.getAsLong()) {
          // The leader still has every entry that this replica lacks, its configuration included.
          super.onMessage((Q) offer.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
        } else {
          while (appliedIndex.getAsLong() < committedIndex.getAsLong()) {
            if (call.isCancelled() || Thread.currentThread().isInterrupted()) {
              return;
            }
            LockSupport.parkNanos(SyncTracker.POLL_NANOS);
          }
          super.onMessage(message);
        }
      }
    };
  }
}
