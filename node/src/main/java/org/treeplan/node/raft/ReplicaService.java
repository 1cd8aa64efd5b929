package org.treeplan.node.raft;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.thirdparty.io.grpc.Context;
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

  static ServerServiceDefinition createDefinition(LocalReplica replica, LogDirectory log) {
    return ServerServiceDefinition.builder(ReplicaProtocol.SERVICE_NAME)
        .addMethod(
            ReplicaProtocol.GET_REPORT,
            ServerCalls.asyncUnaryCall(
                (request, observer) -> sendResponse(observer, replica.getReport(request))))
        .addMethod(
            ReplicaProtocol.NOTIFY_SHUTDOWN,
            ServerCalls.asyncUnaryCall(
                (notice, observer) -> {
                  replica.getShutdownWitness().recordShutdown(notice);
                  sendResponse(observer, new ReplicaProtocol.ShutdownReply());
                }))
        .addMethod(
            ReplicaProtocol.SUBMIT,
            ServerCalls.asyncUnaryCall(
                (submission, observer) ->
                    replica
                        .submit(submission)
                        .thenAccept(receipt -> sendResponse(observer, receipt))
                        .exceptionally(
                            failure -> {
                              sendFailure(observer, failure);
                              return null;
                            })))
        .addMethod(
            ReplicaProtocol.DOWNLOAD,
            ServerCalls.asyncServerStreamingCall(
                (request, observer) -> {
                  replica.getLogRepair().requestVerification();
                  sendLog(log, request, (ServerCallStreamObserver<FileChunk>) observer);
                }))
        .build();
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

  private static <T> void sendResponse(StreamObserver<T> observer, T response) {
    observer.onNext(response);
    observer.onCompleted();
  }

  private static void sendFailure(StreamObserver<?> observer, Throwable failure) {
    observer.onError(Status.UNAVAILABLE.withDescription(failure.getMessage()).asException());
  }
}
