package org.treeplan.node.raft;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Handles a leader's offer of a snapshot, which Ratis makes to every new voter.
 *
 * <ul>
 *   <li>A replica that needs no snapshot answers with its committed index. The leader assumes that
 *       a new voter's log is empty, and after a purge repeats the offer until it gets an index.
 *   <li>The configuration in the offer must not race with the entries that this replica applies.
 *       Ratis writes both through one temporary file, and stops if they collide.
 * </ul>
 */
record SnapshotOfferInterceptor(
    LongSupplier committedIndex, LongSupplier syncedIndex, LongSupplier appliedIndex)
    implements ServerInterceptor {
  /** Returns whether the leader has purged {@code committedIndex}, which its next append names. */
  static boolean needsSnapshot(long leaderFirstIndex, long committedIndex) {
    return leaderFirstIndex > Math.max(0, committedIndex);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    var replies = new ReplyRewriter<>(call);
    return new SimpleForwardingServerCallListener<>(next.startCall(replies, headers)) {
      @Override
      @SuppressWarnings("unchecked") // The copy has the type of the message.
      public void onMessage(Q message) {
        if (!(message instanceof InstallSnapshotRequestProto offer)) {
          super.onMessage(message);
          return;
        }
        replies.leaderFirstIndex = offer.getNotification().getFirstAvailableTermIndex().getIndex();
        if (!needsSnapshot(replies.leaderFirstIndex, committedIndex.getAsLong())) {
          // The leader still has every entry that this replica lacks, its configuration included.
          super.onMessage((Q) offer.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
          return;
        }
        while (appliedIndex.getAsLong() < committedIndex.getAsLong()) {
          if (call.isCancelled() || Thread.currentThread().isInterrupted()) {
            return;
          }
          LockSupport.parkNanos(SyncTracker.POLL_NANOS);
        }
        super.onMessage(message);
      }
    };
  }

  private final class ReplyRewriter<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private volatile long leaderFirstIndex;

    ReplyRewriter(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    @SuppressWarnings("unchecked") // The copy has the type of the message.
    public void sendMessage(R message) {
      super.sendMessage(
          message instanceof InstallSnapshotReplyProto reply ? (R) addIndex(reply) : message);
    }

    /** The leader takes the index as acknowledged, so it must be synced. */
    private InstallSnapshotReplyProto addIndex(InstallSnapshotReplyProto reply) {
      long index = Math.min(committedIndex.getAsLong(), syncedIndex.getAsLong());
      return reply.getResult() != InstallSnapshotResult.SNAPSHOT_UNAVAILABLE
              || index < 0
              || needsSnapshot(leaderFirstIndex, index)
          ? reply
          : reply.toBuilder()
              .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
              .setSnapshotIndex(index)
              .build();
    }
  }
}
