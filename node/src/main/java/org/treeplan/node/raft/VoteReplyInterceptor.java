package org.treeplan.node.raft;

import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Keeps a replica running that was demoted during a partition or a pause. Ratis's leader would
 * answer its vote request with an order to shut down.
 */
final class VoteReplyInterceptor implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // The copy has the type of the message.
          public void sendMessage(R message) {
            super.sendMessage(
                message instanceof RequestVoteReplyProto reply
                    ? (R) reply.toBuilder().clearShouldShutdown().build()
                    : message);
          }
        },
        headers);
  }
}
