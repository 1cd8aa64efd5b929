package org.treeplan.node.raft;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.treeplan.node.raft.ReplicaProtocol.DownloadRequest;
import org.treeplan.node.raft.ReplicaProtocol.FileChunk;

/** Serves the {@link ReplicaProtocol}, also while Raft is off. */
final class ReplicaService {
  private static final long FLOW_CONTROL_POLL_NANOS = 500_000;

  private ReplicaService() {}

  static ServerServiceDefinition createDefinition(
      LocalReplica replica, ReplicaClient client, ReplicaStorage storage) {
    var reads = new ReadIndexServer(replica, client);
    return ServerServiceDefinition.builder(ReplicaProtocol.SERVICE_NAME)
        .addMethod(
            ReplicaProtocol.GET_REPORT,
            createHandler(
                request -> {
                  // An old disk may name an earlier replica with the caller's number.
                  request
                      .caller()
                      .ifPresent(
                          replica.getRole() == ReplicaHealth.Role.RECOVERING
                              ? client::updatePeer
                              : client::addPeer);
                  request.callerLog().ifPresent(replica::checkSuperseded);
                  return CompletableFuture.completedFuture(replica.getReport(request.minTerm()));
                }))
        .addMethod(
            ReplicaProtocol.GET_TERM,
            createHandler(caller -> CompletableFuture.completedFuture(replica.getTermReport())))
        .addMethod(ReplicaProtocol.GET_READ_INDEX, createHandler(reads::confirmReadIndex))
        .addMethod(
            ReplicaProtocol.DEMOTE,
            createHandler(
                demotion ->
                    demoteUnlessRunning(replica, client, demotion.replica())
                        .thenApply(done -> demotion)))
        .addMethod(ReplicaProtocol.SUBMIT, createHandler(replica::submit))
        .addMethod(
            ReplicaProtocol.DOWNLOAD,
            ServerCalls.asyncServerStreamingCall(
                (request, observer) -> {
                  replica.getLogRepair().requestVerification();
                  sendLog(
                      storage.getLog(), request, (ServerCallStreamObserver<FileChunk>) observer);
                }))
        .build();
  }

  /** The caller may be the only replica that cannot connect to replica {@code number}. */
  private static CompletableFuture<?> demoteUnlessRunning(
      LocalReplica replica, ReplicaClient client, int number) {
    return client
        .pollReports(List.of(number), 0, ReplicaClient.REPORT_TIMEOUT)
        .thenCompose(
            reports -> {
              if (VoterManager.listRunning(reports.values(), replica.summarizeLog().history())
                  .contains(number)) {
                throw new IllegalStateException("replica " + number + " is running");
              }
              return VoterManager.demoteVoter(replica.getControl(), number);
            });
  }

  private static void sendLog(
      LogDirectory log, DownloadRequest request, ServerCallStreamObserver<FileChunk> observer) {
    try {
      LogTransfer.sendFiles(
          log,
          request,
          chunk -> {
            while (!observer.isReady()) {
              if (Context.current().isCancelled()) {
                throw Status.CANCELLED.asRuntimeException();
              }
              LockSupport.parkNanos(FLOW_CONTROL_POLL_NANOS);
            }
            observer.onNext(chunk);
          });
      observer.onCompleted();
    } catch (IOException | StatusRuntimeException e) {
      sendFailure(observer, e);
    }
  }

  private static <Q, R> ServerCallHandler<Q, R> createHandler(
      Function<Q, CompletableFuture<R>> method) {
    return ServerCalls.asyncUnaryCall(
        (request, observer) -> {
          var unused =
              CompletableFuture.completedFuture(request)
                  .thenCompose(method)
                  .whenComplete(
                      (response, failure) -> {
                        if (failure == null) {
                          observer.onNext(response);
                          observer.onCompleted();
                        } else {
                          sendFailure(observer, failure);
                        }
                      });
        });
  }

  private static void sendFailure(StreamObserver<?> observer, Throwable failure) {
    observer.onError(Status.UNAVAILABLE.withDescription(failure.getMessage()).asException());
  }
}
