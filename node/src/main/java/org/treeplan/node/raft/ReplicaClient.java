package org.treeplan.node.raft;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.function.CheckedConsumer;
import org.treeplan.node.raft.ReplicaProtocol.DownloadRequest;
import org.treeplan.node.raft.ReplicaProtocol.FileChunk;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.raft.ReplicaProtocol.ReportRequest;
import org.treeplan.node.raft.ReplicaProtocol.Submission;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;

/** Calls the {@link ReplicaProtocol} of every replica. Thread-safe. */
final class ReplicaClient implements Closeable {
  static final long KEEPALIVE_SECONDS = 10;

  private static final Duration REPORT_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(2);

  /** gRPC logs to java.util.logging, which keeps a level only while its logger is referenced. */
  private static final Logger GRPC_LOGGER = Logger.getLogger(Status.class.getPackageName());

  static {
    GRPC_LOGGER.setLevel(Level.SEVERE);
  }

  /** A replica whose log has reached {@code position} in {@code history}. */
  record LogSource(int replica, History history, LogPosition position) {}

  private final List<ManagedChannel> channels;

  ReplicaClient(List<String> addresses, Credentials credentials) {
    SslContext context = GrpcUtil.buildSslContextForClient(createTlsConfig(credentials));
    channels =
        addresses.stream()
            .map(
                address ->
                    NettyChannelBuilder.forTarget("dns:///" + address)
                        .sslContext(context)
                        .proxyDetector(target -> null)
                        .maxInboundMessageSize(ReplicaProtocol.MAX_MESSAGE_BYTES)
                        .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                        .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                        .build())
            .toList();
  }

  /** Returns mutual TLS settings under which both ends must have a replica certificate. */
  static GrpcTlsConfig createTlsConfig(Credentials credentials) {
    return GrpcTlsConfig.newBuilder()
        .setKeyManager(Tls.createKeyManager(credentials))
        .setTrustManager(Tls.createTrustManager(credentials.authority(), Certificates.REPLICAS))
        .setMutualTls(true)
        .setSslProvider(SslContext.defaultServerProvider())
        .setProtocols(Tls.PROTOCOL)
        .build();
  }

  CompletableFuture<Map<Integer, ReplicaReport>> pollReports() {
    return pollReports(REPORT_TIMEOUT);
  }

  /** Returns the reports by replica index, without the replicas that did not answer. */
  CompletableFuture<Map<Integer, ReplicaReport>> pollReports(Duration timeout) {
    return pollReports(new ReportRequest(Optional.empty()), timeout);
  }

  CompletableFuture<Map<Integer, ReplicaReport>> pollReports(ReplicaProtocol.Boot recoveringBoot) {
    return pollReports(new ReportRequest(Optional.of(recoveringBoot)), REPORT_TIMEOUT);
  }

  private CompletableFuture<Map<Integer, ReplicaReport>> pollReports(
      ReportRequest request, Duration timeout) {
    Map<Integer, ReplicaReport> reports = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            IntStream.range(0, channels.size())
                .mapToObj(
                    replica ->
                        callUnary(replica, ReplicaProtocol.GET_REPORT, request, timeout)
                            .thenAccept(report -> reports.put(report.health().index(), report)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((ignored, failure) -> reports);
  }

  /** Blocks until {@code witness} has the notice, or the call has failed. */
  void notifyShutdown(int witness, ReplicaProtocol.ShutdownNotice notice, Duration timeout) {
    var unused =
        callUnary(witness, ReplicaProtocol.NOTIFY_SHUTDOWN, notice, timeout)
            .handle((reply, failure) -> failure == null)
            .join();
  }

  CompletableFuture<Receipt> submit(int replica, Submission submission, Duration timeout) {
    return callUnary(replica, ReplicaProtocol.SUBMIT, submission, timeout);
  }

  /** Blocks until the leader among {@code reports} has committed a new barrier, if it can. */
  Optional<LogSource> commitBarrier(Collection<ReplicaReport> reports, long nonce) {
    Submission barrier = RecoveryBarriers.createBarrier(nonce);
    return reports.stream()
        .filter(report -> report.health().role() == ReplicaHealth.Role.LEADER)
        .max(Comparator.comparingLong(report -> report.health().term()))
        .flatMap(
            leader ->
                submit(leader.health().index(), barrier, BARRIER_TIMEOUT)
                    .thenApply(
                        receipt ->
                            Optional.of(
                                new LogSource(
                                    leader.health().index(),
                                    leader.log().history(),
                                    receipt.position())))
                    .exceptionally(failure -> Optional.empty())
                    .join());
  }

  /** Blocks until the last chunk; throws {@link StatusRuntimeException} if the call fails. */
  void download(int replica, DownloadRequest request, CheckedConsumer<FileChunk, IOException> sink)
      throws IOException {
    var call = createCall(replica, ReplicaProtocol.DOWNLOAD, CallOptions.DEFAULT);
    try {
      for (Iterator<FileChunk> chunks = ClientCalls.blockingServerStreamingCall(call, request);
          chunks.hasNext(); ) {
        sink.accept(chunks.next());
      }
    } finally {
      call.cancel("the receiver has finished", null);
    }
  }

  private <Q, R> CompletableFuture<R> callUnary(
      int replica, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    var response = new CompletableFuture<R>();
    ClientCalls.asyncUnaryCall(
        createCall(
            replica,
            method,
            CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS)),
        request,
        new FutureObserver<>(response));
    return response;
  }

  private <Q, R> ClientCall<Q, R> createCall(
      int replica, MethodDescriptor<Q, R> method, CallOptions options) {
    ManagedChannel channel = channels.get(replica);
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channel.resetConnectBackoff(); // gRPC's backoff grows to 120 s; callers pace their retries.
    }
    return channel.newCall(method, options);
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
