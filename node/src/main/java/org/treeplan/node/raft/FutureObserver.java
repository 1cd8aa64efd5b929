package org.treeplan.node.raft;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** Completes {@code future} with the first response of a gRPC call, or with its failure. */
record FutureObserver<T>(CompletableFuture<T> future) implements StreamObserver<T> {
  @Override
  public void onNext(T response) {
    future.complete(response);
  }

  @Override
  public void onError(Throwable failure) {
    future.completeExceptionally(failure);
  }

  @Override
  public void onCompleted() {}
}
