package org.treeplan.protocol.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.gateway.Gateway;
import org.treeplan.protocol.ledger.LedgerNode;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * The protocol side of a replica: its embedded gateway, its service to hosts, and at the leader the
 * coordinator of each unfinished run. Runs on one {@link Scheduler}.
 */
public final class ReplicaNode {
  private static final long TICK_NANOS = 25_000_000;

  private final ReplicaEnvironment environment;
  private final Gateway gateway;
  private final LedgerNode ledgerNode;
  private final Routes routes;
  private final Map<Long, Coordinator> coordinators = new TreeMap<>();

  /** {@code gateway} is the embedded one, which this node starts. */
  public ReplicaNode(ReplicaEnvironment environment, Gateway gateway) {
    this.environment = environment;
    this.gateway = gateway;
    routes = new Routes(environment.scheduler());
    ledgerNode = new LedgerNode(environment, host -> routes.getGateway(host) != Routes.NONE);
  }

  /** Thread-safe. */
  public void start() {
    environment.scheduler().execute(this::superviseRuns);
    gateway.start();
  }

  public void receive(int peer, Message message) {
    if (Peers.isHost(peer)) {
      gateway.receive(peer, message);
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response) {
      findCoordinator(response.run())
          .ifPresent(coordinator -> coordinator.receiveResponse(forwarded.peer(), response));
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerRequest request) {
      ledgerNode.serveRequest(peer, forwarded.peer(), request);
    } else if (message instanceof Message.GroupQuery group) {
      ledgerNode.serveGroup(peer, group);
    } else if (message instanceof Message.RelayReply reply) {
      findCoordinator(reply.run()).ifPresent(coordinator -> coordinator.receiveReply(peer, reply));
    } else if (message instanceof Message.Presence presence) {
      if (!routes.recordPresence(peer, presence)) {
        environment.network().send(peer, new Message.PresenceRequest());
      }
      ledgerNode.addGateway(peer);
    } else if (message instanceof Message.Software software) {
      environment
          .ledger()
          .getSoftware()
          .recordReport(peer, software.report(), environment.wallClockMillis().getAsLong());
    } else if (!Peers.isReplica(peer)) {
      environment.drops().recordDrop(DropReason.WRONG_SENDER);
    } else if (message instanceof Message.Heartbeat heartbeat) {
      environment.ledger().getLocalState().recordHeartbeat(heartbeat);
    } else {
      gateway.receive(peer, message);
    }
  }

  /** Must be called when the last connection to {@code peer} has closed. */
  public void onDisconnected(int peer) {
    gateway.onDisconnected(peer);
    routes.removeGateway(peer);
  }

  private Optional<Coordinator> findCoordinator(long run) {
    environment.drops().check(coordinators.containsKey(run), DropReason.UNKNOWN_RUN);
    return Optional.ofNullable(coordinators.get(run));
  }

  private void superviseRuns() {
    environment.scheduler().schedule(TICK_NANOS, this::superviseRuns);
    routes.removeSilentGateways(TICK_NANOS);
    if (!environment.ledger().isLeader()) {
      routes.recordOutage();
    }
    List<RunSpec> ledRuns = ledgerNode.checkRuns();
    for (long key : List.copyOf(coordinators.keySet())) {
      if (ledRuns.stream().noneMatch(spec -> spec.key() == key)) {
        Objects.requireNonNull(coordinators.remove(key)).stop();
      }
    }
    for (RunSpec spec : ledRuns) {
      if (!coordinators.containsKey(spec.key())) {
        Coordinator coordinator = new Coordinator(environment, routes, spec);
        coordinators.put(spec.key(), coordinator);
        coordinator.start();
      }
    }
  }
}
