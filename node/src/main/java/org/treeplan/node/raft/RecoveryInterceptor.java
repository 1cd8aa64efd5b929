package org.treeplan.node.raft;

import java.util.function.BooleanSupplier;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses Ratis's own calls until the Raft group has started. A heartbeat during the start races
 * with it to create the follower state, which can abort the start. A sole voter refuses them too:
 * only a ledger that has superseded its log could call it, in what may be the same group.
 */
record RecoveryInterceptor(BooleanSupplier acceptsRaftCalls) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (acceptsRaftCalls.getAsBoolean()
        || ReplicaProtocol.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.UNAVAILABLE.withDescription("the replica is recovering or is a sole voter"),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
