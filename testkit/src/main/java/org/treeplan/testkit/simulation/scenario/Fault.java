package org.treeplan.testkit.simulation.scenario;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.SimulatedHost;
import org.treeplan.testkit.simulation.SimulatedNetwork;
import org.treeplan.testkit.simulation.SimulatedReplica;
import org.treeplan.testkit.simulation.Simulation;

/** A temporary fault of one agent, of its host, or of the ledger. */
enum Fault {
  AGENT_CRASH,
  AGENT_PAUSE,
  AGENT_DELAY,
  HOST_CRASH,
  HOST_PAUSE,
  HOST_OLD_DISK,
  HOST_EMPTY_DISK,
  HOST_INBOUND_LOSS,
  HOST_OUTBOUND_LOSS,
  HOST_LEDGER_LOSS,
  HOST_PEER_LOSS,
  HEARTBEAT_LOSS,
  PLAN_RESUBMISSION,
  CORRELATED_OUTAGE,
  REPLICA_CRASH,
  REPLICA_PAUSE,
  REPLICA_ISOLATION,
  REPLICA_OLD_DISK,
  REPLICA_EMPTY_DISK,
  QUORUM_LOSS,
  POWER_LOSS;

  /** Injects this fault now. A replica fault hits the leader in at least half of all cases. */
  void inject(Simulation simulation, String date, int agent, long durationNanos) {
    RandomGenerator random = simulation.getRandom();
    List<SimulatedHost> hosts = simulation.getHosts();
    List<SimulatedReplica> replicas = simulation.getReplicas();
    int peer = simulation.getShape().getHost(agent);
    SimulatedHost host = hosts.get(peer);
    SimulatedReplica replica =
        simulation
            .getLog()
            .findLeader()
            .filter(leader -> random.nextBoolean())
            .orElse(replicas.get(random.nextInt(replicas.size())));
    SimulatedNetwork network = simulation.getNetwork();
    simulation.notifyObservers(
        observer ->
            observer.onFault(
                "%s for %s ms (agent %s, host %s, replica %s)"
                    .formatted(
                        this,
                        durationNanos / EventQueue.MILLISECOND,
                        agent,
                        peer,
                        replica.getPeer())));
    switch (this) {
      case AGENT_CRASH -> simulation.getAgentFaults().crashAgent(agent, durationNanos);
      case AGENT_PAUSE -> simulation.getAgentFaults().pauseAgent(agent, durationNanos);
      case AGENT_DELAY ->
          simulation
              .getAgentFaults()
              .delayAgent(
                  agent,
                  random.nextLong(Math.min(durationNanos, EventQueue.SECOND)),
                  durationNanos);
      case HOST_CRASH -> host.crashFor(durationNanos);
      case HOST_PAUSE -> host.pauseFor(durationNanos);
      case HOST_OLD_DISK, HOST_EMPTY_DISK -> {
        host.crashFor(durationNanos / 2);
        host.getDisk().dropVersions(this == HOST_OLD_DISK ? 1 : Integer.MAX_VALUE);
        if (random.nextBoolean()) {
          simulation
              .getEvents()
              .schedule(durationNanos, () -> submitPlans(simulation, date, host, 0));
        }
      }
      case HOST_INBOUND_LOSS -> network.addFilter((from, to, message) -> to == peer, durationNanos);
      case HOST_OUTBOUND_LOSS ->
          network.addFilter((from, to, message) -> from == peer, durationNanos);
      case HOST_LEDGER_LOSS ->
          network.addFilter(
              (from, to, message) -> (from == peer || to == peer) && isLedgerCall(message),
              durationNanos);
      case HOST_PEER_LOSS ->
          network.addFilter(
              (from, to, message) -> (from == peer || to == peer) && !isLedgerCall(message),
              durationNanos);
      case HEARTBEAT_LOSS ->
          network.addFilter(
              (from, to, message) ->
                  message instanceof Message.Heartbeat || message instanceof Message.Presence,
              durationNanos);
      case PLAN_RESUBMISSION -> submitPlans(simulation, date, host, random.nextInt(1, 4));
      case CORRELATED_OUTAGE ->
          IntStream.range(0, (int) Math.ceil(hosts.size() * random.nextDouble(0.1, 0.35)))
              .forEach(offset -> hosts.get((peer + offset) % hosts.size()).crashFor(durationNanos));
      case REPLICA_CRASH -> {
        replica.takeSnapshot();
        replica.crashFor(durationNanos);
      }
      case REPLICA_PAUSE -> replica.pauseFor(durationNanos);
      case REPLICA_ISOLATION -> replica.isolateFor(durationNanos);
      case REPLICA_OLD_DISK -> {
        replica.takeSnapshot();
        simulation
            .getEvents()
            .schedule(durationNanos / 2, () -> replica.crashFor(durationNanos / 2));
      }
      case REPLICA_EMPTY_DISK -> {
        replica.crashFor(durationNanos);
        replica.eraseDisk();
      }
      case QUORUM_LOSS ->
          replicas.stream()
              .filter(other -> !other.equals(replica))
              .forEach(other -> other.isolateFor(durationNanos));
      case POWER_LOSS ->
          Stream.concat(hosts.stream(), replicas.stream())
              .forEach(
                  machine -> machine.crashFor(random.nextLong(durationNanos / 2, durationNanos)));
    }
  }

  private static boolean isLedgerCall(Message message) {
    return message instanceof Message.Watch
        || message instanceof Message.RunList
        || message instanceof Message.RunUpdate
        || message instanceof Message.GroupQuery
        || message instanceof Message.GroupReply
        || (message instanceof Message.Forwarded forwarded
            && (forwarded.call() instanceof Call.LedgerRequest
                || forwarded.call() instanceof Call.LedgerResponse));
  }

  private static void submitPlans(
      Simulation simulation, String date, SimulatedHost host, int revision) {
    host.streamAgents()
        .forEach(
            agent ->
                simulation.submitPlans(
                    agent, date, simulation.getPopulation().generatePlans(agent, revision)));
  }
}
