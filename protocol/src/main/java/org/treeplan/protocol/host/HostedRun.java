package org.treeplan.protocol.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.Topology;

/** A host's agents in one unfinished run. */
final class HostedRun {
  private static final Logger LOG = LoggerFactory.getLogger(HostedRun.class);

  private static final int STANDBY_ROOT_COUNT = 8;
  private static final int MAX_STANDBY_ROOT_PEERS = 128;

  private final RunContext run;
  private final Map<Integer, AgentRoles> agentsByIndex = new HashMap<>();
  private final Set<Integer> invitedAgents = new TreeSet<>();

  HostedRun(RunContext run, HostEnvironment environment, List<AgentIdentity> identities) {
    this.run = run;
    for (AgentIdentity identity : identities) {
      int index = run.roster().findIndex(identity.getNumber());
      if (index >= 0) {
        agentsByIndex.put(
            index, new AgentRoles(new AgentContext(run, index), identity, environment));
      }
    }
    TreeSettings settings = run.spec().request().tree();
    long refusalCount = identities.stream().filter(identity -> !identity.accepts(settings)).count();
    if (refusalCount > 0) {
      LOG.warn(
          "{} agents refuse run {}: its min_movers of {} is below their floor",
          refusalCount,
          run.spec().id(),
          settings.minMovers());
    }
  }

  RunSpec getSpec() {
    return run.spec();
  }

  /** Delivers {@code envelope} if {@code host} carries its sender. */
  void receiveEnvelope(int host, Message.Envelope envelope) {
    if (run.roster().getHost(envelope.from()) == host) {
      deliver(envelope.to(), envelope);
    }
  }

  void receiveInvite(Message.Invite invite) {
    invitedAgents.add(invite.agent());
    deliver(invite.agent(), invite);
  }

  void receiveHeartbeatReply(Message.HeartbeatReply reply) {
    invitedAgents.forEach(agent -> deliver(agent, reply));
  }

  /**
   * Opens the connections of {@code layout} that cannot be opened on demand: from agents that
   * cannot be dialed to their pollers, and from the first root candidates to their peers, since 100
   * handshakes would delay a takeover.
   */
  void openConnections(int layout) {
    Topology topology = run.topologies().getTopology(run.spec(), layout);
    IntStream pollers =
        agentsByIndex.keySet().stream()
            .filter(agent -> !run.roster().isReachable(agent))
            .flatMapToInt(topology::streamPollers);
    IntStream rootPeers =
        IntStream.range(0, layout == 0 ? STANDBY_ROOT_COUNT : 0)
            .map(topology::getRootCandidate)
            .filter(agentsByIndex::containsKey)
            .flatMap(root -> topology.streamRootPeers(root).limit(MAX_STANDBY_ROOT_PEERS));
    IntStream.concat(pollers, rootPeers)
        .map(run.roster()::getHost)
        .distinct()
        .forEach(host -> run.network().send(host, new Message.KeepAlive()));
  }

  void stop() {
    agentsByIndex.values().forEach(AgentRoles::stop);
  }

  private void deliver(int agent, Message message) {
    AgentRoles roles = agentsByIndex.get(agent);
    if (roles != null) {
      roles.receive(message);
    }
  }
}
