package org.treeplan.testkit.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.schema.Codec;

/**
 * Carries encoded messages between machines, with the delays of a {@link LinkModel} and injected
 * faults.
 */
public final class SimulatedNetwork {
  private static final Codec<Message> CODEC = Codec.of(Message.class);

  /** TCP and TLS 1.3 take one round trip each. */
  private static final int HANDSHAKE_ROUND_TRIPS = 2;

  /** On slow machines, the time in which both ends of a new connection look each other up. */
  private static final long MAX_LOOKUP_NANOS = 300 * EventQueue.MILLISECOND;

  /**
   * Faults that apply to each message between two machines independently.
   *
   * @param maxDelayNanos bounds the extra delay of a reordered message or a duplicate
   */
  public record Noise(
      double lossRate, double duplicationRate, double reorderRate, long maxDelayNanos) {
    public static final Noise NONE = new Noise(0, 0, 0, 0);
  }

  /** Decides which messages are dropped without notice. */
  @FunctionalInterface
  public interface Filter {
    boolean dropsMessage(int from, int to, Message message);
  }

  private final Simulation simulation;
  private final EventQueue events;
  private final RandomGenerator random;
  private final ClusterShape shape;
  private final List<Integer> replicas;
  private final long[] uplinkFreeNanos;

  private final List<Filter> filters = new ArrayList<>();
  private final Map<Integer, ProcessorModel> processorsByPeer = new HashMap<>();
  private Noise noise = Noise.NONE;
  private long jitterNanos;

  SimulatedNetwork(
      Simulation simulation, EventQueue events, RandomGenerator random, ClusterShape shape) {
    this.simulation = simulation;
    this.events = events;
    this.random = random;
    this.shape = shape;
    replicas = IntStream.range(0, shape.replicaCount()).mapToObj(index -> -1 - index).toList();
    uplinkFreeNanos = new long[shape.replicaCount() + shape.hostCount()];
  }

  public void setNoise(Noise noise) {
    this.noise = noise;
  }

  /** Adds up to {@code roundTripNanos} to each round trip of a host. Messages stay in order. */
  public void setJitterNanos(long roundTripNanos) {
    jitterNanos = roundTripNanos / 2;
  }

  /** Gives every machine one slow core. By default, computation takes no simulated time. */
  public void limitProcessors() {
    for (int peer = -shape.replicaCount(); peer < shape.hostCount(); peer++) {
      processorsByPeer.put(peer, new ProcessorModel(random));
    }
  }

  public void addFilter(Filter filter, long durationNanos) {
    filters.add(filter);
    events.schedule(durationNanos, () -> filters.remove(filter));
  }

  /** Sends a message that the product's code has not produced, without {@link Observer#onSend}. */
  public void injectMessage(int from, int to, Message message) {
    carryMessage(
        simulation.getMachine(from), simulation.getMachine(to), message, CODEC.encode(message));
  }

  /** Returns the network of the current process of {@code machine}. */
  Network<Message> createEndpoint(Machine machine) {
    SimulatedProcess process = machine.getProcess();
    return new Network<>() {
      @Override
      public void send(int peer, Message message) {
        if (process.isAlive()) {
          events.runChecked(
              () ->
                  sendMessage(
                      machine,
                      simulation.getMachine(peer),
                      simulation.getMutation().rewriteMessage(message)));
        }
      }

      @Override
      public void disconnect(int peer) {
        if (process.isAlive()) {
          closeConnection(machine, simulation.getMachine(peer));
        }
      }

      @Override
      public List<Integer> getReplicas() {
        return replicas;
      }
    };
  }

  /** A crash closes no connection, as in a power loss, so only this does. */
  private void closeConnection(Machine closer, Machine other) {
    Message probe = new Message.Watch(false);
    if (filters.stream()
        .noneMatch(filter -> filter.dropsMessage(closer.getPeer(), other.getPeer(), probe))) {
      other
          .getProcess()
          .schedule(shape.link().roundTripNanos(), () -> other.onDisconnected(closer.getPeer()));
    }
  }

  private void sendMessage(Machine sender, Machine receiver, Message message) {
    int from = sender.getPeer();
    int to = receiver.getPeer();
    byte[] bytes = CODEC.encode(message);
    simulation.notifyObservers(observer -> observer.onSend(from, to, message, bytes));
    simulation
        .getDeviceFaults()
        .applyDamage(from, message)
        .ifPresentOrElse(
            damaged -> injectMessage(from, to, damaged),
            () -> carryMessage(sender, receiver, message, bytes));
  }

  private void carryMessage(Machine sender, Machine receiver, Message message, byte[] bytes) {
    int from = sender.getPeer();
    int to = receiver.getPeer();
    if (from == to) {
      scheduleDelivery(from, receiver, bytes, 0);
      return;
    }
    for (Filter filter : filters) {
      if (filter.dropsMessage(from, to, message)) {
        return;
      }
    }
    OptionalLong transitNanos = transmitBytes(sender, receiver, bytes.length);
    if (transitNanos.isPresent() && random.nextDouble() >= noise.lossRate()) {
      long reorderNanos =
          random.nextDouble() < noise.reorderRate() ? random.nextLong(noise.maxDelayNanos()) : 0;
      scheduleDelivery(from, receiver, bytes, transitNanos.getAsLong() + reorderNanos);
      if (random.nextDouble() < noise.duplicationRate()) {
        scheduleDelivery(
            from,
            receiver,
            bytes,
            transitNanos.getAsLong() + random.nextLong(noise.maxDelayNanos()));
      }
    }
  }

  /**
   * Occupies the sender's uplink and returns the time until arrival, or empty if no connection can
   * be made.
   */
  private OptionalLong transmitBytes(Machine sender, Machine receiver, int byteCount) {
    // The operator's machines share a data center.
    LinkModel link =
        sender.getPeer() < 0 && receiver.getPeer() < 0 ? LinkModel.DATA_CENTER : shape.link();
    long nowNanos = events.getNanos();
    boolean isSenderHigher = sender.getPeer() > receiver.getPeer();
    var connections = (isSenderHigher ? sender : receiver).getProcess().arrivalNanosByConnection;
    SimulatedProcess lower = (isSenderHigher ? receiver : sender).getProcess();
    int direction = isSenderHigher ? 1 : 0;
    long[] lastArrivalNanos = connections.get(lower);
    ProcessorModel processor = processorsByPeer.get(sender.getPeer());
    long departureNanos =
        processor == null
            ? nowNanos
            : processor.enqueueOutput(nowNanos, byteCount, lastArrivalNanos == null);
    if (lastArrivalNanos == null) {
      if (Peers.isHost(receiver.getPeer())) {
        return OptionalLong.empty();
      }
      long earliestNanos =
          departureNanos
              + (processor == null ? 0 : random.nextLong(MAX_LOOKUP_NANOS))
              + HANDSHAKE_ROUND_TRIPS * link.roundTripNanos()
              + link.roundTripNanos() / 2;
      lastArrivalNanos = new long[] {earliestNanos, earliestNanos};
      connections.put(lower, lastArrivalNanos);
    }
    int uplink = sender.getPeer() + shape.replicaCount();
    uplinkFreeNanos[uplink] =
        Math.max(departureNanos, uplinkFreeNanos[uplink])
            + (sender.getPeer() < 0 ? LinkModel.DATA_CENTER : link)
                .computeTransmissionNanos(byteCount);
    long arrivalNanos =
        Math.max(
            lastArrivalNanos[direction],
            uplinkFreeNanos[uplink]
                + link.roundTripNanos() / 2
                + (jitterNanos > 0 && link.equals(shape.link()) ? random.nextLong(jitterNanos) : 0)
                + link.drawRetransmissionNanos(byteCount, random));
    lastArrivalNanos[direction] = arrivalNanos;
    return OptionalLong.of(arrivalNanos - nowNanos);
  }

  private void scheduleDelivery(int from, Machine receiver, byte[] bytes, long delayNanos) {
    SimulatedProcess process = receiver.getProcess();
    process.schedule(
        delayNanos,
        () -> {
          Message message = CODEC.decode(bytes);
          Runnable delivery =
              () -> {
                simulation.notifyObservers(
                    observer -> observer.onDeliver(from, receiver.getPeer(), message));
                receiver.receive(from, message);
              };
          ProcessorModel processor = processorsByPeer.get(receiver.getPeer());
          if (processor == null) {
            delivery.run();
          } else {
            long nowNanos = events.getNanos();
            process.schedule(
                processor.enqueueInput(nowNanos, bytes.length, message) - nowNanos, delivery);
          }
        });
  }
}
