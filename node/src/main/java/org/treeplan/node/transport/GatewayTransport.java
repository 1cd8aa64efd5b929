package org.treeplan.node.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.runtime.SoftwareReport;

/**
 * The {@link Network} and the {@link Scheduler} of a gateway. Its protocol code runs on one relay
 * loop, while several host loops do the system calls, TLS and encoding of the hosts' connections
 * (journal/1520-host-loops.md).
 *
 * <pre>
 * hosts &lt;-&gt; host loop, one per core &lt;-&gt; relay loop &lt;-&gt; operator loop &lt;-&gt; replicas, gateways
 * </pre>
 *
 * <p>A loop blocks while its right neighbor is too far behind, and never on its left one. A message
 * to a host must not be modified after {@link #send}, because another thread encodes it.
 *
 * @param <M> the message type
 */
public final class GatewayTransport<M> implements Network<M>, Scheduler, AutoCloseable {
  /** The relay loop does about a tenth of a poll's work, so more host loops would wait for it. */
  private static final int MAX_HOST_LOOP_COUNT = 8;

  private record HostLoop<M>(Transport<M> transport, TaskPipe output, TaskPipe input) {}

  private final Transport<M> operatorTransport;
  private final EventLoopScheduler relayLoop;
  private final TaskPipe operatorOutput;
  private final List<HostLoop<M>> hostLoops = new ArrayList<>();

  /**
   * Starts the host loops.
   *
   * @param operatorTransport carries the messages of all peers that are not hosts
   * @param relayLoop may be the loop of {@code operatorTransport}
   */
  public GatewayTransport(
      Transport<M> operatorTransport, EventLoopScheduler relayLoop, int coreCount) {
    this.operatorTransport = operatorTransport;
    this.relayLoop = relayLoop;
    operatorOutput = new TaskPipe(relayLoop, operatorTransport.getScheduler());
    int loopCount = Math.min(MAX_HOST_LOOP_COUNT, coreCount);
    for (int index = 0; index < loopCount; index++) {
      var loop = new EventLoopScheduler("treeplan-hosts");
      hostLoops.add(
          new HostLoop<>(
              operatorTransport.createSibling(loop, loopCount),
              new TaskPipe(relayLoop, loop),
              new TaskPipe(loop, relayLoop)));
    }
  }

  /** Passes the hosts' messages and disconnections to the listeners, on the relay loop. */
  public void start(Transport.Receiver<M> receiver, IntConsumer disconnectListener) {
    for (HostLoop<M> loop : hostLoops) {
      loop.transport()
          .setDisconnectListener(
              host -> loop.input().execute(() -> disconnectListener.accept(host)));
      loop.transport()
          .startWithLengths(
              (host, message, byteCount) ->
                  loop.input()
                      .executeWithBackpressure(() -> receiver.receive(host, message), byteCount));
    }
  }

  /** Accepts the connections of hosts and of other peers, and returns the bound address. */
  public InetSocketAddress listen(InetSocketAddress address) throws IOException {
    return operatorTransport.listen(
        address,
        hostLoops.size() - hostLoops.size() / 4,
        peer -> Peers.isHost(peer) ? getHostLoop(peer).transport() : operatorTransport);
  }

  /** Checks the keys of all hosts, if the directory's key version has changed. */
  public void reauthorizeHosts() {
    hostLoops.forEach(loop -> loop.output().execute(loop.transport()::reauthorizePeers));
  }

  @Override
  public void send(int peer, M message) {
    if (Peers.isHost(peer)) {
      HostLoop<M> loop = getHostLoop(peer);
      loop.output().execute(() -> loop.transport().send(peer, message));
    } else if (relayLoop.equals(operatorTransport.getScheduler())) {
      operatorTransport.send(peer, message);
    } else {
      byte[] body = operatorTransport.encodeMessage(message);
      operatorOutput.executeWithBackpressure(
          () -> operatorTransport.sendBody(peer, body, body.length), body.length);
    }
  }

  @Override
  public void disconnect(int peer) {
    if (Peers.isHost(peer)) {
      HostLoop<M> loop = getHostLoop(peer);
      loop.output().execute(() -> loop.transport().disconnect(peer));
    } else {
      operatorOutput.execute(() -> operatorTransport.disconnect(peer));
    }
  }

  @Override
  public List<Integer> getReplicas() {
    return operatorTransport.getReplicas();
  }

  @Override
  public Optional<SoftwareReport> createSoftwareReport() {
    return operatorTransport.createSoftwareReport();
  }

  @Override
  public long getNanoTime() {
    return relayLoop.getNanoTime();
  }

  @Override
  public void execute(Runnable task) {
    relayLoop.execute(task);
  }

  /**
   * A due timer waits until each host loop has written its queued output and read its sockets. A
   * busy host loop is therefore not taken for silent hosts.
   */
  @Override
  public void schedule(long delayNanos, Runnable task) {
    relayLoop.schedule(delayNanos, () -> runAfterHostInput(task));
  }

  @Override
  public void close() {

    operatorTransport.close();
    relayLoop.close();
    hostLoops.forEach(loop -> loop.transport().close());
  }

  private void runAfterHostInput(Runnable task) {
    int[] pendingLoopCount = {hostLoops.size()};
    Runnable countDown =
        () -> {
          if (--pendingLoopCount[0] == 0) {
            task.run();
          }
        };
    for (HostLoop<M> loop : hostLoops) {
      loop.output()
          .execute(
              () ->
                  loop.transport()
                      .getScheduler()
                      .schedule(0, () -> loop.input().execute(countDown)));
    }
  }

  private HostLoop<M> getHostLoop(int host) {
    return hostLoops.get(host % hostLoops.size());
  }
}
