package org.treeplan.node.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.raft.ReplicaProtocol.DownloadRequest;
import org.treeplan.node.raft.ReplicaProtocol.FileChunk;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReadIndex;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;
import org.treeplan.node.raft.ReplicaProtocol.ReportRequest;
import org.treeplan.node.raft.ReplicaProtocol.Submission;
import org.treeplan.node.raft.ReplicaProtocol.TermReport;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.registry.ReplicaRecord;

/** Calls the {@link ReplicaProtocol} of every replica. Thread-safe. */
final class ReplicaClient implements Closeable {
  static final long KEEPALIVE_SECONDS = 10;

  static final Duration REPORT_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(2);

  /** gRPC logs to java.util.logging, which keeps a level only while its logger is referenced. */
  private static final Logger GRPC_LOGGER = Logger.getLogger(Status.class.getPackageName());

  static {
    GRPC_LOGGER.setLevel(Level.SEVERE);
  }

  /** A replica whose log has reached {@code position} in {@code history}. */
  record LogSource(int replica, History history, LogPosition position) {}

  private record Connection(String address, ManagedChannel channel) {}

  private final Map<Integer, Connection> connections = new ConcurrentHashMap<>();
  private final Set<Integer> incompatibleNumbers = new ConcurrentSkipListSet<>();
  private final SslContext sslContext;
  private final Optional<Voters.Peer> caller;
  private final Set<Integer> configuredNumbers;
  private volatile Supplier<Optional<LogSummary>> callerLog = Optional::empty;
  private boolean isClosed;

  /** {@code caller} is the replica that this process runs, if any. */
  ReplicaClient(
      List<ReplicaRecord> replicas, Optional<Voters.Peer> caller, Credentials credentials) {
    this.caller = caller;
    sslContext = GrpcUtil.buildSslContextForClient(createTlsConfig(credentials));
    replicas.stream().map(Voters.Peer::of).forEach(this::addPeer);
    configuredNumbers = replicas.stream().map(ReplicaRecord::number).collect(Collectors.toSet());
  }

  /** Sends the result of {@code log} with each later request for a report. */
  void setCallerLog(Supplier<LogSummary> log) {
    callerLog = () -> Optional.of(log.get());
  }

  /** Makes {@code peer} callable, unless its number has an address already. */
  synchronized void addPeer(Voters.Peer peer) {
    if (!connections.containsKey(peer.number())) {
      connectPeer(peer);
    }
  }

  /**
   * Like {@link #addPeer}, but replaces any address other than a configured one. A restore assigns
   * the numbers again that were assigned after its backup.
   */
  synchronized void updatePeer(Voters.Peer peer) {
    if (!configuredNumbers.contains(peer.number()) && !getPeer(peer.number()).equals(peer)) {
      connectPeer(peer);
    }
  }

  private void connectPeer(Voters.Peer peer) {
    if (!isClosed && !peer.address().isEmpty()) {
      ManagedChannel channel =
          NettyChannelBuilder.forTarget("dns:///" + peer.address())
              .sslContext(sslContext)
              .proxyDetector(target -> null)
              .maxInboundMessageSize(ReplicaProtocol.MAX_MESSAGE_BYTES)
              .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
              .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
              .build();
      Connection previous = connections.put(peer.number(), new Connection(peer.address(), channel));
      if (previous != null) {
        previous.channel().shutdownNow();
      }
    }
  }

  /** Returns {@code replica} with an empty address if it is unknown. */
  Voters.Peer getPeer(int replica) {
    Connection connection = connections.get(replica);
    return new Voters.Peer(replica, connection == null ? "" : connection.address());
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

  /** Blocks for the reports of every known replica and of every voter that a report names. */
  Map<Integer, ReplicaReport> discoverReports(Duration timeout) {
    Map<Integer, ReplicaReport> reports = new HashMap<>();
    Set<Integer> polled = new HashSet<>();
    while (true) {
      List<Integer> numbers =
          connections.keySet().stream().filter(number -> !polled.contains(number)).toList();
      if (!polled.addAll(numbers)) {
        return reports;
      }
      reports.putAll(pollReports(numbers, 0, timeout).join());
      reports.values().stream()
          .flatMap(report -> report.log().voters().stream())
          .flatMap(Voters::streamPeers)
          .forEach(this::addPeer);
    }
  }

  CompletableFuture<Map<Integer, ReplicaReport>> pollMembers(
      List<ReplicaRecord> members, Voters voters) {
    members.stream().map(Voters.Peer::of).forEach(this::updatePeer);
    voters.streamPeers().forEach(this::addPeer);
    Set<Integer> numbers = voters.listNumbers();
    members.forEach(member -> numbers.add(member.number()));
    numbers.forEach(this::discardCachedFailure);
    return pollReports(numbers, 0, REPORT_TIMEOUT);
  }

  /**
   * Makes the next call to {@code replica} wait for a new connection attempt. gRPC otherwise fails
   * it with the previous attempt's error, even after a reset of the backoff.
   */
  private void discardCachedFailure(int replica) {
    Connection connection = connections.get(replica);
    if (connection != null
        && connection.channel().getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      connection.channel().enterIdle();
    }
  }

  /** Returns the reports by replica number, without the replicas that did not answer. */
  CompletableFuture<Map<Integer, ReplicaReport>> pollReports(
      Collection<Integer> replicas, long minTerm, Duration timeout) {
    var request = new ReportRequest(caller, minTerm, callerLog.get());
    Map<Integer, ReplicaReport> reports = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            replicas.stream()
                .map(
                    replica ->
                        callUnary(replica, ReplicaProtocol.GET_REPORT, request, timeout)
                            .whenComplete(
                                (report, failure) -> recordCompatibility(replica, failure))
                            .thenAccept(
                                report -> {
                                  // The address of a removed replica may belong to another.
                                  if (report.health().index() == replica) {
                                    reports.put(replica, report);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .handle((ignored, failure) -> reports);
  }

  private void recordCompatibility(int replica, @Nullable Throwable failure) {
    if (failure != null && Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED) {
      incompatibleNumbers.add(replica);
    } else {
      incompatibleNumbers.remove(replica);
    }
  }

  /** Names the replicas that answered their last poll without this release's service, if any. */
  Optional<String> describeIncompatibleReplicas() {
    return Optional.of(List.copyOf(incompatibleNumbers))
        .filter(numbers -> !numbers.isEmpty())
        .map(
            numbers ->
                "the replicas "
                    + numbers
                    + " run a release with another ledger format than "
                    + LedgerFormat.VERSION);
  }

  /**
   * Blocks, and returns whether no process listens at {@code replica}: its machine refuses the
   * connection, or a proxy closes it. A paused or partitioned replica gives no answer instead.
   */
  boolean isConnectionRefused(int replica) {
    discardCachedFailure(replica);
    return callUnary(
            replica,
            ReplicaProtocol.GET_REPORT,
            new ReportRequest(caller, 0, callerLog.get()),
            REPORT_TIMEOUT)
        .handle(
            (report, failure) ->
                failure != null
                    && Throwables.getCausalChain(failure).stream()
                        .anyMatch(ReplicaClient::isRefusal))
        .join();
  }

  private static boolean isRefusal(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return cause instanceof ClosedChannelException
        || (cause instanceof IOException
            && Stream.of("refused", "reset", "Broken pipe").anyMatch(message::contains));
  }

  /** Blocks, and returns whether a quorum of running voters confirms {@code leader}'s term. */
  boolean isLeaderConfirmed(ReplicaReport leader) {
    // The term keeps this caller from being counted.
    var reader = new TermReport(-1, leader.log().history().restoreId(), Long.MAX_VALUE);
    return getReadIndex(leader.health().index(), reader)
        .handle((index, failure) -> failure == null)
        .join();
  }

  CompletableFuture<TermReport> getTerm(int replica, TermReport local) {
    return callUnary(replica, ReplicaProtocol.GET_TERM, local, REPORT_TIMEOUT);
  }

  CompletableFuture<ReadIndex> getReadIndex(int leader, TermReport local) {
    return callUnary(leader, ReplicaProtocol.GET_READ_INDEX, local, RatisLog.TIMEOUT);
  }

  /** Blocks, and returns whether {@code leader} has committed the demotion of {@code replica}. */
  boolean requestDemotion(int leader, int replica) {
    return callUnary(
            leader, ReplicaProtocol.DEMOTE, new ReplicaProtocol.Demotion(replica), BARRIER_TIMEOUT)
        .handle((reply, failure) -> failure == null)
        .join();
  }

  CompletableFuture<Receipt> submit(int replica, Submission submission, Duration timeout) {
    return callUnary(replica, ReplicaProtocol.SUBMIT, submission, timeout);
  }

  /** Blocks until the leader among {@code reports} has committed a new barrier, if it can. */
  Optional<LogSource> commitBarrier(Collection<ReplicaReport> reports) {
    return reports.stream()
        .filter(report -> report.health().role() == ReplicaHealth.Role.LEADER)
        .max(Comparator.comparingLong(report -> report.health().term()))
        .flatMap(
            leader ->
                submit(leader.health().index(), Submission.BARRIER, BARRIER_TIMEOUT)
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
    if (!connections.containsKey(replica)) {
      return CompletableFuture.failedFuture(createUnknownAddressError(replica));
    }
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
    Connection connection = connections.get(replica);
    if (connection == null) {
      throw createUnknownAddressError(replica);
    }
    ManagedChannel channel = connection.channel();
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channel.resetConnectBackoff(); // gRPC's backoff grows to 120 s; callers pace their retries.
    }
    return channel.newCall(method, options);
  }

  private static StatusRuntimeException createUnknownAddressError(int replica) {
    return Status.UNAVAILABLE
        .withDescription("the address of replica " + replica + " is unknown")
        .asRuntimeException();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    connections.values().forEach(connection -> connection.channel().shutdownNow());
  }
}
