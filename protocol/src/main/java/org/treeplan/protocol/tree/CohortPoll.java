package org.treeplan.protocol.tree;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Topology;

/** A collector's poll of its own members, through their relays, in one iteration. */
final class CohortPoll {
  /** The share of groups whose replies define the cohort's latency. */
  private static final double LATENCY_QUANTILE = 0.7;

  private final AgentContext context;
  private final Scope scope;
  private final Timing timing;
  private final Topology topology;
  private final List<Failover> relays;
  private final FailureDetector failures;
  private final Runnable onClosed;
  private final ReplySum sum;
  private final BitSet missingGroups = new BitSet();
  private final int[] candidates;
  private final long[] latencies;
  private int replyCount;
  private long startNanos;
  private boolean open;

  CohortPoll(
      AgentContext context,
      Scope scope,
      Timing timing,
      List<Failover> relays,
      FailureDetector failures,
      Runnable onClosed) {
    this.context = context;
    this.scope = scope;
    this.timing = timing;
    this.relays = relays;
    this.failures = failures;
    this.onClosed = onClosed;
    topology = context.getTopology(scope.layout());
    sum =
        new ReplySum(
            context.getRequest().getSlotCount(),
            0,
            topology.getMemberCount(scope.cohort()),
            scope.kind());
    candidates = new int[relays.size()];
    latencies = new long[relays.size()];
  }

  ReplySum getSum() {
    return sum;
  }

  void start(Optional<MemberSignal> signal, BitSet polled, TokenTable tokens) {
    open = true;
    startNanos = context.getNanoTime();
    for (int group = 0; group < relays.size(); group++) {
      BitSet members = polled.get(0, topology.getGroupStart(scope.cohort(), group + 1));
      members.clear(0, topology.getGroupStart(scope.cohort(), group));
      if (!members.isEmpty()) {
        missingGroups.set(group);
        candidates[group] = relays.get(group).getActive();
        failures.recordRequest(scope.kind(), getRelay(group), scope.iteration(), startNanos);
        context.send(
            scope,
            getRelay(group),
            new AgentMessage.RelayPoll(
                group, timing, signal, members, tokens.select(members.stream().toArray())));
      }
    }
    context.schedule(
        missingGroups.isEmpty() ? 0 : timing.memberTimeoutNanos() + timing.hopTimeoutNanos(),
        this::close);
  }

  void receive(int from, AgentMessage.RelayReply reply) {
    int group = reply.group();
    if (!open || !missingGroups.get(group) || from != getRelay(group)) {
      return;
    }
    missingGroups.clear(group);
    relays.get(group).recordReply(candidates[group]);
    sum.add(reply);
    latencies[replyCount++] = context.getNanoTime() - startNanos - reply.idleNanos();
    int missingCount = missingGroups.cardinality();
    if (missingCount == 0) {
      close();
    } else if (timing.reachesFraction(replyCount, replyCount + missingCount)) {
      context.schedule(timing.getGraceNanos(Timing.Step.RELAYS), this::close);
    }
  }

  /** Stops accepting replies and returns their members and tokens. */
  AgentMessage.Batch finish() {
    open = false;
    Arrays.sort(latencies, 0, replyCount);
    return sum.toBatch(scope.cohort(), latencies[(int) (LATENCY_QUANTILE * (replyCount - 1))]);
  }

  private void close() {
    if (open) {
      open = false;
      missingGroups.stream()
          .filter(
              group -> failures.recordTimeout(scope.kind(), getRelay(group), context.getNanoTime()))
          .forEach(
              group ->
                  relays
                      .get(group)
                      .recordFailure(candidates[group], context.getNanoTime(), candidate -> 0));
      onClosed.run();
    }
  }

  private int getRelay(int group) {
    return context.getRequest().tree().relays()
        ? topology.getRelay(scope.cohort(), group, candidates[group])
        : context.getIndex();
  }
}
