package org.treeplan.node.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.runtime.SoftwareReport;

/**
 * The {@link Network} and the {@link Scheduler} of protocol code with many peers. That code stays
 * on one loop, while several shards do the system calls, TLS and encoding of those peers'
 * connections, each on its own loop (journal/1520-shards.md). All other peers stay with the main
 * transport.
 *
 * <pre>
 * gateway:     hosts    &lt;-&gt; shards &lt;-&gt; relay loop &lt;-&gt; main loop &lt;-&gt; replicas
 * coordinator: gateways &lt;-&gt; shards &lt;-&gt; main loop &lt;-&gt; replicas
 * </pre>
 *
 * <p>A loop blocks while its right neighbor is too far behind, and never on its left one.
 *
 * @param <M> the message type
 */
public final class ShardedTransport<M> implements Network<M>, Scheduler, AutoCloseable {
  /**
   * Which peers the shards serve. These must dial this node.
   *
   * @param name the prefix of the threads' names
   * @param isImmutable a shard encodes these messages, after {@link #send} has returned
   */
  public record Sharding<M>(
      String name, int shardCount, IntPredicate includesPeer, Predicate<M> isImmutable) {}

  private record Shard<M>(
      Transport<M> transport, TaskPipe output, TaskPipe input, DeliveryWatcher watcher) {}

  /** Bounds the memory of the paced messages, of which further ones are dropped. */
  private static final int MAX_PACED_MESSAGES_PER_HOST = 8;

  private static final int MIN_PACED_CAPACITY = 10_000;

  private final Transport<M> mainTransport;
  private final EventLoopScheduler protocolLoop;
  private final Sharding<M> sharding;
  private final TaskPipe mainOutput;

  private final Pacer pacer;
  private final List<Shard<M>> shards = new ArrayList<>();

  /** The timers that have become due since the running barrier started. */
  private final List<Runnable> dueTimers = new ArrayList<>();

  /** The shards that the running barrier still waits for. */
  private int pendingShardCount;

  /** Saves the barriers of a node that no such peer has ever dialed. */
  private volatile boolean hasPeers;

  /**
   * Creates the shards. Call this before {@code mainTransport} listens.
   *
   * @param protocolLoop may be the loop of {@code mainTransport}
   */
  public ShardedTransport(
      Transport<M> mainTransport, EventLoopScheduler protocolLoop, Sharding<M> sharding) {
    this.mainTransport = mainTransport;
    this.protocolLoop = protocolLoop;
    this.sharding = sharding;
    mainOutput = new TaskPipe(protocolLoop, mainTransport.getScheduler());
    var window = new CongestionWindow(sharding.shardCount());
    pacer =
        new Pacer(
            window,
            protocolLoop::getNanoTime,
            (host, listener) -> {
              mainTransport.getMetrics().congestionWindowSize = window.getSize();
              sampleMessage(host, listener);
            });
    for (int index = 0; index < sharding.shardCount(); index++) {
      var loop = new EventLoopScheduler(sharding.name());
      shards.add(
          new Shard<>(
              mainTransport.createSibling(loop, sharding.shardCount()),
              new TaskPipe(protocolLoop, loop),
              new TaskPipe(loop, protocolLoop),
              new DeliveryWatcher(loop)));
    }
    mainTransport.routeConnections(
        sharding.includesPeer(),
        peer -> {
          hasPeers = true;
          return getShard(peer).transport();
        });
  }

  /** Passes the shards' messages and disconnections to the listeners, on the protocol loop. */
  public void start(Transport.Receiver<M> receiver, IntConsumer disconnectListener) {
    for (Shard<M> shard : shards) {
      TaskPipe input = shard.input();
      shard
          .transport()
          .setDisconnectListener(peer -> input.execute(() -> disconnectListener.accept(peer)));
      shard
          .transport()
          .startWithLengths(
              (peer, message, byteCount) ->
                  input.executeWithBackpressure(() -> receiver.receive(peer, message), byteCount));
    }
  }

  /** Checks the keys of the shards' peers, if the directory's key version has changed. */
  public void reauthorizePeers() {
    shards.forEach(shard -> shard.output().execute(shard.transport()::reauthorizePeers));
  }

  /** Checks the keys whose fingerprints {@code isSuspect} accepts. It runs on the shards. */
  public void reauthorizeKeys(Predicate<String> isSuspect) {
    shards.forEach(
        shard -> shard.output().execute(() -> shard.transport().reauthorizeKeys(isSuspect)));
  }

  @Override
  public void send(int peer, M message) {
    boolean isSharded = sharding.includesPeer().test(peer);
    if (isSharded && sharding.isImmutable().test(message)) {
      Shard<M> shard = getShard(peer);
      shard.output().execute(() -> shard.transport().send(peer, message));
    } else if (isSharded) {
      Shard<M> shard = getShard(peer);
      byte[] body = mainTransport.encodeMessage(message);
      shard.output().execute(() -> shard.transport().sendBody(peer, body, body.length));
    } else if (protocolLoop.equals(mainTransport.getScheduler())) {
      mainTransport.send(peer, message);
    } else {
      byte[] body = mainTransport.encodeMessage(message);
      mainOutput.executeWithBackpressure(
          () -> mainTransport.sendBody(peer, body, body.length), body.length);
    }
  }

  @Override
  public void sendPaced(int host, Supplier<M> createMessage) {
    TransportMetrics metrics = mainTransport.getMetrics();
    if (pacer.getQueuedCount()
        > MIN_PACED_CAPACITY + MAX_PACED_MESSAGES_PER_HOST * metrics.connectedHosts.get()) {
      metrics.droppedMessages.increment();
      return;
    }
    pacer.addMessage(host, () -> send(host, createMessage.get()));
  }

  @Override
  public void runAfterPacedMessages(Runnable task) {
    if (pacer.getQueuedCount() == 0) {
      task.run();
    } else {
      // Outside the pacer's own loop, the task's first messages leave while it creates the others.
      pacer.addTask(() -> protocolLoop.execute(task));
    }
  }

  @Override
  public void disconnect(int peer) {
    if (sharding.includesPeer().test(peer)) {
      Shard<M> shard = getShard(peer);
      shard.output().execute(() -> shard.transport().disconnect(peer));
    } else {
      mainOutput.execute(() -> mainTransport.disconnect(peer));
    }
  }

  @Override
  public List<Integer> getReplicas() {
    return mainTransport.getReplicas();
  }

  @Override
  public Optional<SoftwareReport> createSoftwareReport() {
    return mainTransport.createSoftwareReport();
  }

  @Override
  public long getNanoTime() {
    return protocolLoop.getNanoTime();
  }

  @Override
  public void execute(Runnable task) {
    protocolLoop.execute(task);
  }

  /**
   * A timeout passes a barrier: it waits until each shard has written its queued output and read
   * its sockets. A busy shard is therefore not taken for silent peers.
   */
  @Override
  public void schedule(long delayNanos, Runnable task) {
    protocolLoop.schedule(delayNanos, delayNanos <= 0 ? task : () -> awaitBarrier(task));
  }

  /** Also closes the main transport and the protocol loop, on which a shard may be blocked. */
  @Override
  public void close() {
    mainTransport.close();
    protocolLoop.close();
    shards.forEach(shard -> shard.transport().close());
  }

  private void sampleMessage(int host, Consumer<CongestionWindow.Outcome> listener) {
    Shard<M> shard = getShard(host);
    Consumer<CongestionWindow.Outcome> report =
        outcome -> shard.input().execute(() -> listener.accept(outcome));
    shard
        .output()
        .execute(
            () -> shard.watcher().watchMessage(shard.transport().findConnection(host), report));
  }

  private void awaitBarrier(Runnable timer) {
    if (!hasPeers) {
      timer.run();
      return;
    }
    dueTimers.add(timer);
    if (dueTimers.size() == 1 && pendingShardCount == 0) {
      protocolLoop.addFlush(this::startBarrier);
    }
  }

  private void startBarrier() {
    List<Runnable> timers = List.copyOf(dueTimers);
    dueTimers.clear();
    pendingShardCount = shards.size();
    for (Shard<M> shard : shards) {
      Runnable confirm = () -> shard.input().execute(() -> countShard(timers));
      shard.output().execute(() -> shard.transport().getScheduler().schedule(0, confirm));
    }
  }

  private void countShard(List<Runnable> timers) {
    if (--pendingShardCount == 0) {
      timers.forEach(EventLoopScheduler::runTask);
      if (!dueTimers.isEmpty()) {
        startBarrier();
      }
    }
  }

  private Shard<M> getShard(int peer) {
    return shards.get(Math.floorMod(peer, shards.size()));
  }
}
