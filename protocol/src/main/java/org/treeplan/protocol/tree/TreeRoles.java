package org.treeplan.protocol.tree;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.topology.Team;
import org.treeplan.protocol.topology.Topology;

/**
 * The relay, holder and collector roles that one agent plays in one layout, created on first use.
 */
public final class TreeRoles {
  private final AgentContext context;
  private final AgentIdentity identity;
  private final Topology topology;
  private final Map<Long, Relay> relays = new HashMap<>();
  private final Map<Integer, Holder> holders = new HashMap<>();
  private final Map<Integer, Collector> collectors = new HashMap<>();

  /** Saves the lookup in {@link #relays} for each reply, as most relays serve one group. */
  private @Nullable Relay newestRelay;

  private long newestRelayKey;

  public TreeRoles(AgentContext context, AgentIdentity identity, int layout) {
    this.context = context;
    this.identity = identity;
    topology = context.getTopology(layout);
  }

  public Collector getCollector(int cohort) {
    return collectors.computeIfAbsent(
        cohort,
        unused ->
            new Collector(context, topology.getMemberCount(cohort), topology.getGroupCount()));
  }

  public void receive(Scope scope, int from, AgentMessage message) {
    if (message instanceof AgentMessage.MemberReply || message instanceof AgentMessage.Abstention) {
      long key = getRelayKey(scope, topology.getGroup(from));
      Relay relay = key == newestRelayKey ? newestRelay : relays.get(key);
      if (relay != null && relay.getIteration() == scope.iteration()) {
        relay.receive(from, message);
      }
      return;
    }
    Team team = context.getTeam(scope);
    if (message instanceof AgentMessage.RelayPoll poll) {
      if (from == team.collector()) {
        startRelay(scope, poll);
      }
    } else if (team.collector() == context.getIndex()) {
      getCollector(scope.cohort()).receive(scope, from, message);
    } else if (team.findSide(context.getIndex()) >= 0) {
      holders
          .computeIfAbsent(
              scope.cohort(), cohort -> new Holder(context, identity, topology.getMembers(cohort)))
          .receive(scope, from, message);
    }
  }

  private void startRelay(Scope scope, AgentMessage.RelayPoll poll) {
    long key = getRelayKey(scope, Objects.checkIndex(poll.group(), topology.getGroupCount()));
    Relay previous = relays.get(key);
    if (previous == null || previous.getIteration() < scope.iteration()) {
      Relay relay = new Relay(context, scope, poll);
      relays.put(key, relay);
      newestRelay = relay;
      newestRelayKey = key;
      relay.start();
    }
  }

  private long getRelayKey(Scope scope, int group) {
    return ((long) scope.cohort() * topology.getGroupCount() + group) * IterationKind.LANE_COUNT
        + scope.kind().getLane();
  }
}
