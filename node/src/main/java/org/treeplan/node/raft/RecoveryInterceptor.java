package org.treeplan.node.raft;

import java.util.function.BooleanSupplier;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses Ratis's own calls until the Raft group has started. A heartbeat during the start races
 * with it to create the follower state, which can abort the start.
 */
record RecoveryInterceptor(BooleanSupplier isRaftStarted) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (isRaftStarted.getAsBoolean()
        || ReplicaProtocol.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      return next.startCall(call, headers);
    }
    call.close(Status.UNAVAILABLE.withDescription("the replica is recovering"), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
