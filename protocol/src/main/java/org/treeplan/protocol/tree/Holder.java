package org.treeplan.protocol.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.AsyncValue;
import org.treeplan.protocol.topology.Team;

/**
 * Holds one of the two masks of a cohort's replies. It accepts one list of replies per iteration
 * and releases each part once, so a collector cannot open two overlapping sums.
 */
final class Holder {
  private record MaskRequest(BitSet parts, Consumer<long[]> recipient) {}

  private final AgentContext context;
  private final AsyncValue<MaskKeys> memberKeys;
  private final Map<Integer, Session> sessionsByLane = new HashMap<>();

  Holder(AgentContext context, AgentIdentity identity, int[] members) {
    this.context = context;
    memberKeys =
        new AsyncValue<>(
            () ->
                context
                    .mapAgents(
                        members,
                        member ->
                            identity.agreeMaskKey(
                                member.publicKey(),
                                context.getSpec().key(),
                                member.number(),
                                identity.getNumber()))
                    .thenApply(MaskKeys::new));
  }

  void receive(Scope scope, int from, AgentMessage message) {
    Session session =
        sessionsByLane.compute(
            scope.kind().getLane(),
            (lane, current) ->
                current == null || current.scope.iteration() < scope.iteration()
                    ? new Session(scope)
                    : current);
    if (session.scope.equals(scope)) {
      session.receive(from, message);
    }
  }

  /** The masks of one iteration. A part is the body mask of the own cohort or of a child's pool. */
  private final class Session {
    private final Scope scope;
    private final Team team;
    private final int subtreeEnd;
    private final Map<Integer, long[]> masksByPart = new HashMap<>();
    private final BitSet requestedParts = new BitSet();
    private final List<MaskRequest> pendingRequests = new ArrayList<>();

    Session(Scope scope) {
      this.scope = scope;
      team = context.getTeam(scope);
      subtreeEnd =
          scope.cohort()
              + context.getTopology(scope.layout()).getTree().getSubtreeSize(scope.cohort());
    }

    void receive(int from, AgentMessage message) {
      if (message instanceof AgentMessage.PooledMask pooled) {
        if (pooled.part() > scope.cohort() && pooled.part() < subtreeEnd) {
          masksByPart.putIfAbsent(pooled.part(), pooled.words());
        }
      } else if (from != team.collector()) {
        return;
      } else if (message instanceof AgentMessage.ReplyList list) {
        acceptList(list);
      } else if (message instanceof AgentMessage.OpenParts open) {
        addRequest(
            open.parts(),
            sum ->
                context.send(scope, team.collector(), new AgentMessage.MaskSum(open.parts(), sum)));
      } else if (message instanceof AgentMessage.ForwardParts forward) {
        addRequest(forward.parts(), sum -> forwardToParent(forward, sum));
      }
      pendingRequests.removeIf(this::releaseIfComplete);
    }

    private void addRequest(BitSet parts, Consumer<long[]> recipient) {
      if (!parts.isEmpty() && !parts.intersects(requestedParts) && parts.length() <= subtreeEnd) {
        requestedParts.or(parts);
        pendingRequests.add(new MaskRequest(parts, recipient));
      }
    }

    private void acceptList(AgentMessage.ReplyList list) {
      MaskKeys keys = memberKeys.poll();
      if (keys == null) {
        context.send(scope, team.collector(), new AgentMessage.HolderCold());
      } else if (!masksByPart.containsKey(scope.cohort())) {
        RunRequest request = context.getRequest();
        long[] words = new long[ReplyLayout.getWidth(request.getSlotCount())];
        int memberCount = list.members().cardinality();
        for (int rank = 0, offset = -1; rank < memberCount; rank++) {
          offset = list.members().nextSetBit(offset + 1);
          keys.addMask(words, offset, list.nonces(), rank);
        }
        masksByPart.put(scope.cohort(), ReplyLayout.getBody(words));
        context.send(
            scope,
            team.collector(),
            new AgentMessage.MaskSum(
                new BitSet(), ReplyLayout.getHeader(words, request.tree().canOpen(memberCount))));
      }
    }

    /**
     * A child's holder may deliver its mask after the collector's request, so this waits for all
     * parts.
     */
    private boolean releaseIfComplete(MaskRequest request) {
      boolean isComplete = request.parts().stream().allMatch(masksByPart::containsKey);
      if (isComplete) {
        request
            .recipient()
            .accept(
                Aggregate.sum(
                    request.parts().stream()
                        .mapToObj(part -> Objects.requireNonNull(masksByPart.get(part)))
                        .toList()));
      }
      return isComplete;
    }

    private void forwardToParent(AgentMessage.ForwardParts forward, long[] sum) {
      Scope parent =
          scope.withCohort(
              context.getTopology(scope.layout()).getTree().getParent(scope.cohort()),
              forward.parentTeam());
      context.send(
          parent,
          context.getTeam(parent).getHolder(team.findSide(context.getIndex())),
          new AgentMessage.PooledMask(forward.parts().nextSetBit(0), sum));
      if (scope.kind().isJoin()) {
        context.send(
            scope, team.collector(), new AgentMessage.MaskSum(forward.parts(), new long[1]));
      }
    }
  }
}
