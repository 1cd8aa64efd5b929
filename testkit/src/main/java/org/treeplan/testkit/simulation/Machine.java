package org.treeplan.testkit.simulation;

import java.util.stream.Stream;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Peers;

/** A peer with a disk that outlives its processes. */
public abstract class Machine {
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 60;

  final Simulation simulation;
  private final int peer;
  private SimulatedProcess process;
  private long downUntilNanos;

  Machine(Simulation simulation, int peer) {
    this.simulation = simulation;
    this.peer = peer;
    process = createProcess(simulation);
  }

  public int getPeer() {
    return peer;
  }

  public boolean isRunning() {
    return process.isRunning();
  }

  /**
   * Kills the process, even in the middle of a task, and starts a new one after {@code
   * durationNanos}.
   */
  public void crashFor(long durationNanos) {
    EventQueue events = simulation.getEvents();
    process.kill();
    downUntilNanos = Math.max(downUntilNanos, events.getNanos() + durationNanos);
    events.schedule(
        durationNanos,
        () -> {
          if (!process.isAlive() && events.getNanos() >= downUntilNanos) {
            process = createProcess(simulation);
            if (hasStarted()) {
              startNode();
            }
          }
        });
    onOutage(durationNanos);
  }

  /** Like {@link #crashFor}, but the operating system survives and resets the connections. */
  public void killFor(long durationNanos) {
    crashFor(durationNanos);
    // Hosts have no connections to each other.
    Stream.concat(
            simulation.getReplicas().stream(),
            Peers.isHost(peer) ? Stream.empty() : simulation.getHosts().stream())
        .forEach(
            other ->
                other
                    .getProcess()
                    .schedule(
                        simulation.getShape().link().roundTripNanos() / 2,
                        () -> other.onDisconnected(peer)));
  }

  /** Freezes the process. Its connections stay open and its input is queued. */
  public void pauseFor(long durationNanos) {
    process.pauseFor(durationNanos);
    onOutage(durationNanos);
  }

  SimulatedProcess getProcess() {
    return process;
  }

  /** Called when the machine becomes unavailable for {@code durationNanos}. */
  void onOutage(long durationNanos) {}

  /** Returns false for a spare machine, which a fault must not start. */
  boolean hasStarted() {
    return true;
  }

  abstract void startNode();

  abstract void onDisconnected(int otherPeer);

  abstract void receive(int from, Message message);

  private static SimulatedProcess createProcess(Simulation simulation) {
    return new SimulatedProcess(
        simulation.getEvents(),
        simulation.getRandom().nextLong(-MAX_CLOCK_ORIGIN_NANOS, MAX_CLOCK_ORIGIN_NANOS));
  }
}
