package org.treeplan.protocol.tree;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.topology.Topology;

/**
 * The tree node of one cohort. Between iterations it holds only caches, so any standby can replace
 * it.
 */
public final class Collector {
  /** Receives the result of an iteration. */
  @FunctionalInterface
  public interface Parent {
    /** Takes the report, and all deltas that were offered for approval. */
    void receiveReport(AgentMessage.Report report, List<long[]> offeredDeltas);
  }

  /** What a collector keeps between iterations. */
  record Caches(TokenCache tokens, List<Failover> relays, FailureDetector failures) {}

  private final AgentContext context;
  private final Caches caches;
  private final Map<Integer, CollectorIteration> iterationsByLane = new HashMap<>();

  Collector(AgentContext context, int memberCount, int groupCount) {
    this.context = context;
    caches =
        new Caches(
            new TokenCache(context, memberCount),
            Stream.generate(() -> new Failover(Topology.RELAY_COUNT, 0, 1))
                .limit(groupCount)
                .toList(),
            new FailureDetector());
  }

  /** Starts an iteration, which replaces an older one in the same lane. */
  public void startIteration(Scope scope, AgentMessage.Down down, Parent parent) {
    CollectorIteration previous = iterationsByLane.get(scope.kind().getLane());
    if (previous != null) {
      if (previous.getIteration() >= scope.iteration()) {
        return;
      }
      previous.cancel();
    }
    CollectorIteration iteration = new CollectorIteration(context, scope, down, caches, parent);
    iterationsByLane.put(scope.kind().getLane(), iteration);
    iteration.start();
  }

  void receive(Scope scope, int from, AgentMessage message) {
    caches.failures().recordReply(from, scope.iteration());
    CollectorIteration iteration = iterationsByLane.get(scope.kind().getLane());
    if (message instanceof AgentMessage.Down down) {
      receiveDown(scope, from, down);
    } else if (iteration != null
        && message instanceof AgentMessage.CohortTokens tokens
        && from == scope.root()) {
      caches.tokens().store(tokens.tokens());
      iteration.receive(from, message);
    } else if (iteration != null && iteration.getIteration() == scope.iteration()) {
      iteration.receive(from, message);
    }
  }

  private void receiveDown(Scope scope, int from, AgentMessage.Down down) {
    Scope parentScope =
        scope.withCohort(
            context.getTopology(scope.layout()).getTree().getParent(scope.cohort()),
            down.parentTeam());
    if (from == context.getTeam(parentScope).collector()) {
      startIteration(
          scope, down, (report, offeredDeltas) -> context.send(parentScope, from, report));
    }
  }
}
