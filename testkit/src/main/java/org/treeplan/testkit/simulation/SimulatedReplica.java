package org.treeplan.testkit.simulation;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.coordinator.ReplicaNode;
import org.treeplan.protocol.gateway.GatewayNode;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/**
 * A machine that runs the real {@link ReplicaNode} on its own {@link LedgerState}, which lags
 * behind the log.
 */
public final class SimulatedReplica extends Machine {
  private @Nullable Ledger ledger;
  private @Nullable ReplicaNode node;
  private byte[] snapshot = new byte[0];
  private int snapshotIndex;
  private int appliedCount;
  private long isolatedUntilNanos;
  private long clockSkewMillis;
  private boolean leaderHint;

  SimulatedReplica(Simulation simulation, int peer) {
    super(simulation, peer);
  }

  public Ledger getLedger() {
    return Objects.requireNonNull(ledger);
  }

  public void setClockSkewMillis(long skewMillis) {
    clockSkewMillis = skewMillis;
  }

  /**
   * Cuts the replica off from the log but not from the hosts, as a partition or a full disk does.
   */
  public void isolateFor(long durationNanos) {
    isolatedUntilNanos =
        Math.max(isolatedUntilNanos, simulation.getEvents().getNanos() + durationNanos);
    onOutage(durationNanos);
  }

  /** Writes the snapshot from which the next process starts, unless this one is dead. */
  public void takeSnapshot() {
    if (!getProcess().isAlive()) {
      return;
    }
    snapshot = SimulatedLog.encodeSnapshot(getLedger().getLocalState());
    snapshotIndex = appliedCount;
    simulation.notifyObservers(observer -> observer.onSnapshot(snapshot));
  }

  public void eraseDisk() {
    snapshotIndex = 0;
  }

  long getWallClockMillis() {
    return simulation.getWallClockMillis() + clockSkewMillis;
  }

  boolean isVoting() {
    return isRunning() && simulation.getEvents().getNanos() >= isolatedUntilNanos;
  }

  /**
   * If the replica can reach the log, applies its first {@code entryCount} entries and learns who
   * leads.
   */
  public void applyEntries(int entryCount) {
    if (isVoting()) {
      leaderHint = simulation.getLog().findLeader().filter(this::equals).isPresent();
      while (appliedCount < entryCount) {
        simulation.getLog().replayEntry(appliedCount++, getLedger().getLocalState());
      }
    }
  }

  @Override
  void onOutage(long durationNanos) {
    simulation.getLog().updateLeadership();
    simulation.getEvents().schedule(durationNanos, simulation.getLog()::updateLeadership);
  }

  @Override
  void startNode() {
    LedgerState state = simulation.getPopulation().createLedgerState();
    appliedCount = snapshotIndex;
    leaderHint = false;
    if (snapshotIndex > 0) {
      try {
        state.readSnapshot(new ByteArrayInputStream(snapshot));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    ledger =
        new Ledger(
            new ObservedLog(simulation, simulation.getMutation().wrapLog(new LogClient())), state);
    Network<Message> network = simulation.getNetwork().createEndpoint(this);
    node =
        new ReplicaNode(
            new ReplicaEnvironment(
                ledger,
                simulation.getCryptography(),
                getProcess(),
                network,
                this::getWallClockMillis,
                simulation.getDrops()),
            new GatewayNode(getProcess(), network, simulation.getDrops()));
    node.start();
  }

  @Override
  void receive(int from, Message message) {
    Objects.requireNonNull(node).receive(from, message);
  }

  @Override
  void onDisconnected(int peer) {
    Objects.requireNonNull(node).onDisconnected(peer);
  }

  private record ObservedLog(Simulation simulation, ReplicatedLog log) implements ReplicatedLog {
    @Override
    public CompletableFuture<byte[]> append(byte[] command) {
      return log.append(command)
          .thenApply(
              result -> {
                Command decoded = LedgerFormat.decodeCommand(command);
                Reply reply = Codec.of(Reply.class).decode(result);
                simulation.notifyObservers(observer -> observer.onAcknowledge(decoded, reply));
                return result;
              });
    }

    @Override
    public CompletableFuture<@Nullable Void> awaitReadBarrier() {
      return log.awaitReadBarrier();
    }

    @Override
    public boolean isLeader() {
      return log.isLeader();
    }
  }

  private final class LogClient implements ReplicatedLog {
    @Override
    public CompletableFuture<byte[]> append(byte[] command) {
      return simulation.getLog().append(SimulatedReplica.this, command);
    }

    @Override
    public CompletableFuture<@Nullable Void> awaitReadBarrier() {
      return simulation
          .getLog()
          .fetchCommitIndex(SimulatedReplica.this)
          .<@Nullable Void>thenApply(entryCount -> null);
    }

    @Override
    public boolean isLeader() {
      return leaderHint;
    }
  }
}
