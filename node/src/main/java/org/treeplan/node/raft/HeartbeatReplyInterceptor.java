package org.treeplan.node.raft;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Lets a heartbeat report missing entries only when the leader is idle. Ratis answers each such
 * report with another batch, and sends no heartbeat while that waits behind one in transit. A
 * heartbeat during a batch checks no entry, so only an idle leader gets consecutive reports. See
 * journal/0584-slow-follower-link.md.
 */
final class HeartbeatReplyInterceptor implements ServerInterceptor {
  /** Two heartbeat intervals. */
  static final long IDLE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS);

  /** Filters the replies of one stream. Thread-safe. */
  static final class ReplyFilter {
    private OptionalLong firstReportNanos = OptionalLong.empty();

    synchronized AppendEntriesReplyProto filterReply(AppendEntriesReplyProto reply, long nowNanos) {
      long firstNanos = firstReportNanos.orElse(nowNanos);
      if (!reply.getIsHearbeat()
          || reply.getResult() != AppendResult.INCONSISTENCY
          || nowNanos - firstNanos >= IDLE_NANOS) {
        firstReportNanos = OptionalLong.empty();
        return reply;
      }
      firstReportNanos = OptionalLong.of(firstNanos);
      // The reply to a heartbeat that checks no entry: it acknowledges none.
      return reply.toBuilder()
          .setResult(AppendResult.SUCCESS)
          .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
          .build();
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    var filter = new ReplyFilter();
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // The filter returns the type of its argument.
          public void sendMessage(R message) {
            super.sendMessage(
                message instanceof AppendEntriesReplyProto reply
                    ? (R) filter.filterReply(reply, System.nanoTime())
                    : message);
          }
        },
        headers);
  }
}
