package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.topology.Topology;

/** A host's agents in one unfinished run. */
final class HostedRun {
  private static final Logger LOG = LoggerFactory.getLogger(HostedRun.class);

  private static final int STANDBY_ROOT_COUNT = 8;
  private static final int MAX_STANDBY_ROOT_PEERS = 320;

  private final RunContext run;
  private final int firstIndex;

  /** By roster index minus {@link #firstIndex}; null for the agents of other hosts. */
  private final @Nullable AgentRoles[] agents;

  private final LruCache<Integer, int[]> peerHostsByLayout = new LruCache<>(1);
  private final Set<Integer> invitedAgents = new TreeSet<>();

  HostedRun(RunContext run, HostEnvironment environment, List<AgentIdentity> identities) {
    this.run = run;
    int[] indexes =
        identities.stream()
            .mapToInt(identity -> run.roster().findIndex(identity.getNumber()))
            .toArray();
    firstIndex = Arrays.stream(indexes).filter(index -> index >= 0).min().orElse(0);
    agents = new AgentRoles[Arrays.stream(indexes).reduce(-1, Math::max) + 1 - firstIndex];
    for (int i = 0; i < indexes.length; i++) {
      if (indexes[i] >= 0) {
        agents[indexes[i] - firstIndex] =
            new AgentRoles(new AgentContext(run, indexes[i]), identities.get(i), environment);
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
      deliverMessage(envelope.to(), envelope);
    }
  }

  void receiveInvite(Message.Invite invite) {
    invitedAgents.add(invite.agent());
    deliverMessage(invite.agent(), invite);
  }

  void receiveHeartbeatReply(Message.HeartbeatReply reply) {
    invitedAgents.forEach(agent -> deliverMessage(agent, reply));
  }

  /**
   * Opens the connections of {@code layout} that cannot be opened on demand: from agents that
   * cannot be dialed to their pollers, and for the first root candidates and standby teams, since
   * handshakes would delay a takeover.
   */
  void openConnections(int layout) {
    for (int host : peerHostsByLayout.computeIfAbsent(layout, this::listPeerHosts)) {
      run.network().send(host, new Message.KeepAlive());
    }
  }

  void stop() {
    Arrays.stream(agents).filter(Objects::nonNull).forEach(AgentRoles::stop);
  }

  private int[] listPeerHosts(int layout) {
    Topology topology = run.topologies().getTopology(run.spec(), layout);
    IntStream pollers =
        IntStream.range(firstIndex, firstIndex + agents.length)
            .filter(agent -> findRoles(agent) != null && !run.roster().isReachable(agent))
            .flatMap(topology::streamPollers);
    IntStream rootPeers =
        IntStream.range(0, layout == 0 ? STANDBY_ROOT_COUNT : 0)
            .map(topology::getRootCandidate)
            .filter(root -> findRoles(root) != null)
            .flatMap(root -> topology.streamRootPeers(root).limit(MAX_STANDBY_ROOT_PEERS));
    IntStream parentPeers =
        layout == 0
            ? topology.streamParentPeers(agent -> findRoles(agent) != null)
            : IntStream.empty();
    return Stream.of(pollers, rootPeers, parentPeers)
        .flatMapToInt(peers -> peers)
        .map(run.roster()::getHost)
        .distinct()
        .toArray();
  }

  private @Nullable AgentRoles findRoles(int agent) {
    return agent >= firstIndex && agent - firstIndex < agents.length
        ? agents[agent - firstIndex]
        : null;
  }

  private void deliverMessage(int agent, Message message) {
    AgentRoles roles = findRoles(agent);
    if (roles != null) {
      roles.receive(message);
    }
  }
}
