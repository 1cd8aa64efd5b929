package org.treeplan.protocol.host;

import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Member;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.root.RootCandidate;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.tree.TreeRoles;

/** The roles of one agent in one run. All of this state is lost when the agent crashes. */
final class AgentRoles {
  private final AgentContext context;
  private final AgentIdentity identity;
  private final HostEnvironment environment;
  private int generation;
  private long newestTreeIteration;
  private @Nullable Member member;
  private @Nullable LruCache<Integer, TreeRoles> treeRolesByLayout;
  private @Nullable RootCandidate rootCandidate;

  AgentRoles(AgentContext context, AgentIdentity identity, HostEnvironment environment) {
    this.context = context;
    this.identity = identity;
    this.environment = environment;
  }

  void stop() {
    context.stop();
  }

  void receive(Message message) {
    context.dispatch(
        () -> {
          if (generation != context.getGeneration()) {
            generation = context.getGeneration();
            member = null;
            treeRolesByLayout = null;
            newestTreeIteration = 0;
            rootCandidate = null;
          }
          if (message instanceof Message.Envelope envelope) {
            receiveEnvelope(envelope);
          } else if (message instanceof Message.Invite invite) {
            getRootCandidate().receiveInvite(invite);
          } else if (message instanceof Message.HeartbeatReply reply) {
            getRootCandidate().observe(reply.summary());
          }
        });
  }

  private void receiveEnvelope(Message.Envelope envelope) {
    if (envelope.body() instanceof AgentMessage.MemberPoll poll) {
      if (member == null) {
        member = new Member(context, identity, environment.plans(), environment.random());
      }
      member.receivePoll(envelope.scope(), envelope.from(), poll);
    } else if (envelope.body() instanceof AgentMessage.TokenRequest) {
      getRootCandidate().receiveTokenRequest(envelope.scope(), envelope.from());
    } else {
      receiveTreeMessage(envelope);
    }
  }

  /**
   * Only a new iteration creates the roles of a layout. A delayed message would otherwise evict a
   * newer layout's roles, with their keys and their record of which iterations they have executed.
   */
  private void receiveTreeMessage(Message.Envelope envelope) {
    Scope scope = envelope.scope();
    if (scope.iteration() > newestTreeIteration) {
      newestTreeIteration = scope.iteration();
    } else if (treeRolesByLayout == null || !treeRolesByLayout.containsKey(scope.layout())) {
      return;
    }
    getTreeRoles(scope.layout()).receive(scope, envelope.from(), envelope.body());
  }

  private TreeRoles getTreeRoles(int layout) {
    if (treeRolesByLayout == null) {
      treeRolesByLayout = new LruCache<>(2);
    }
    return treeRolesByLayout.computeIfAbsent(
        layout, unused -> new TreeRoles(context, identity, layout));
  }

  private RootCandidate getRootCandidate() {
    if (rootCandidate == null) {
      rootCandidate =
          new RootCandidate(
              context, environment.random(), layout -> getTreeRoles(layout).getCollector(0));
    }
    return rootCandidate;
  }
}
