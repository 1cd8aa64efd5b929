package org.treeplan.testkit.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.GatewayDirectory;
import org.treeplan.node.transport.LinkFaults;
import org.treeplan.node.transport.Transport;
import org.treeplan.node.transport.TransportSettings;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/** A registered gateway that sends the ledger requests in the name of hosts that do not exist. */
final class SyntheticGateway implements Closeable {
  /** About what a gateway of 16,000 homes collects for one replica. */
  private static final int GROUP_SIZE = 200;

  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final class Pending {
    final int host;
    final int hostCount;
    final Request request;
    final Consumer<Reply> onReply;
    int attemptCount;
    long sentNanos;

    Pending(int host, int hostCount, Request request, Consumer<Reply> onReply) {
      this.hostCount = hostCount;
      this.host = host;
      this.request = request;
      this.onReply = onReply;
    }
  }

  private final EventLoopScheduler scheduler = new EventLoopScheduler();
  private final Transport<Message> transport;
  private final Map<Long, Pending> pendingById = new HashMap<>();
  private final AtomicLong resendCount = new AtomicLong();
  private long nextId;

  SyntheticGateway(Path configDirectory) throws IOException {
    GatewayConfig config = GatewayConfig.read(configDirectory);
    transport =
        new Transport<>(
            Codec.of(Message.class),
            Credentials.read(configDirectory),
            scheduler,
            new GatewayDirectory(
                new ReplicaStore(config.cluster(), configDirectory, configDirectory),
                scheduler,
                hosts -> new CompletableFuture<>()),
            TransportSettings.createForReplica(),
            LinkFaults.NONE);
    transport.start(this::receive);
    scheduler.execute(this::resendOverdueRequests);
  }

  /** Returns how many requests were repeated since the last call, after a timeout or a 503. */
  long takeResendCount() {
    return resendCount.getAndSet(0);
  }

  CompletableFuture<Reply> sendRequest(int host, Request request) {
    var reply = new CompletableFuture<Reply>();
    scheduler.execute(() -> startRequest(new Pending(host, 1, request, reply::complete)));
    return reply;
  }

  /**
   * Sends one request per host, {@code windowSize} at a time, and expects replies of {@code
   * replyType}.
   */
  void sendFromAllHosts(
      int hostCount,
      int windowSize,
      IntFunction<Request> createRequest,
      Class<? extends Reply> replyType) {
    int groupSize =
        createRequest.apply(0) instanceof Query query && query.canBeGrouped() ? GROUP_SIZE : 1;
    var done = new CompletableFuture<Boolean>();
    var sender =
        new Consumer<Reply>() {
          int sentCount;
          int replyCount;

          void sendNext() {
            if (sentCount < hostCount) {
              int host = sentCount;
              sentCount = Math.min(hostCount, host + groupSize);
              startRequest(new Pending(host, sentCount - host, createRequest.apply(host), this));
            }
          }

          @Override
          public void accept(Reply reply) {
            if (!replyType.isInstance(reply)) {
              done.completeExceptionally(new IllegalStateException("unexpected reply " + reply));
            } else if ((replyCount += groupSize) >= hostCount) {
              done.complete(true);
            } else {
              sendNext();
            }
          }
        };
    scheduler.execute(
        () -> IntStream.range(0, 1 + windowSize / groupSize).forEach(unused -> sender.sendNext()));
    done.join();
  }

  @Override
  public void close() {
    transport.close();
    scheduler.close();
  }

  private void startRequest(Pending pending) {
    pendingById.put(++nextId, pending);
    sendAttempt(nextId, pending);
  }

  private void sendAttempt(long id, Pending pending) {
    List<Integer> replicas = transport.getReplicas();
    pending.sentNanos = scheduler.getNanoTime();
    transport.send(
        replicas.get((pending.host + pending.attemptCount++) % replicas.size()),
        pending.hostCount == 1
            ? new Message.Forwarded(pending.host, new Call.LedgerRequest(id, pending.request))
            : new Message.GroupQuery(
                (Query) pending.request,
                IntStream.range(pending.host, pending.host + pending.hostCount)
                    .mapToObj(host -> new Message.Caller(host, id))
                    .toList()));
  }

  private void resendOverdueRequests() {
    scheduler.schedule(RESEND_NANOS / 10, this::resendOverdueRequests);
    pendingById.forEach(
        (id, pending) -> {
          if (scheduler.getNanoTime() - pending.sentNanos > RESEND_NANOS) {
            resendCount.incrementAndGet();
            sendAttempt(id, pending);
          }
        });
  }

  private void receive(int peer, Message message) {
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerResponse response) {
      completeRequest(response.id(), response.reply());
    } else if (message instanceof Message.GroupReply group) {
      completeRequest(group.recipients().get(0).caller().id(), group.reply());
    }
  }

  private void completeRequest(long id, Reply reply) {
    if (!(reply instanceof Reply.Refused refused
        && refused.reason() == RefusedException.Reason.UNAVAILABLE)) {
      Optional.ofNullable(pendingById.remove(id))
          .ifPresent(pending -> pending.onReply.accept(reply));
    }
  }
}
